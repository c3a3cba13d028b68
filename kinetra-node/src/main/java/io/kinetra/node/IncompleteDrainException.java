package io.kinetra.node;

/** A drain has ended, and the node has left, but some actors lost their state or their replies. */
public final class IncompleteDrainException extends Exception {
  private static final long serialVersionUID = 1;

  IncompleteDrainException(String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
