package io.kinetra.node.admin;

import java.io.IOException;

/** The peer is a Kinetra node or command whose release cannot work with this one. */
public final class OtherReleaseException extends IOException {
  private static final long serialVersionUID = 1;

  OtherReleaseException(String message) {
    super(message);
  }
}
