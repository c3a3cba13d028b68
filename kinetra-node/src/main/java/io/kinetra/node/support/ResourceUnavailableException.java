package io.kinetra.node.support;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A port or a data directory cannot be taken now, but a later start may succeed. */
public final class ResourceUnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  public ResourceUnavailableException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
