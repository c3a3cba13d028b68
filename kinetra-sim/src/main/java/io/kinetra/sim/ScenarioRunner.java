package io.kinetra.sim;

import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.sim.engine.Scheduler;
import io.kinetra.sim.fabric.Fabric;
import io.kinetra.sim.fabric.ProcessObserver;
import io.kinetra.sim.fabric.SimulatedNode;
import io.kinetra.sim.fabric.SimulatedProcess;
import io.kinetra.trace.FaultRecorder;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.Records;
import io.kinetra.verify.report.Report;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs one scenario: it forms the cluster, registers the actors, applies the load and the faults
 * for the duration, lets the open requests end, and reports.
 */
public final class ScenarioRunner {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long FORMATION_TIMEOUT_NANOS = 120 * SECOND_NANOS;
  private static final long REGISTRATION_TIMEOUT_NANOS = 1_800 * SECOND_NANOS;

  /** Longer than a request's deadline, after which the checkers report an open request. */
  private static final long DRAIN_TIMEOUT_NANOS = 5 * SECOND_NANOS;

  private static final long CONVERGENCE_TIMEOUT_NANOS = 30 * SECOND_NANOS;
  private static final long FINAL_CHECK_TIMEOUT_NANOS = 300 * SECOND_NANOS;

  private final Scenario scenario;
  private final Simulation simulation;
  private final Fabric fabric;
  private final WorkloadDriver workload;
  private final ProgressReporter progress;

  private ScenarioRunner(
      Scenario scenario,
      Simulation simulation,
      WorkloadDriver workload,
      ProgressReporter progress) {
    this.scenario = scenario;
    this.simulation = simulation;
    this.fabric = simulation.getFabric();
    this.workload = workload;
    this.progress = progress;
  }

  /**
   * Runs {@code scenario}. A cluster that does not form, and an exception that ends a process, are
   * violations in the report.
   *
   * @throws java.io.UncheckedIOException if the output directory cannot be written
   */
  public static Report run(Scenario scenario, SimulationOptions options) {
    return run(scenario, options, ViewObserver.NONE);
  }

  /** Like {@link #run(Scenario, SimulationOptions)}, and reports each installed view. */
  public static Report run(Scenario scenario, SimulationOptions options, ViewObserver observer) {
    return run(scenario, options, observer, process -> ProcessObserver.NONE);
  }

  /**
   * Like {@link #run(Scenario, SimulationOptions, ViewObserver)}, with an observer for each
   * process.
   */
  public static Report run(
      Scenario scenario,
      SimulationOptions options,
      ViewObserver observer,
      Function<SimulatedProcess, ProcessObserver> processObservers) {
    ProgressReporter progress = new ProgressReporter(options.progress());
    WorkloadDriver workload = new WorkloadDriver(scenario, options, observer, processObservers);
    int partitionCount = Fabric.getPartitionCount(scenario.cluster());
    long lookaheadNanos = Fabric.getLookaheadNanos(scenario.network());
    // All nodes share the checkpoint store, so its calls need one order.
    int threadCount =
        options.threadCount() == 1 || workload.hasApplicationStore()
            ? 1
            : options.getMachineThreadCount();
    Scheduler scheduler =
        scenario.workload().needsStore()
            ? Scheduler.createSequential(partitionCount, lookaheadNanos)
            : Scheduler.createParallel(partitionCount, lookaheadNanos, threadCount);
    try (Simulation simulation =
        new Simulation(
            scenario,
            scheduler,
            options.getCheckerThreadCount(),
            options.outputDirectory(),
            workload)) {
      ScenarioRunner runner = new ScenarioRunner(scenario, simulation, workload, progress);
      long cpuNanos = runner.formCluster() && runner.registerNames() ? runner.applyLoad() : 0;
      return simulation.finish(cpuNanos);
    }
  }

  private boolean formCluster() {
    int nodeCount = scenario.cluster().nodeCount();
    simulation.setEpochListener(
        nowNanos ->
            progress.reportIfDue(simulation, () -> "forming: " + fabric.describeProcesses()));
    if (!simulation.formCluster(nodeCount, FORMATION_TIMEOUT_NANOS)) {
      workload.requireDistinctKinds();
      recordFailure("the cluster did not form: " + fabric.describeProcesses());
      return false;
    }
    progress.report(
        simulation, "formed " + nodeCount + " nodes at " + formatSeconds(simulation.getNowNanos()));
    return true;
  }

