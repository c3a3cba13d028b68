package io.kinetra.core.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * The origin of a message whose sender reaches the cluster through one node after another, such as
 * a client through its gateways. Routing orders the messages of one epoch.
 *
 * @param streamId identifies the sender
 * @param epoch increases each time that the sender changes its node or connection
 * @param retentionSeconds for how long messages of lower epochs may still arrive; with 0, this
 *     stamp is only checked, and sets no watermark
 * @param input present for a numbered input, which its session orders in place of the epoch
 * @param trace present if the message belongs to a sampled trace. A message of no stream then has
 *     the stream id and epoch 0
 */
public record StreamStamp(
    long streamId,
    int epoch,
    int retentionSeconds,
    @Nullable InputHeader input,
    @Nullable TraceParent trace) {
  public static final String SUPERSEDED_DETAIL =
      "a later connection of the client has overtaken it";

  private static final int MAX_KEY_LENGTH = 255;

  /** Lies above the epoch. */
  private static final long HAS_TRACE = 1L << 33;

  public StreamStamp(long streamId, int epoch, int retentionSeconds) {
    this(streamId, epoch, retentionSeconds, null, null);
  }

  public StreamStamp(long streamId, InputHeader input) {
    this(streamId, 0, 0, input, null);
  }

  /** Returns whether {@code stamp} is that of the close of a durable sender's session. */
  public static boolean isSenderClose(@Nullable StreamStamp stamp) {
    return stamp != null
        && stamp.input != null
        && stamp.input.type() == InputHeader.Type.CLOSE
        && stamp.input.origin() == InputHeader.Origin.ACTOR;
  }

  /** Returns {@code stamp} with {@code trace}, or null if both are null. */
  public static @Nullable StreamStamp addTrace(
      @Nullable StreamStamp stamp, @Nullable TraceParent trace) {
    if (trace == null) {
      return stamp;
    }
    return stamp == null
        ? new StreamStamp(0, 0, 0, null, trace)
        : new StreamStamp(stamp.streamId, stamp.epoch, stamp.retentionSeconds, stamp.input, trace);
  }

  /**
   * Returns the stamp of a call with an idempotency key. The keys of different callers never match;
   * {@code callerId} is empty for the application's own code.
   */
  public static StreamStamp forKey(String callerId, String key) {
    return forKey(callerId, key, 0);
  }

  /**
   * {@code messageHash} tells a repeat from another message with the key; if it is 0, the encoded
   * message does. Otherwise its lower half must not be 0, and is all that release 0.4.0 compares.
   */
  public static StreamStamp forKey(String callerId, String key, long messageHash) {
    if (key.isEmpty() || key.length() > MAX_KEY_LENGTH || Wtf8.findUnpairedSurrogate(key, 0) >= 0) {
      throw new IllegalArgumentException(
          "the idempotency key of length="
              + key.length()
              + " must be 1 to "
              + MAX_KEY_LENGTH
              + " characters of well-formed text");
    }
    int callerHash = callerId.isEmpty() ? 0 : (int) computeStreamId(callerId, "") | 1;
    return new StreamStamp(
        computeStreamId(callerId, key),
        new InputHeader(
            InputHeader.Type.INPUT,
            messageHash << Integer.SIZE | Integer.toUnsignedLong(callerHash),
            1,
            messageHash == 0 ? 1 : -(messageHash >>> Integer.SIZE),
            true,
            true,
            null,
            InputHeader.Origin.KEY));
  }

  /** The id depends on the caller, so that nobody can choose the id of another caller's stream. */
  public static long computeStreamId(String callerId, String stream) {
    byte[] text = (callerId.length() + ":" + callerId + stream).getBytes(StandardCharsets.UTF_8);
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  public static StreamStamp read(WireReader reader) {
    long streamId = reader.readLong();
    long bits = reader.readVarLong();
    TraceParent trace = (bits & HAS_TRACE) == 0 ? null : TraceParent.read(reader);
    return (bits & 1) == 0
        ? new StreamStamp(streamId, (int) (bits >>> 1), reader.readVarInt(), null, trace)
        : new StreamStamp(streamId, 0, 0, InputHeader.read(reader), trace);
  }

  public void write(WireWriter writer) {
    writer
        .writeLong(streamId)
        .writeVarLong(
            (input == null ? Integer.toUnsignedLong(epoch) << 1 : 1)
                | (trace == null ? 0 : HAS_TRACE));
    if (trace != null) {
      trace.write(writer);
    }
    if (input == null) {
      writer.writeVarLong(retentionSeconds);
    } else {
      input.write(writer);
    }
  }
}
