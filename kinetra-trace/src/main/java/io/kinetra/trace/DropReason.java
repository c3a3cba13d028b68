package io.kinetra.trace;

/** The reason why the network discarded a datagram. */
public enum DropReason {
  LOSS,
  PARTITION,
  CORRUPT,
  MTU,
  /** A machine's network queue overflowed. */
  QUEUE_FULL,
  /** The destination's socket buffer overflowed. */
  RECEIVE_BUFFER_FULL,
  /** No process was bound to the destination address. */
  NO_PROCESS
}
