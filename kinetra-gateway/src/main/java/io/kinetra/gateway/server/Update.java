package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One message of a {@link Topic}. Unless it differs by caller, the first client writes it for all.
 */
final class Update {
  private final long fencingToken;
  private final boolean isPerCaller;
  private final Function<Caller, byte[]> writer;

  /** The length of the last message that its topic has encoded. */
  private final AtomicInteger expectedLength;

  private volatile byte @Nullable [] sharedMessage;

  /** Creates an update; {@code fencingToken} is 0 if it says that there is no activation. */
  Update(
      long fencingToken,
      boolean isPerCaller,
      AtomicInteger expectedLength,
      Function<Caller, byte[]> writer) {
    this.expectedLength = expectedLength;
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

  boolean isPerCaller() {
    return isPerCaller;
  }

  /** Returns about what {@link #getMessage} would allocate. */
  int estimateAllocation() {
    return sharedMessage == null ? expectedLength.get() : 0;
  }

  private byte[] writeMessage(Caller caller) {
    byte[] message = writer.apply(caller);
    expectedLength.set(message.length);
    return message;
  }

  byte[] getMessage(Caller caller) {
    if (isPerCaller) {
      return writeMessage(caller);
    }
    byte[] message = sharedMessage;
    return message != null ? message : writeSharedMessage(caller);
  }

  private synchronized byte[] writeSharedMessage(Caller caller) {
    if (sharedMessage == null) {
      sharedMessage = writeMessage(caller);
    }
    return sharedMessage;
  }
}
