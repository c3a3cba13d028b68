package io.kinetra.core.wire;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A message to a name. Layout: id, attempt and flags, first id if attempt &gt; 0, timeout if
 * flagged, stamp if flagged, pinned token, key, payload. The payload of a watch is its id.
 *
 * @param id unique and increasing for each transmission by one node
 * @param attempt the number of earlier transmissions, since an older message to the name was last
 *     accepted
 * @param firstId the id that the message had when it was submitted
 * @param timeoutMillis what is left of a request's timeout, or 0 for all of {@code
 *     actor.request_timeout}
 * @param flags a sum of this class's public flags
 * @param stamp present only under wire version 6
 */
public record Envelope(
    DataMessageType type,
    long id,
    int attempt,
    long firstId,
    int timeoutMillis,
    int flags,
    long pinnedToken,
    ActorKey key,
    byte[] payload,
    @Nullable StreamStamp stamp)
    implements DataMessage {
  /** The primary has just found the name free, and chose the receiver to start its actor. */
  public static final int NAME_FREE = 2;

  /** An actor has sent the message, and not a gateway or other code of its node. */
  public static final int FROM_ACTOR = 4;

  /** {@link #timeoutMillis} is what is left of {@code actor.request_timeout}. */
  public static final int PARTIAL_TIMEOUT = 8;

  /** An earlier message of the caller to this name may still be on another way. */
  public static final int OVERTAKING = 16;

  /**
   * If the name is free, its actor should start on the caller's node. It lies above {@link
   * #HAS_STAMP}, and needs wire version 6.
   */
  public static final int NEAR_CALLER = 1 << 21;

  private static final int HAS_TIMEOUT = 1;
  private static final int FLAG_BITS = 5;
  private static final int MAX_FIELDS_LENGTH = 48;
  private static final int MAX_STAMP_LENGTH = 128;

  /** Lies above the attempt, which stays below 2^15. */
  private static final int HAS_STAMP = 1 << 20;

  /** Creates a message without a stamp. */
  public Envelope(
      DataMessageType type,
      long id,
      int attempt,
      long firstId,
      int timeoutMillis,
      int flags,
      long pinnedToken,
      ActorKey key,
      byte[] payload) {
    this(type, id, attempt, firstId, timeoutMillis, flags, pinnedToken, key, payload, null);
  }

  /** Reads the fields that follow the type byte. */
  public static Envelope read(DataMessageType type, WireReader reader) {
    long id = reader.readVarLong();
    int bits = reader.readVarInt();
    int attempt = (bits & ~(HAS_STAMP | NEAR_CALLER)) >>> FLAG_BITS;
    long firstId = attempt == 0 ? id : reader.readVarLong();
    int timeoutMillis = (bits & HAS_TIMEOUT) == 0 ? 0 : reader.readVarInt();
    StreamStamp stamp = (bits & HAS_STAMP) == 0 ? null : StreamStamp.read(reader);
    return new Envelope(
        type,
        id,
        attempt,
        firstId,
        timeoutMillis,
        bits & (((1 << FLAG_BITS) - 1) | NEAR_CALLER) & ~HAS_TIMEOUT,
        reader.readVarLong(),
        ActorKey.read(reader),
        reader.readRawBytes(reader.getRemaining()),
        stamp);
  }

  /** Reads the type byte too. */
  public static Envelope readWithType(WireReader reader) {
    DataMessageType type = DataMessageType.read(reader);
    if (!type.isEnvelope()) {
      throw new MalformedMessageException("type=" + type + " is not an envelope");
    }
    return read(type, reader);
  }

  @Override
  public void write(WireWriter writer) {
    writeHeader(writer).writeRawBytes(payload, 0, payload.length);
  }

  /** Returns the room that the type and {@link #writeHeader} usually need. */
  public int getMaxHeaderLength() {
    return MAX_FIELDS_LENGTH + key.getMaxEncodedLength() + (stamp == null ? 0 : MAX_STAMP_LENGTH);
  }

  /** Writes what precedes the payload. */
  public WireWriter writeHeader(WireWriter writer) {
    int optionalFields = (timeoutMillis == 0 ? 0 : HAS_TIMEOUT) | (stamp == null ? 0 : HAS_STAMP);
    writer.writeVarLong(id).writeVarLong(attempt << FLAG_BITS | flags | optionalFields);
    if (attempt != 0) {
      writer.writeVarLong(firstId);
    }
    if (timeoutMillis != 0) {
      writer.writeVarLong(timeoutMillis);
    }
    if (stamp != null) {
      stamp.write(writer);
    }
    key.write(writer.writeVarLong(pinnedToken));
    return writer;
  }

  /** Returns whether this message starts an actor whose kind is activated on demand. */
  public boolean isActivating() {
    return pinnedToken == 0 && (type == DataMessageType.TELL || type == DataMessageType.ASK);
  }

  /** Returns whether this message must also follow those of its stream through other nodes. */
  public boolean isSuperseding() {
    return stamp != null && stamp.retentionSeconds() > 0;
  }

  public boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  /** Returns the next transmission, with {@code newFlags} in place of {@link #OVERTAKING}. */
  public Envelope createRetry(long newId, int newFlags, int previousAttempt) {
    return new Envelope(
        type,
        newId,
        previousAttempt + 1,
        firstId,
        timeoutMillis,
        (flags & ~OVERTAKING) | newFlags,
        pinnedToken,
        key,
        payload,
        stamp);
  }

  /** Returns the share of a request's timeout that is over {@code waitNanos} after its arrival. */
  public double computeElapsedShare(long waitNanos, long defaultTimeoutNanos) {
    long remainingNanos = timeoutMillis == 0 ? defaultTimeoutNanos : timeoutMillis * 1_000_000L;
    return 1
        - (double) (remainingNanos - waitNanos)
            / (double) (hasFlag(PARTIAL_TIMEOUT) ? defaultTimeoutNanos : remainingNanos);
  }

  /** Returns this request with what is left of its timeout, so that no receiver counts it anew. */
  public Envelope withRemainingTimeout(long remainingNanos) {
    int millis = (int) Math.max(1, Math.min(Integer.MAX_VALUE, remainingNanos / 1_000_000));
    return new Envelope(
        type,
        id,
        attempt,
        firstId,
        millis,
        timeoutMillis == 0 ? flags | PARTIAL_TIMEOUT : flags,
        pinnedToken,
        key,
        payload,
        stamp);
  }

  public Envelope withFlags(int newFlags) {
    return new Envelope(
        type, id, attempt, firstId, timeoutMillis, newFlags, pinnedToken, key, payload, stamp);
  }
}
