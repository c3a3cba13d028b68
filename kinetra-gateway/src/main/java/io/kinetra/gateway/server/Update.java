package io.kinetra.gateway.server;

import io.kinetra.core.codec.DeltaCodec;
import io.kinetra.gateway.auth.Caller;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * One message of a {@link Topic}. Unless it differs by caller, the first client encodes it for all.
 */
final class Update {
  /**
   * The {@link UpdateFormat#BODY} of a detachment, or of a value that cannot be written. It is
   * compared by identity.
   */
  static final byte[] NO_BODY = new byte[0];

  /** Renders and encodes an update. */
  interface Writer {
    /** Returns null as soon as the message exceeds {@code maxLength}. */
    byte @Nullable [] writeMessage(Caller caller, UpdateFormat format, int maxLength);
  }

  private record Delta(byte[] base, byte @Nullable [] edits) {}

  private final long fencingToken;
  private final long sequence;
  private final boolean isPerCaller;
  private final Writer writer;

  /** For each format, the length of the last message that its topic has encoded. */
  private final AtomicIntegerArray expectedLengths;

  private final AtomicReferenceArray<byte @Nullable []> sharedMessages =
      new AtomicReferenceArray<>(UpdateFormat.values().length);

  /** The clients that keep up have the same base, and so share these edits. */
  private volatile @Nullable Delta lastDelta;

  /** Creates an update; {@code fencingToken} is 0 if it says that there is no activation. */
  Update(
      long fencingToken,
      long sequence,
      boolean isPerCaller,
      AtomicIntegerArray expectedLengths,
      Writer writer) {
    this.expectedLengths = expectedLengths;
    this.fencingToken = fencingToken;
    this.sequence = sequence;
    this.isPerCaller = isPerCaller;
    this.writer = writer;
  }

  static AtomicIntegerArray createLengths() {
    return new AtomicIntegerArray(UpdateFormat.values().length);
  }

  long getFencingToken() {
    return fencingToken;
  }

  long getSequence() {
    return sequence;
  }

  boolean isDetached() {
    return fencingToken == 0;
  }

  boolean isPerCaller() {
    return isPerCaller;
  }

  /** Returns about what {@link #getMessage} would allocate. */
  int estimateAllocation(UpdateFormat format) {
    return sharedMessages.get(format.ordinal()) == null ? expectedLengths.get(format.ordinal()) : 0;
  }

  /** Returns null unless all callers share the message, and one has encoded it. */
  byte @Nullable [] findSharedMessage(UpdateFormat format) {
    return sharedMessages.get(format.ordinal());
  }

  byte[] getMessage(Caller caller, UpdateFormat format) {
    return Objects.requireNonNull(tryGetMessage(caller, format, Integer.MAX_VALUE));
  }

  /** Returns null if the message is for {@code caller} alone, and exceeds {@code maxLength}. */
  byte @Nullable [] tryGetMessage(Caller caller, UpdateFormat format, int maxLength) {
    if (isPerCaller) {
      return writeMessage(caller, format, maxLength);
    }
    byte[] message = findSharedMessage(format);
    return message != null ? message : writeSharedMessage(caller, format);
  }

  /**
   * Returns the edits from {@code base} to this update's {@code body}, or null if they are no
   * shorter.
   */
  byte @Nullable [] getEdits(byte[] base, byte[] body) {
    if (isPerCaller) {
      return DeltaCodec.encode(base, body);
    }
    Delta delta = lastDelta;
    if (delta == null || delta.base() != base) {
      delta = new Delta(base, DeltaCodec.encode(base, body));
      lastDelta = delta;
    }
    return delta.edits();
  }

  private byte @Nullable [] writeMessage(Caller caller, UpdateFormat format, int maxLength) {
    byte[] message = writer.writeMessage(caller, format, maxLength);
    if (message != null) {
      expectedLengths.set(format.ordinal(), message.length);
    }
    return message;
  }

  private synchronized byte @Nullable [] writeSharedMessage(Caller caller, UpdateFormat format) {
    byte[] message = sharedMessages.get(format.ordinal());
    if (message == null) {
      message = writeMessage(caller, format, Integer.MAX_VALUE);
      sharedMessages.set(format.ordinal(), message);
    }
    return message;
  }
}
