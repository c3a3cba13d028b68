package io.kinetra.core.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a request part of an input session, in which an actor applies each sequence once and in
 * order.
 *
 * @param sessionId for {@code OPEN}, which has no session yet, a hash of the caller. A durable
 *     sender has the store's epoch in which a restored stream was created, or else 0
 * @param sequence for {@code OPEN}, that of the first input
 * @param firstUnconfirmed the lowest sequence whose outcome the sender may ask for again. A key has
 *     none, and uses it for {@link #getHashExtension}
 * @param isProbe whether the sender has the outcomes of all earlier inputs, and sends no later one
 *     until it has this one's
 * @param expiry null if the input never expires
 * @param origin selects the actor's table of sessions, and so their retention
 */
public record InputHeader(
    Type type,
    long sessionId,
    long sequence,
    long firstUnconfirmed,
    boolean isReplyExpected,
    boolean isProbe,
    @Nullable Expiry expiry,
    Origin origin) {
  /** Recordings store the index. */
  public enum Origin {
    CLIENT,
    /** The outbox of a durable actor. */
    ACTOR,
    /**
     * A call with an idempotency key: the only input of a session that it opens itself. Its {@code
     * sessionId} has the hashes of the message and of the caller, each of which may be 0.
     */
    KEY
  }

  /** Recordings store the index. */
  public enum Type {
    OPEN,
    /** The payload is a message for the handler. */
    INPUT,
    /** The payload is the outcome to record, unless the input has been applied. */
    SUBSTITUTE,
    CLOSE,
    /** Like {@code INPUT}, for a stored message. Its schema precedes it, with a length prefix. */
    STORED_INPUT
  }

  /**
   * A time on the monotonic clock of the activation with {@code fencingToken}, which is 0 if the
   * sender knows none.
   */
  public record Expiry(long fencingToken, long nanos) {}

  private static final List<Type> TYPES = List.of(Type.values());
  private static final int REPLY_FLAG = 1;
  private static final int PROBE_FLAG = 2;
  private static final int EXPIRY_FLAG = 4;
  private static final int ORIGIN_SHIFT = 3;
  private static final List<Origin> ORIGINS = List.of(Origin.values());

  /** Creates the header of a client's input. */
  public InputHeader(
      Type type,
      long sessionId,
      long sequence,
      long firstUnconfirmed,
      boolean isReplyExpected,
      boolean isProbe,
      @Nullable Expiry expiry) {
    this(
        type,
        sessionId,
        sequence,
        firstUnconfirmed,
        isReplyExpected,
        isProbe,
        expiry,
        Origin.CLIENT);
  }

  /**
   * For a key, returns 1 plus the upper half of its message's hash, or 0 if the sender has none.
   */
  public long getHashExtension() {
    return sequence - firstUnconfirmed;
  }

  static InputHeader read(WireReader reader) {
    Type type = reader.readChoice(TYPES);
    int flags = reader.readUnsignedByte();
    if (flags >> ORIGIN_SHIFT >= ORIGINS.size()) {
      throw new MalformedMessageException("input flags=" + flags + " name no origin");
    }
    long sessionId = reader.readLong();
    long sequence = reader.readVarLong();
    return new InputHeader(
        type,
        sessionId,
        sequence,
        sequence - reader.readVarLong(),
        (flags & REPLY_FLAG) != 0,
        (flags & PROBE_FLAG) != 0,
        (flags & EXPIRY_FLAG) == 0
            ? null
            : new Expiry(reader.readVarLong(), reader.readSignedVarLong()),
        ORIGINS.get(flags >> ORIGIN_SHIFT));
  }

  void write(WireWriter writer) {
    int flags =
        (isReplyExpected ? REPLY_FLAG : 0)
            | (isProbe ? PROBE_FLAG : 0)
            | (expiry == null ? 0 : EXPIRY_FLAG)
            | ORIGINS.indexOf(origin) << ORIGIN_SHIFT;
    writer
        .writeByte(type.ordinal())
        .writeByte(flags)
        .writeLong(sessionId)
        .writeVarLong(sequence)
        .writeVarLong(sequence - firstUnconfirmed);
    if (expiry != null) {
      writer.writeVarLong(expiry.fencingToken()).writeSignedVarLong(expiry.nanos());
    }
  }
}
