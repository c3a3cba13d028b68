package io.kinetra.sim;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.Outcome;
import io.kinetra.api.StopReason;
import io.kinetra.config.BadInputException;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.sim.fabric.Fabric;
import io.kinetra.sim.fabric.FabricAddresses;
import io.kinetra.sim.fabric.NodeSoftware;
import io.kinetra.sim.fabric.ProcessObserver;
import io.kinetra.sim.fabric.SimulatedNode;
import io.kinetra.sim.fabric.SimulatedProcess;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.store.SimulatedStoreScope;
import io.kinetra.trace.NameSample;
import io.kinetra.workload.AccountChecker;
import io.kinetra.workload.AccountLoad;
import io.kinetra.workload.AlarmChecker;
import io.kinetra.workload.InputClients;
import io.kinetra.workload.Instruments;
import io.kinetra.workload.SlotSampler;
import io.kinetra.workload.TransferChecker;
import io.kinetra.workload.Workload;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives each process its workload, and takes all of them through the phases of a scenario. */
final class WorkloadDriver implements NodeSoftware {
  private static final long NOT_STARTED = -1;
  private static final int MAX_PRINTED_FAILURE_COUNT = 3;

  private final Scenario scenario;
  private final SimulationOptions options;
  private final ViewObserver observer;
  private final Function<SimulatedProcess, ProcessObserver> processObservers;
  private final SlotSampler sampler;
  private final AlarmChecker alarmChecker;
  private final @Nullable InputClients inputClients;
  private final TransferChecker transferChecker = new TransferChecker();
  private final List<Fault> storeStalls;
  private final boolean hasStoreFailure;
  private final AccountChecker accountChecker;
  private final @Nullable Fault rollback;
  private final CheckpointStore store;

  /** The applications are production code, so their own implementations of a store are live too. */
  private final SimulatedStoreScope storeScope;

  /** The workload of each node's latest process; only that node's thread writes an element. */
  private final @Nullable Workload[] workloads;

  private final AtomicInteger registeringCount = new AtomicInteger();
  private final AtomicInteger failureCount = new AtomicInteger();
  private long loadStartNanos = NOT_STARTED;

  WorkloadDriver(
      Scenario scenario,
      SimulationOptions options,
      ViewObserver observer,
      Function<SimulatedProcess, ProcessObserver> processObservers) {
    this.processObservers = processObservers;
    this.observer = observer;
    this.scenario = scenario;
    this.options = options;
    sampler = SlotSampler.of(scenario.workload());
    alarmChecker = new AlarmChecker(scenario);
    inputClients = InputClients.create(scenario);
    storeStalls =
        scenario.faults().stream()
            .filter(fault -> fault.effect() instanceof FaultEffect.StoreStall)
            .toList();
    hasStoreFailure =
        scenario.faults().stream()
            .anyMatch(fault -> fault.effect() instanceof FaultEffect.StoreFailure);
    accountChecker = new AccountChecker(scenario);
    rollback =
        scenario.faults().stream()
            .filter(fault -> fault.effect() instanceof FaultEffect.StoreRollback)
            .filter(fault -> fault.atNanos() < scenario.durationNanos())
            .findFirst()
            .orElse(null);
    store = rollback == null ? new InMemoryCheckpointStore() : new StandbyStore();
    storeScope =
        new SimulatedStoreScope(
            store,
            configured ->
                !(configured instanceof InMemoryCheckpointStore
                    || configured instanceof StandbyStore
                    || configured instanceof NodeStore));
    workloads = new Workload[scenario.cluster().nodeCount()];
  }

  @Override
  public SimulatedStoreScope getStoreScope() {
    return storeScope;
  }

  /** Returns whether the applications bring a store, which all simulated nodes then share. */
  boolean hasApplicationStore() {
    try {
      return storeScope.callTask(() -> ApplicationCatalog.of(options.applications()).hasStore());
    } catch (RuntimeException e) {
      return true; // One thread is always safe, and each node's start reports the exception.
    }
  }

