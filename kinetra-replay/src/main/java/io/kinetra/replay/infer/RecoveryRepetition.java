package io.kinetra.replay.infer;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import java.util.List;

/**
 * A node keeps an operator's command until it can execute it, whereas a scenario's {@code recover}
 * acts only on a node whose status already asks for it. A rerun therefore repeats the action.
 */
final class RecoveryRepetition {
  private static final long INTERVAL_NANOS = Observations.SECOND;

  /** A node keeps its lease through a pause of this length. */
  private static final long MAX_HARMLESS_PAUSE_NANOS = 2 * Observations.SECOND;

  private RecoveryRepetition() {}

  /**
   * Returns {@code faults} with each recovery repeated, at most until the next outage in {@code
   * allFaults}.
   */
  static List<Fault> repeatRecoveries(List<Fault> faults, List<Fault> allFaults) {
    return faults.stream()
        .map(
            fault ->
                fault.effect() instanceof FaultEffect.Recover
                    ? repeatRecovery(fault, allFaults)
                    : fault)
        .toList();
  }

  private static Fault repeatRecovery(Fault recovery, List<Fault> allFaults) {
    long lengthNanos =
        allFaults.stream()
            .filter(fault -> fault.atNanos() > recovery.atNanos() && mayEndQuorum(fault.effect()))
            .mapToLong(fault -> fault.atNanos() - recovery.atNanos())
            .reduce(FaultEffect.Recover.DIAGNOSIS_NANOS, Math::min);
    return new Fault(recovery.atNanos(), lengthNanos, INTERVAL_NANOS, recovery.effect());
  }

  private static boolean mayEndQuorum(FaultEffect effect) {
    return effect instanceof FaultEffect.Crash
        || effect instanceof FaultEffect.Leave
        || effect instanceof FaultEffect.Partition
        || (effect instanceof FaultEffect.Pause pause
            && pause.lengthNanos() > MAX_HARMLESS_PAUSE_NANOS);
  }
}
