package io.kinetra.node;

/** A commanded drain has failed without ending an actor that has a state, and the node runs on. */
public final class DrainFailedException extends Exception {
  private static final long serialVersionUID = 1;

  DrainFailedException(String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
