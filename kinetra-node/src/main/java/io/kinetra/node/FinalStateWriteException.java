package io.kinetra.node;

import java.io.IOException;

/**
 * The node has stopped with replicated states or copies that the store may lack, and could not
 * write all of them to its data directory. Any failure of the drain is a suppressed exception.
 */
public final class FinalStateWriteException extends IOException {
  private static final long serialVersionUID = 1;

  FinalStateWriteException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
