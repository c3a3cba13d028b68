package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.FIXED;
import static io.kinetra.core.wire.Encoded.Form.REST;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;

/**
 * The messages of the failure detector. A {@code nonce} is the prober's tick number, or 0 if no
 * probe waits for the answer. An {@code originSlot} is the prober's slot between a helper and the
 * target, and otherwise -1. A list of entries ends with its datagram.
 */
public final class MembershipMessages {
  private MembershipMessages() {}

  /**
   * Asks for an ack.
   *
   * @param target the generation that the prober expects, with any accusation against it
   * @param round the prober's round number on a round's first ping, otherwise 0
   * @param digest the digest of the prober's table; present only if {@code round} is not 0
   */
  public record Ping(long nonce, int originSlot, MemberEntry target, long round, int digest)
      implements ControlMessage {
    public Ping(long nonce, int originSlot, MemberEntry target) {
      this(nonce, originSlot, target, 0, 0);
    }

    static Ping read(WireReader reader) {
      long nonce = reader.readVarLong();
      int originSlot = reader.readVarInt() - 1;
      MemberEntry target = MemberEntry.read(reader);
      long round = reader.readVarLong();
      return new Ping(nonce, originSlot, target, round, round == 0 ? 0 : reader.readInt());
    }

    @Override
    public void write(WireWriter writer) {
      target.write(writer.writeVarLong(nonce).writeVarLong(originSlot + 1L));
      writer.writeVarLong(round);
      if (round != 0) {
        writer.writeInt(digest);
      }
    }
  }

  /** Answers a ping. The datagram's header carries the sender's refutation. */
  public record Ack(long nonce, int originSlot) implements ControlMessage {
    static Ack read(WireReader reader) {
      return new Ack(reader.readVarLong(), reader.readVarInt() - 1);
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(nonce).writeVarLong(originSlot + 1L);
    }
  }

  /** Asks a helper to ping {@code entries} for the sender. */
  public record ProbeRequest(long nonce, @Encoded(REST) List<MemberEntry> entries)
      implements ControlMessage {}

  /** Tells a prober that {@code target} has answered its helper. */
  public record IndirectAck(long nonce, MemberEntry target) implements ControlMessage {}

  /** Tells the receiver that the sender has marked its incarnation {@code target} dead. */
  public record DeathNotice(boolean isReply, MemberEntry target) implements ControlMessage {}

  /** Entries that have lately changed the sender's table. */
  public record Gossip(@Encoded(REST) List<MemberEntry> entries) implements ControlMessage {}

  /** Asks for the entries of the buckets whose digests differ from the sender's. */
  public record SyncRequest(@Encoded(FIXED) List<Integer> bucketDigests)
      implements ControlMessage {}

  /** A part of the answer to a {@link SyncRequest}. */
  public record SyncReply(@Encoded(REST) List<MemberEntry> entries) implements ControlMessage {}

  /** Tells the receiver that a link to it has stalled, so that it checks its paths. */
  public record StallReport() implements ControlMessage {}
}