  /** Throws {@link BadInputException} if an application has a kind of the started workload. */
  void requireDistinctKinds() {
    List<String> workloadKindNames = listKindNames(List.of(workloads[0]));
    for (String name : listKindNames(options.applications())) {
      if (workloadKindNames.contains(name)) {
        throw new BadInputException(
            "the application's actor kind '"
                + name
                + "' has the name of a kind of the scenario's built-in workload; rename it, or use the test kit");
      }
    }
  }

  private List<String> listKindNames(List<Application> applications) {
    try {
      return storeScope.callTask(
          () ->
              ApplicationCatalog.of(applications).getKinds().stream()
                  .map(ActorKind::name)
                  .toList());
    } catch (RuntimeException e) {
      return List.of(); // Each node's start has reported the exception.
    }
  }

  @Override
  public List<Application> createApplications(SimulatedProcess process) {
    int node = process.getNode().getIndex();
    Workload workload =
        new Workload(
            scenario,
            node,
            process.getNode().getStartCount() - 1,
            Instruments.create(process.getDataTrace(), NameSample.forSimulator(scenario), true),
            sampler,
            alarmChecker,
            process::spendCpu);
    if (inputClients != null) {
      workload.addInputs(inputClients, process.getNode()::getNowNanos);
      process.getDataTrace().addListener(inputClients.getActivationListener());
    }
    workload.addTransfers(transferChecker, process.getNode()::getNowNanos);
    workload.addAccounts(
        accountChecker,
        process.getNode()::getNowNanos,
        process::spendCpu,
        WorkloadDriver::acceptLoss);
    workloads[node] = workload;
    process.getDataTrace().addListener(createMoveListener(process.getNode()));
    if (loadStartNanos != NOT_STARTED) {
      startLoad(process);
    }
    List<Application> all = new ArrayList<>(options.applications());
    all.add(workload);
    if (scenario.workload().needsStore()) {
      all.add(hasStoreFailure ? new NodeStore(store, process.getNode()) : store);
    }
    return all;
  }

  @Override
  public List<String> getRoles(int node) {
    return scenario.cluster().getRoles(node);
  }

  @Override
  public ProcessObserver createObserver(SimulatedProcess process) {
    return processObservers.apply(process);
  }

  @Override
  public void onLoopFailure(SimulatedNode node, RuntimeException failure) {
    if (failureCount.incrementAndGet() <= MAX_PRINTED_FAILURE_COUNT) {
      StringWriter stackTrace = new StringWriter();
      failure.printStackTrace(new PrintWriter(stackTrace));
      options
          .progress()
          .accept(
              "node="
                  + node.getIndex()
                  + " failed at time_ns="
                  + node.getNowNanos()
                  + ": "
                  + stackTrace);
    }
  }

  @Override
  public void onGracefulStop(SimulatedProcess process) {
    getWorkload(process).flush(process.getClock().toLocalNanos(process.getNode().getNowNanos()));
  }

  private boolean hasStayingHost(View view) {
    return view.listSlots(slot -> !view.isDraining(slot))
        .intStream()
        .map(slot -> FabricAddresses.findNode(view.getAddress(slot), workloads.length))
        .anyMatch(this::isHost);
  }

  private boolean isHost(int node) {
    return getRoles(node).equals(MemberProfile.DEFAULT_ROLES);
  }

  @Override
  public long computeEffectStallNanos(long nowNanos, String effectName) {
    long timeNanos = nowNanos - loadStartNanos;
    for (Fault stall : storeStalls) {
      long endNanos = Math.min(stall.getEndNanos(), scenario.durationNanos());
      if (loadStartNanos != NOT_STARTED
          && timeNanos >= stall.atNanos()
          && timeNanos < endNanos
          && effectName.startsWith(ApplicationCatalog.STORE_EFFECT_PREFIX)) {
        return endNanos - timeNanos;
      }
    }
    return 0;
  }

  @Override
  public void onView(SimulatedNode node, View view) {
    if (accountChecker.rollback.hasBegun() && !hasStayingHost(view)) {
      accountChecker.rollback.noteHostFailure(node.getNowNanos());
    }
    observer.onView(getScenarioNanos(node), node.getIndex(), view);
  }

