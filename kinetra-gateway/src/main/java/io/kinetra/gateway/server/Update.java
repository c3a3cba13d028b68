package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One message of a {@link Topic}. Unless it differs by caller, the first client writes it for all.
 */
final class Update {
  private final long fencingToken;
  private final boolean isPerCaller;
  private final Function<Caller, byte[]> writer;
  private volatile byte @Nullable [] sharedMessage;

  /** Creates an update; {@code fencingToken} is 0 if it says that there is no activation. */
  Update(long fencingToken, boolean isPerCaller, Function<Caller, byte[]> writer) {
    this.fencingToken = fencingToken;
    this.isPerCaller = isPerCaller;
    this.writer = writer;
  }

  long getFencingToken() {
    return fencingToken;
  }

  boolean isDetached() {
    return fencingToken == 0;
  }

  byte[] getMessage(Caller caller) {
    if (isPerCaller) {
      return writer.apply(caller);
    }
    byte[] message = sharedMessage;
    return message != null ? message : writeSharedMessage(caller);
  }

  private synchronized byte[] writeSharedMessage(Caller caller) {
    if (sharedMessage == null) {
      sharedMessage = writer.apply(caller);
    }
    return sharedMessage;
  }
}
