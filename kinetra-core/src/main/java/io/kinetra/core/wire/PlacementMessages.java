package io.kinetra.core.wire;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The messages by which two nodes agree on the moves of actors. */
public final class PlacementMessages {
  private PlacementMessages() {}

  /**
   * The sender's {@code actor} talks to the receiver's {@code peer}, or without {@code rates} has
   * asked to be near it.
   */
  public record Proposal(ActorKey actor, ActorKey peer, boolean hasRoom, @Nullable PairRates rates)
      implements DataMessage {
    public static Proposal read(WireReader reader) {
      return new Proposal(
          ActorKey.read(reader),
          ActorKey.read(reader),
          reader.readBoolean(),
          reader.readBoolean() ? PairRates.read(reader) : null);
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.PROPOSAL;
    }

    @Override
    public void write(WireWriter writer) {
      actor.write(writer);
      peer.write(writer);
      writer.writeBoolean(hasRoom).writeBoolean(rates != null);
      if (rates != null) {
        rates.write(writer);
      }
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("name", actor.getName());
      fields.put("peer_name", peer.getName());
    }
  }

  /**
   * Answers a {@link Proposal}: {@code actor} should move to the sender, or without room to its
   * machine.
   */
  public record Invitation(ActorKey actor, boolean hasRoom, boolean isToAnchor)
      implements DataMessage {
    public static Invitation read(WireReader reader) {
      return new Invitation(ActorKey.read(reader), reader.readBoolean(), reader.readBoolean());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.INVITATION;
    }

    @Override
    public void write(WireWriter writer) {
      actor.write(writer);
      writer.writeBoolean(hasRoom).writeBoolean(isToAnchor);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("name", actor.getName());
    }
  }

  /** The sender's load; {@code meanCost} is 0 unless it has load to give away. */
  public record LoadReport(Load load, long meanCost, boolean expectsReport) implements DataMessage {
    public static LoadReport read(WireReader reader) {
      return new LoadReport(Load.read(reader), reader.readVarLong(), reader.readBoolean());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.LOAD_REPORT;
    }

    @Override
    public void write(WireWriter writer) {
      load.write(writer).writeVarLong(meanCost).writeBoolean(expectsReport);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("cost", load.cost());
      fields.put("actor_count", load.actorCount());
    }
  }

  /**
   * Asks for actors that cost up to {@code maxCost}; the receiver keeps {@code minDonorCost}.
   *
   * @param maxIdleCount the limit on idle actors among them, which relieve only a node with more
   *     actors
   */
  public record LoadRequest(long maxCost, long minDonorCost, int maxIdleCount)
      implements DataMessage {
    public static LoadRequest read(WireReader reader) {
      return new LoadRequest(reader.readVarLong(), reader.readVarLong(), reader.readVarInt());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.LOAD_REQUEST;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(maxCost).writeVarLong(minDonorCost).writeVarLong(maxIdleCount);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("cost", maxCost);
    }
  }

  /** Answers a {@link LoadRequest} with the load that is about to move. */
  public record LoadTransfer(Load moved) implements DataMessage {
    public static LoadTransfer read(WireReader reader) {
      return new LoadTransfer(Load.read(reader));
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.LOAD_TRANSFER;
    }

    @Override
    public void write(WireWriter writer) {
      moved.write(writer);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("cost", moved.cost());
      fields.put("actor_count", moved.actorCount());
    }
  }
}
