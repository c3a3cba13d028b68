package io.kinetra.sim.search;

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
  CLOCK
}
