package io.kinetra.sim;

import io.kinetra.api.FinalStatePolicy;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.actor.StoreMembership;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.sim.StandbyStore.Phase;
import io.kinetra.sim.fabric.Fabric;
import io.kinetra.sim.fabric.SimulatedNode;
import io.kinetra.sim.fabric.SimulatedProcess;
import io.kinetra.workload.Rollback;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Performs a scenario's {@code store_rollback} and {@code accept_lost}. */
final class StoreOperator {
  /** The operator repeats a command at this interval until a member with a lease can run it. */
  private static final long RETRY_NANOS = 100_000_000;

  /** Running actors have saved again this long after an acceptance and any other store fault. */
  private static final long SAVE_NANOS = 10_000_000_000L;

  private final Scenario scenario;
  private final Fabric fabric;
  private final long startNanos;

  /** {@code startNanos} is the run time of scenario time 0. */
  StoreOperator(Scenario scenario, Fabric fabric, long startNanos) {
    this.scenario = scenario;
    this.fabric = fabric;
    this.startNanos = startNanos;
  }

  /** Passes the selected nodes to {@code command} for each {@code accept_lost}. */
  void scheduleDecisions(Consumer<SimulatedProcess> command) {
    for (Fault fault : scenario.faults()) {
      if (fault.effect() instanceof FaultEffect.AcceptLost acceptance
          && fault.atNanos() < scenario.durationNanos()) {
        for (int node : scenario.cluster().getFixedNodes(acceptance.nodes()).stream().toArray()) {
          runOnMember(fabric.getNodes().get(node), startNanos + fault.atNanos(), command);
        }
      }
    }
  }

  void scheduleRollback(Fault fault, StandbyStore store, Rollback rollback) {
    SimulatedNode timer = fabric.getNodes().get(0);
    long ageNanos = ((FaultEffect.StoreRollback) fault.effect()).ageNanos();
    long outageNanos = startNanos + fault.atNanos();
    timer.schedule(
        Math.max(startNanos, outageNanos - ageNanos),
        () -> {
          store.phase = Phase.LAGGING;
          rollback.beginLag(timer.getNowNanos(), outageNanos);
        });
    timer.schedule(outageNanos, () -> store.phase = Phase.DOWN);
    timer.schedule(
        outageNanos + fault.forNanos() / 2,
        () -> {
          store.phase = Phase.PROMOTED;
          boolean isRestore = fabric.getProcesses().isEmpty();
          if (isRestore) {
            rollback.noteRestore(timer.getNowNanos());
          }
          FinalStatePolicy policy = isRestore ? FinalStatePolicy.DISCARD : FinalStatePolicy.KEEP;
          for (SimulatedNode node : fabric.getNodes()) {
            runOnMember(
                node,
                Math.max(startNanos + fault.getEndNanos(), timer.getNowNanos() + RETRY_NANOS),
                process -> acceptStore(process, store, rollback, policy));
          }
        });
    rollback.setSaveDeadline(startNanos + findLastStoreFaultEndNanos() + SAVE_NANOS);
    scenario.faults().stream()
        .filter(other -> mayFailHost(other.effect()))
        .forEach(other -> rollback.noteHostFailure(startNanos + other.atNanos()));
  }

  private long findLastStoreFaultEndNanos() {
    return scenario.faults().stream()
        .filter(fault -> isStoreFault(fault.effect()))
        .mapToLong(fault -> Math.min(fault.getEndNanos(), scenario.durationNanos()))
        .max()
        .orElse(0);
  }

  private static boolean isStoreFault(FaultEffect effect) {
    return effect instanceof FaultEffect.StoreRollback
        || effect instanceof FaultEffect.StoreStall
        || effect instanceof FaultEffect.StoreFailure;
  }

  private static boolean mayFailHost(FaultEffect effect) {
    return effect instanceof FaultEffect.Leave leave
        ? leave.timeoutNanos() != Fault.UNBOUNDED
        : !isStoreFault(effect) && !(effect instanceof FaultEffect.AcceptLost);
  }

  /** Runs {@code command} at {@code timeNanos}, or once {@code node} is a member with a lease. */
  private void runOnMember(SimulatedNode node, long timeNanos, Consumer<SimulatedProcess> command) {
    node.schedule(
        timeNanos,
        () -> {
          SimulatedProcess process = node.getProcess();
          if (process == null || process.isPaused() || !process.isLeased()) {
            runOnMember(node, timeNanos + RETRY_NANOS, command);
          } else {
            command.accept(process);
          }
        });
  }

  /** Does what {@code kinetra store accept} makes {@code process} do, unless another member has. */
  private static void acceptStore(
      SimulatedProcess process, StandbyStore store, Rollback rollback, FinalStatePolicy policy) {
    if (store.phase == Phase.ACCEPTED) {
      return;
    }
    ClusterState state = process.getClusterState();
    StoreEpochLink link =
        Objects.requireNonNull(ApplicationCatalog.of(List.of(store)).fencedStores.findEpochLink());
    link.setMembership(
        new StoreMembership(
            state.clusterId(),
            state.view().getMemberId(state.selfSlot()),
            state.generation(),
            state.view().getHostName(state.selfSlot()),
            state.view().getStoreEpoch(),
            /* hasViewEpochs= */ true,
            /* isExclusive= */ true));
    try {
      link.guard.acceptStore(policy);
      store.phase = Phase.ACCEPTED;
      rollback.noteAcceptance(process.getNode().getNowNanos());
      StoreEpoch epoch = link.guard.verifyEpoch(/* mayTakeOver= */ false);
      process.sendCommand(new ControlCommand.SetStoreId(state.generation(), 0, epoch));
    } catch (Exception e) {
      throw new IllegalStateException("node=" + process.getNode().getIndex() + " cannot accept", e);
    }
  }
}
