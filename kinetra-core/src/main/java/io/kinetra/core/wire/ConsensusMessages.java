package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewRef;
import org.jspecify.annotations.Nullable;

/** The messages that decide and spread the successor of {@code view}. */
public final class ConsensusMessages {
  private ConsensusMessages() {}

  /** Paxos phase 1a. The proposer already has the value of {@code knownBallot}. */
  public record Prepare(ViewRef view, long ballot, long knownBallot) implements ViewMessage {
    static Prepare read(WireReader reader) {
      return new Prepare(ViewRef.read(reader), reader.readVarLong(), reader.readVarLong());
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.PREPARE;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      writer.writeVarLong(ballot);
      writer.writeVarLong(knownBallot);
    }
  }

  /**
   * Paxos phase 1b; a refusal if {@code promisedBallot} exceeds the proposer's ballot.
   *
   * @param value the accepted value, unless there is none or the proposer has one as recent
   */
  public record Promise(
      ViewRef view, long promisedBallot, long acceptedBallot, @Nullable ViewDelta value)
      implements ViewMessage {
    static Promise read(WireReader reader) {
      return new Promise(
          ViewRef.read(reader),
          reader.readVarLong(),
          reader.readVarLong(),
          readOptionalDelta(reader));
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.PROMISE;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      writer.writeVarLong(promisedBallot);
      writer.writeVarLong(acceptedBallot);
      writeOptionalDelta(value, writer);
    }
  }

  /** Paxos phase 2a. */
  public record Accept(ViewRef view, long ballot, ViewDelta value) implements ViewMessage {
    static Accept read(WireReader reader) {
      return new Accept(ViewRef.read(reader), reader.readVarLong(), ViewDelta.read(reader));
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.ACCEPT;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      writer.writeVarLong(ballot);
      value.write(writer);
    }
  }

  /**
   * Paxos phase 2b; a refusal if {@code promisedBallot} exceeds {@code acceptedBallot}.
   *
   * @param leases meaningful only if {@code acceptedBallot} is the receiver's
   */
  public record Accepted(
      ViewRef view, long promisedBallot, long acceptedBallot, LeaseStatement leases)
      implements ViewMessage {
    static Accepted read(WireReader reader) {
      return new Accepted(
          ViewRef.read(reader),
          reader.readVarLong(),
          reader.readVarLong(),
          LeaseStatement.read(reader));
    }

    public Accepted withLeases(LeaseStatement statement) {
      return new Accepted(view, promisedBallot, acceptedBallot, statement);
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.ACCEPTED;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      writer.writeVarLong(promisedBallot);
      writer.writeVarLong(acceptedBallot);
      leases.write(writer);
    }
  }

  /**
   * Asks for the decision that followed {@code view}, with its value. It carries no incarnation: a
   * member that is marked dead cannot refute that before it knows its accuser's view.
   */
  public record CatchUpRequest(ViewRef view) implements ControlMessage {
    static CatchUpRequest read(WireReader reader) {
      return new CatchUpRequest(ViewRef.read(reader));
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.CATCH_UP_REQUEST;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
    }
  }

  /**
   * States that {@code next} follows {@code parent}. It is valid from any sender.
   *
   * @param latestViewNumber the number of the sender's view
   * @param fenceRemainingNanos the time within which the leases of all members evicted up to {@code
   *     next} end
   * @param value omitted if it is large and the receiver may have accepted it
   */
  public record Decision(
      ViewRef parent,
      ViewRef next,
      int latestViewNumber,
      long fenceRemainingNanos,
      @Nullable ViewDelta value)
      implements ControlMessage {
    static Decision read(WireReader reader) {
      return new Decision(
          ViewRef.read(reader),
          ViewRef.read(reader),
          ViewRef.readNumber(reader),
          Timestamps.read(reader),
          readOptionalDelta(reader));
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.DECISION;
    }

    @Override
    public void write(WireWriter writer) {
      parent.write(writer);
      next.write(writer);
      writer.writeVarLong(latestViewNumber);
      Timestamps.write(fenceRemainingNanos + Timestamps.UNIT_NANOS - 1, writer);
      writeOptionalDelta(value, writer);
    }
  }

  private static @Nullable ViewDelta readOptionalDelta(WireReader reader) {
    return reader.readBoolean() ? ViewDelta.read(reader) : null;
  }

  private static void writeOptionalDelta(@Nullable ViewDelta delta, WireWriter writer) {
    writer.writeBoolean(delta != null);
    if (delta != null) {
      delta.write(writer);
    }
  }
}
