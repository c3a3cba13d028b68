package io.kinetra.core.wire.link;

/**
 * The format of frames, the records in which routers carry other nodes' messages. The first byte
 * selects one of these layouts:
 *
 * <ul>
 *   <li>Below {@link #ALIAS_COUNT}: it is the alias of the source. The alias of the destination
 *       (uint8) and the body follow.
 *   <li>{@link #ADDRESSED}: the source and the destination (endpoints), then the body.
 *   <li>{@link #DEFINITION}: an alias (uint8) and the endpoint that it means on this link from now
 *       on. Aliases of destinations begin at {@link #ALIAS_COUNT}.
 *   <li>{@link #NODE_SHARES}: any number of slots (varint), each with the level of its member's
 *       admit share (uint8).
 *   <li>{@link #TRUNK_SHARES}: the same, for the trunk to each slot's machine.
 * </ul>
 *
 * <p>An endpoint (int64) holds a slot, its generation and, in a source, its refutation. Routers do
 * not read a body. It begins with a varint of four times the ack plus the body's type.
 */
public final class Frames {
  public static final int ALIAS_COUNT = 64;
  public static final int ADDRESSED = 0x80;
  public static final int DEFINITION = 0x81;
  public static final int NODE_SHARES = 0x83;
  public static final int TRUNK_SHARES = 0x84;

  public static final byte[] NO_BYTES = {};

  /** A body with a sequence number (varint) and a message. */
  public static final int MESSAGE = 0;

  /** A body with nothing but the ack. */
  public static final int ACK = 1;

  /** A body with the first unsent sequence number (varint); it is answered at once. */
  public static final int PROBE = 2;

  /** A body that asks for every message from its ack on. */
  public static final int REPEAT = 3;

  public static final int TYPE_BIT_COUNT = 2;

  /** The longest message in a frame, which then fits a record on any path. */
  public static final int MAX_MESSAGE_LENGTH = 1_024;

  public static final int MAX_BODY_LENGTH = MAX_MESSAGE_LENGTH + 20;

  private static final int REFUTATION_BIT_COUNT = 20;
  private static final int SLOT_SHIFT = REFUTATION_BIT_COUNT + Integer.SIZE - 1;
  public static final int MAX_REFUTATION = (1 << REFUTATION_BIT_COUNT) - 1;

  private Frames() {}

  public static long createEndpoint(int slot, int generation, int refutation) {
    return (long) slot << SLOT_SHIFT | (long) generation << REFUTATION_BIT_COUNT | refutation;
  }

  public static int getBodyType(long prefix) {
    return (int) prefix & ((1 << TYPE_BIT_COUNT) - 1);
  }

  public static int getSlot(long endpoint) {
    return (int) (endpoint >>> SLOT_SHIFT);
  }

  public static int getGeneration(long endpoint) {
    return (int) (endpoint >>> REFUTATION_BIT_COUNT) & Integer.MAX_VALUE;
  }

  public static int getRefutation(long endpoint) {
    return (int) endpoint & MAX_REFUTATION;
  }
}
