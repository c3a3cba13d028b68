package io.kinetra.core.data.ledger;

/** A row is UNKNOWN from the start of a write that changes its mark until its success. */
enum Mark {
  UNKNOWN,
  OPEN,
  COMPLETE
}
