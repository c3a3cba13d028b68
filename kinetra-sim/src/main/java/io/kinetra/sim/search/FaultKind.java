package io.kinetra.sim.search;

import java.util.List;

/** The shapes of generated faults; several share one scenario {@code type}. */
enum FaultKind {
  CRASH,
  PAUSE,
  LEAVE,
  /** Separates the targets from all other nodes. */
  ISOLATION,
  /** Separates the targets from some nodes only, or the cluster into three groups. */
  PARTIAL_PARTITION,
  /** Drops everything in one direction. */
  ONE_WAY_CUT,
  DELAY,
  LOSS,
  /** Drops only large datagrams. */
  MTU_BLACK_HOLE,
  DUPLICATE,
  CORRUPT,
  BANDWIDTH,
  SLOW,
  CLOCK,
  /** Drops everything to the control port or to the data port. */
  BLOCKED_PORT,
  READ_ONLY_DISK,
  SLOW_HANDLER;

  /** Returns the kinds that {@link LocalFaultGenerator} adds to a schedule of the others. */
  static List<FaultKind> listLocalKinds() {
    return List.of(BLOCKED_PORT, READ_ONLY_DISK, SLOW_HANDLER);
  }
}