  private boolean registerNames() {
    simulation.setEpochListener(
        nowNanos ->
            progress.reportIfDue(
                simulation,
                () -> "registering actors on " + workload.getRegisteringCount() + " nodes"));
    simulation.shortenEpoch();
    workload.registerNames(fabric.getProcesses());
    if (!simulation.advanceUntil(
        () -> workload.getRegisteringCount() == 0, REGISTRATION_TIMEOUT_NANOS)) {
      recordFailure(workload.getRegisteringCount() + " nodes did not register their actors");
      return false;
    }
    progress.report(
        simulation,
        "registered "
            + scenario.workload().actorCount()
            + " actors at "
            + formatSeconds(simulation.getNowNanos()));
    return true;
  }

  /** Returns the nodes' CPU time from the end of the ramp to that of the duration. */
  private long applyLoad() {
    long startNanos = simulation.getNowNanos();

    FaultTimeline timeline = FaultTimeline.resolve(scenario);
    FaultRecorder recorder =
        new FaultRecorder(
            simulation.getSession().getGlobalWriter(), scenario, timeline, startNanos);
    simulation.setEpochListener(
        nowNanos -> {
          recorder.recordUntil(nowNanos);
          progress.reportIfDue(simulation, () -> describeLoad(nowNanos - startNanos));
        });
    simulation.shortenEpoch();
    scheduleFaults(timeline, startNanos);
    workload.scheduleOperator(fabric, startNanos);
    workload.startLoad(fabric.getProcesses(), startNanos);
    progress.startLoad();
    simulation.advanceTo(startNanos + scenario.workload().rampNanos());
    long startCpuNanos = fabric.getCpuNanos();
    simulation.advanceTo(startNanos + scenario.durationNanos());
    progress.reportLoad(scenario.durationNanos());
    long cpuNanos = fabric.getCpuNanos() - startCpuNanos;
    simulation.advanceUntil(() -> workload.isDrained(fabric.getProcesses()), DRAIN_TIMEOUT_NANOS);
    long endNanos = simulation.getNowNanos() - startNanos;
    boolean hasNetworkFault =
        timeline.networkFaults().stream().anyMatch(fault -> fault.isActive(endNanos));
    if (scenario.workload().transfers() != null) {
      runFinalCheck(
          hasNetworkFault,
          onDone -> workload.checkFinalTransfers(fabric.getProcesses().get(0), onDone));
    }
    if (scenario.workload().accounts() != null) {
      runFinalCheck(
          hasNetworkFault, onDone -> workload.checkFinalAccounts(fabric.getProcesses(), onDone));
    }
    return cpuNanos;
  }

  /** A skipped check makes the run inconclusive, so that the search repeats it with a repair. */
  private void runFinalCheck(boolean hasNetworkFault, Consumer<Runnable> check) {
    if (hasNetworkFault
        || !simulation.advanceUntil(fabric::isConverged, CONVERGENCE_TIMEOUT_NANOS)) {
      simulation
          .getSession()
          .getGlobalWriter()
          .recordNote(
              simulation.getNowNanos(), NodeAddresses.NO_NODE, Records.UNCHECKED_TRANSFERS_NOTE);
      return;
    }
    AtomicBoolean isDone = new AtomicBoolean();
    check.accept(() -> isDone.set(true));
    if (!simulation.advanceUntil(isDone::get, FINAL_CHECK_TIMEOUT_NANOS)) {
      recordFailure("the final check of the workload did not end");
    }
  }

  private void scheduleFaults(FaultTimeline timeline, long startNanos) {
    fabric.setNetworkFaults(timeline, startNanos);
    for (TimelineEvent event : timeline.events()) {
      if (event instanceof TimelineEvent.OnNode step) {
        SimulatedNode node = fabric.getNodes().get(step.node());
        node.schedule(startNanos + step.timeNanos(), () -> node.perform(step));
      }
    }
  }

  private String describeLoad(long elapsedNanos) {
    return "simulated "
        + formatSeconds(Math.min(elapsedNanos, scenario.durationNanos()))
        + " of "
        + formatSeconds(scenario.durationNanos());
  }

  private void recordFailure(String text) {
    simulation
        .getSession()
        .getGlobalWriter()
        .recordFailure(simulation.getNowNanos(), NodeAddresses.NO_NODE, text);
  }

  private static String formatSeconds(long nanos) {
    return String.format(Locale.ROOT, "%.2f s", nanos / 1e9);
  }
}
