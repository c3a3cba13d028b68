package io.kinetra.core.wire;

/** Tells a member whose checkpoint store is silent whether others can use theirs. */
public final class StoreMessages {
  private StoreMessages() {}

  /** Asks the receiver to probe its store. Only a success is answered, and not by 0.2.0. */
  public record StoreQuery() implements DataMessage {}

  /** A probe that began after the query has succeeded. */
  public record StoreConfirmation() implements DataMessage {}
}
