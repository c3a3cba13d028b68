package io.kinetra.sim;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.core.data.migration.DrainFailure;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.sim.engine.Scheduler;
import io.kinetra.sim.fabric.Fabric;
import io.kinetra.sim.fabric.FabricAddresses;
import io.kinetra.sim.fabric.SimulatedNode;
import io.kinetra.sim.fabric.SimulatedProcess;
import io.kinetra.trace.RunPhase;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster that a test drives in virtual time. All events run in time order on the calling thread,
 * so actors and callbacks may share state with the test. The invariant checkers are always on, and
 * {@link #close} fails on a violation. Every failure is an {@link AssertionError} with the seed.
 *
 * <pre>{@code
 * try (SimulatedCluster cluster = SimulatedCluster.builder(seed, 5).addApplication(game).start()) {
 *   cluster.create(0, match, Placement.LOCAL);
 *   cluster.crash(0).runUntilConverged(Duration.ofSeconds(20));
 *   assertThat(cluster.lookup(1, match)).isInstanceOf(Outcome.Refused.class);
 * }
 * }</pre>
 */
public final class SimulatedCluster implements AutoCloseable {
  private static final Duration FORMATION_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  private final Scenario scenario;
  private final int initialNodeCount;
  private final Simulation simulation;
  private final Fabric fabric;
  private final ConditionInjector conditions;
  private final EventLog events;
  private final TestSoftware software;
  private @Nullable Report report;
  private long formationCpuNanos;

  SimulatedCluster(Scenario scenario, ClusterBuilder builder) {
    this.scenario = scenario;
    initialNodeCount = scenario.cluster().nodeCount() - builder.spareNodeCount;
    Scheduler scheduler =
        Scheduler.createSequential(
            Fabric.getPartitionCount(scenario.cluster()),
            Fabric.getLookaheadNanos(scenario.network()));
    events = new EventLog(scheduler::getNowNanos, scenario.cluster().nodeCount());
    software = new TestSoftware(scenario.seed(), builder, events);
    simulation = new Simulation(scenario, scheduler, 1, builder.outputDirectory, software);
    fabric = simulation.getFabric();
    conditions = new ConditionInjector(scenario, simulation);
  }

  public static ClusterBuilder builder(long seed, int nodeCount) {
    return new ClusterBuilder(seed, nodeCount);
  }

  /** Returns the seed, size, network and configuration, as a scenario without load or faults. */
  public Scenario getSetup() {
    return scenario;
  }

  public long getSeed() {
    return scenario.seed();
  }

  /** Returns the number of nodes, running or not. */
  public int getNodeCount() {
    return scenario.cluster().nodeCount();
  }

  /** Returns the run time, which is no node's own clock. */
  public long getNowNanos() {
    return simulation.getNowNanos();
  }

  /** Returns the index of the node at {@code host}, as an {@link Owner} or an outcome gives it. */
  public int findNode(String host) {
    return FabricAddresses.findNode(NodeAddress.parse(host), getNodeCount());
  }

  /** Returns whether {@code node} has a process, which may be paused. */
  public boolean isRunning(int node) {
    return getNode(node).getProcess() != null;
  }

  /** Returns the process of {@code node}, which gives its status and takes control commands. */
  public SimulatedProcess getProcess(int node) {
    SimulatedProcess process = getNode(node).getProcess();
    if (process == null) {
      throw new IllegalStateException("node=" + node + " has no process, seed=" + getSeed());
    }
    return process;
  }

  /** Returns the running and paused processes in node order. */
  public List<SimulatedProcess> getProcesses() {
    return fabric.getProcesses();
  }

  public EventLog getEvents() {
    return events;
  }

  /** Tests {@code condition} after every pass of a data loop and after every effect handler. */
  public SimulatedCluster addInvariant(String description, BooleanSupplier condition) {
    software.addInvariant(description, condition);
    return this;
  }

  public SimulatedCluster runFor(Duration duration) {
    simulation.advanceTo(getNowNanos() + duration.toNanos());
    return this;
  }

  /** Runs until {@code condition} holds, which is tested every 1 to 10 ms. */
  public SimulatedCluster runUntil(
      String description, Duration timeout, BooleanSupplier condition) {
    if (!simulation.advanceUntil(condition, timeout.toNanos())) {
      throw createFailure("expected " + description + " within " + timeout.toMillis() + " ms");
    }
    return this;
  }

  /** Runs until all processes are leased in one settled view of exactly these processes. */
  public SimulatedCluster runUntilConverged(Duration timeout) {
    return runUntil("a converged cluster", timeout, fabric::isConverged);
  }

  /** Queues {@code task} for the data loop of {@code node}; it runs when time advances. */
  public SimulatedCluster execute(int node, Consumer<ActorSystem> task) {
    getProcess(node).execute(task);
    return this;
  }

  /** Starts {@code operation} on {@code node} and runs until it passes a result to its callback. */
  public <T> T call(int node, BiConsumer<ActorSystem, Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    execute(node, system -> operation.accept(system, results::add));
    runUntil("a result on node=" + node, CALL_TIMEOUT, () -> !results.isEmpty());
    return results.get(0);
  }

  public <M, R> Outcome<R> ask(int node, ActorRef<M, R> target, M message) {
    return call(node, (system, callback) -> system.ask(target, message, callback));
  }

  public Outcome<Owner> create(int node, ActorRef<?, ?> target, Placement placement) {
    return call(node, (system, callback) -> system.create(target, placement, callback));
  }

  public Outcome<Owner> lookup(int node, ActorRef<?, ?> target) {
    return call(node, (system, callback) -> system.lookup(target, callback));
  }

  /** Ends the processes as {@code kill -9} does: their witnesses report the exits at once. */
  public SimulatedCluster kill(int... nodes) {
    return perform(nodes, node -> new TimelineEvent.Crash(0, node, false, /* isWitnessed= */ true));
  }

  /** Ends the processes as a power failure does, so that the others notice only their silence. */
  public SimulatedCluster crash(int... nodes) {
    return perform(nodes, node -> new TimelineEvent.Crash(0, node, false));
  }

  /** Starts a new process on each crashed or spare node, and on each leaving node once it stops. */
  public SimulatedCluster restart(int... nodes) {
    return restart(DiskState.INTACT, nodes);
  }

  public SimulatedCluster restart(DiskState disk, int... nodes) {
    return perform(nodes, node -> new TimelineEvent.Restart(0, node, disk, false));
  }

  /** Freezes the processes until {@link #resume}. */
  public SimulatedCluster pause(int... nodes) {
    return perform(nodes, node -> new TimelineEvent.Pause(0, node, false));
  }

  public SimulatedCluster resume(int... nodes) {
    return perform(nodes, node -> new TimelineEvent.Resume(0, node, false));
  }

  /**
   * Begins a drain as {@code cluster drain} does. A process ends once it has moved its actors and
   * left the view, and keeps running if one cannot move; see {@link #findDrainFailure}.
   */
  public SimulatedCluster leave(int... nodes) {
    return perform(nodes, node -> new TimelineEvent.Leave(0, node, false));
  }

  /** Begins a drain as SIGTERM does, which ends the actors that cannot move. */
  public SimulatedCluster forceLeave(int... nodes) {
    return perform(nodes, node -> new TimelineEvent.Leave(0, node, false, /* isForced= */ true));
  }

  /** Returns why the latest {@link #leave} of {@code node} has left it running, if it has. */
  public Optional<DrainFailure> findDrainFailure(int node) {
    return Optional.ofNullable(getNode(node).getDrainFailure());
  }

  /** Multiplies the CPU cost of {@code node}; a factor of 1 ends the condition. */
  public SimulatedCluster setCpuFactor(int node, double factor) {
    if (!(factor >= 1)) {
      throw new IllegalArgumentException("CPU factor must be a number >= 1");
    }
    return perform(new TimelineEvent.SetCpuFactor(0, node, factor));
  }

  /** Sets the error of the clock of {@code node}; 0 ends the condition. */
  public SimulatedCluster setClockDrift(int node, int driftPpm) {
    return perform(new TimelineEvent.SetClockDrift(0, node, driftPpm));
  }

  /**
   * Records what {@code cluster restart --discard-new-components} does, and waits for that view.
   */
  public SimulatedCluster discardNewComponents() {
    SimulatedProcess member =
        getProcesses().stream()
            .filter(process -> process.getClusterState().isMember())
            .findFirst()
            .orElseThrow();
    int viewNumber = member.getClusterState().view().getNumber();
    member.sendCommand(new ControlCommand.DiscardNewComponents());
    return runUntil(
        "a view with the decision to discard components",
        Duration.ofSeconds(10),
        () -> member.getClusterState().view().getDiscardViewNumber() > viewNumber);
  }

  /** Performs one step of a fault timeline now, whatever its time says. */
  public SimulatedCluster perform(TimelineEvent.OnNode step) {
    conditions.recordNodeCondition(step);
    getNode(step.node()).perform(step);
    return this;
  }

  /**
   * Acts as the operator of a cluster that has lost its quorum and a disk. Every node that does not
   * answer must be down for good. It takes at most 15 s, and returns as soon as the cluster has
   * converged, which may be without a command.
   */
  public SimulatedCluster recover() {
    if (simulation.advanceUntil(fabric::isConverged, FaultEffect.Recover.DIAGNOSIS_NANOS)) {
      return this;
    }
    int highestNumber =
        events.getViewChanges().stream().mapToInt(EventLog.ViewChange::number).max().orElse(0);
    long tokenFloor = ViewNumbers.toLowestToken(highestNumber + 1);
    simulation
        .getSession()
        .getGlobalWriter()
        .recordFault(getNowNanos(), 0, true, FaultEffect.Recover.TYPE);
    int[] nodes = IntStream.range(0, getNodeCount()).filter(this::isRunning).toArray();
    for (int node : nodes) {
      perform(new TimelineEvent.Recover(getNowNanos(), node, tokenFloor, node == nodes[0]));
      if (simulation.advanceUntil(
          fabric::isConverged, FaultEffect.Recover.LENGTH_NANOS / nodes.length)) {
        break;
      }
    }
    return this;
  }

  /** Starts any network condition, which lasts until it is cancelled or {@link #heal} is called. */
  public Cancellable inject(FaultEffect networkCondition) {
    return conditions.startNetworkFault(networkCondition);
  }

  /** Drops each datagram with probability {@code rate}. */
  public Cancellable addLoss(double rate) {
    if (!(rate >= 0 && rate <= 1)) {
      throw new IllegalArgumentException("loss rate must be between 0 and 1");
    }
    return inject(new FaultEffect.Loss(rate, 1, 0, Selection.ALL, Selection.ALL));
  }

  /** Separates the groups from each other; a node in no group reaches all. */
  public Cancellable partition(int[]... groups) {
    return inject(
        new FaultEffect.Partition(Arrays.stream(groups).map(Selection::ofNodes).toList()));
  }

  /** Separates {@code nodes} from all others. */
  public Cancellable isolate(int... nodes) {
    int[] others =
        IntStream.range(0, getNodeCount())
            .filter(node -> Arrays.stream(nodes).noneMatch(isolated -> isolated == node))
            .toArray();
    return partition(nodes, others);
  }

  /** Ends every network condition. */
  public SimulatedCluster heal() {
    conditions.endNetworkFaults();
    return this;
  }

  /** Returns the violations that the checkers have found so far. */
  public List<Violation> getViolations() {
    simulation.completeEpoch();
    return simulation.getSession().getViolations();
  }

  /** Ends the run and returns its report. A later {@link #close} does not fail on violations. */
  public Report finish() {
    if (report == null) {
      try (simulation) {
        recordPhase(RunPhase.MEASUREMENT_END);
        report = simulation.finish(fabric.getCpuNanos() - formationCpuNanos);
      }
    }
    return report;
  }

  /** Ends the run, and fails if it violated an invariant. */
  @Override
  public void close() {
    List<Violation> violations = report == null ? finish().violations() : List.of();
    if (!violations.isEmpty()) {
      throw createFailure("violated invariants " + violations);
    }
  }

  void form() {
    if (!simulation.formCluster(initialNodeCount, FORMATION_TIMEOUT.toNanos())) {
      finish();
      throw createFailure(
          "expected a formed cluster within " + FORMATION_TIMEOUT.toSeconds() + " s");
    }
    formationCpuNanos = fabric.getCpuNanos();
    recordPhase(RunPhase.MEASUREMENT_START);
  }

  private void recordPhase(RunPhase phase) {
    simulation.getSession().getGlobalWriter().recordPhase(getNowNanos(), phase);
  }

  private SimulatedNode getNode(int node) {
    if (node < 0 || node >= getNodeCount()) {
      throw new IllegalArgumentException(
          "node=" + node + " must be between 0 and " + (getNodeCount() - 1));
    }
    return fabric.getNodes().get(node);
  }

  private SimulatedCluster perform(int[] nodes, IntFunction<TimelineEvent.OnNode> step) {
    for (int node : nodes) {
      perform(step.apply(node));
    }
    return this;
  }

  private AssertionError createFailure(String problem) {
    return new AssertionError(
        problem
            + "; time_ns="
            + getNowNanos()
            + ", seed="
            + getSeed()
            + ", "
            + fabric.describeProcesses());
  }
}