  private EventSink createMoveListener(SimulatedNode node) {
    return new EventSink() {
      @Override
      public void onActor(
          long nowNanos,
          String kindName,
          ActorKey key,
          long fencingToken,
          int generation,
          ActorEvent event,
          @Nullable StopReason stopReason) {
        if (event == ActorEvent.STARTED && scenario.workload().hasReplicatedKind()) {
          observer.onActorStart(getScenarioNanos(node), node.getIndex());
        }
      }

      @Override
      public void onMove(
          long nowNanos,
          String kindName,
          ActorKey key,
          long fencingToken,
          Member target,
          MoveCause cause,
          long pauseNanos) {
        int targetNode = FabricAddresses.findNode(target.address(), workloads.length);
        observer.onMove(getScenarioNanos(node), node.getIndex(), targetNode, pauseNanos);
      }
    };
  }

  private long getScenarioNanos(SimulatedNode node) {
    return loadStartNanos == NOT_STARTED ? -1 : node.getNowNanos() - loadStartNanos;
  }

  void registerNames(List<SimulatedProcess> processes) {
    registeringCount.set(processes.size());
    for (SimulatedProcess process : processes) {
      process.execute(
          system -> getWorkload(process).registerNames(system, registeringCount::decrementAndGet));
    }
  }

  /** Returns the number of nodes that have not registered all their names. */
  int getRegisteringCount() {
    return registeringCount.get();
  }

  /** Starts the load on {@code processes}, and on every process that starts later. */
  void startLoad(List<SimulatedProcess> processes, long startNanos) {
    loadStartNanos = startNanos;
    processes.forEach(this::startLoad);
  }

  /** Returns whether no running process waits for the end of a request. */
  boolean isDrained(List<SimulatedProcess> processes) {
    return processes.stream()
        .allMatch(process -> process.isPaused() || getWorkload(process).isDrained());
  }

  /** Schedules the steps of the faults that need an operator; see {@link StoreOperator}. */
  void scheduleOperator(Fabric fabric, long startNanos) {
    accountChecker.setOriginNanos(startNanos);
    StoreOperator operator = new StoreOperator(scenario, fabric, startNanos);
    if (rollback != null && scenario.workload().needsStore()) {
      operator.scheduleRollback(rollback, (StandbyStore) store, accountChecker.rollback);
    }
    if (scenario.workload().accounts() != null) {
      operator.scheduleDecisions(
          process -> process.execute(getWorkload(process).getAccounts()::acceptLosses));
    }
  }

  /** See {@link Workload#checkFinalTransfers}. */
  void checkFinalTransfers(SimulatedProcess process, Runnable onDone) {
    process.execute(system -> getWorkload(process).checkFinalTransfers(system, onDone));
  }

  /** See {@link AccountLoad#checkFinalState}; only a host can decide on a loss. */
  void checkFinalAccounts(List<SimulatedProcess> processes, Runnable onDone) {
    SimulatedProcess process =
        processes.stream()
            .filter(candidate -> isHost(candidate.getNode().getIndex()))
            .findFirst()
            .orElse(processes.get(0));
    process.execute(system -> getWorkload(process).getAccounts().checkFinalState(system, onDone));
  }

  private void startLoad(SimulatedProcess process) {
    long originNanos = process.getClock().toLocalNanos(loadStartNanos);
    process.execute(system -> getWorkload(process).start(system, originNanos));
  }

  private Workload getWorkload(SimulatedProcess process) {
    return Objects.requireNonNull(workloads[process.getNode().getIndex()]);
  }

  private static void acceptLoss(
      ActorSystem system, String kindName, String name, Runnable onDecided) {
    system.runEffect(
        ReplicaEffects.DECIDE_LOSS,
        new ReplicaEffects.LossDecision(kindName, name, true),
        outcome -> {
          if (outcome instanceof Outcome.Ok<ReplicaEffects.DecisionResult> ok
              && ok.value() != ReplicaEffects.DecisionResult.TAKEN) {
            onDecided.run();
          }
        });
  }
}
