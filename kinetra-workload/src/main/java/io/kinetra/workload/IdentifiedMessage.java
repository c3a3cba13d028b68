package io.kinetra.workload;

/** A message that the {@link LedgerWriter} can follow. */
interface IdentifiedMessage {
  /** The {@link #oneWayId} of a request. */
  long NO_ID = 0;

  /** Returns the index of the sending node. */
  int sender();

  /** Returns the result of {@link LedgerWriter#createMessageId}, or {@link #NO_ID}. */
  long oneWayId();
}
