package io.kinetra.core.control;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.SlotLists;
import io.kinetra.core.model.ViewRef;
import it.unimi.dsi.fastutil.ints.IntList;

/** The messages that renew leases and find silent members. */
public final class LeaseMessages {
  private LeaseMessages() {}

  /**
   * A member vouches for its view and asks for a lease.
   *
   * @param sentNanos the voter's clock, which the grant echoes
   * @param vouchedNanos a time on the relay's clock until which the voter certainly vouched, or 0
   * @param hasRecentGrant whether the voter hears the relay, which a deaf node does not
   */
  public record Vote(
      ViewRef view, long sentNanos, long vouchedNanos, boolean hasRecentGrant, Report report)
      implements ViewMessage {
    static Vote read(WireReader reader) {
      return new Vote(
          ViewRef.read(reader),
          Timestamps.read(reader),
          Timestamps.read(reader),
          reader.readBoolean(),
          Report.read(reader));
    }

    @Override
    public MessageType getType() {
      return MessageType.VOTE;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      Timestamps.write(sentNanos, writer);
      Timestamps.write(vouchedNanos, writer);
      writer.writeBoolean(hasRecentGrant);
      report.write(writer);
    }
  }

  /**
   * A relay's answer to a vote, or its unsolicited news.
   *
   * @param echoNanos the {@code sentNanos} of the answered vote, or 0 if unsolicited
   * @param relayNanos the relay's clock when it sent the grant
   * @param evidenceNanos a time on the relay's clock until which a quorum vouched, or 0
   * @param isUnilateral whether only the relay vouched, which {@code available} permits
   */
  public record Grant(
      ViewRef view,
      long echoNanos,
      long relayNanos,
      long evidenceNanos,
      boolean isUnilateral,
      int settledViewNumber)
      implements ViewMessage {
    static Grant read(WireReader reader) {
      return new Grant(
          ViewRef.read(reader),
          Timestamps.read(reader),
          Timestamps.read(reader),
          Timestamps.read(reader),
          reader.readBoolean(),
          ViewRef.readNumber(reader));
    }

    @Override
    public MessageType getType() {
      return MessageType.GRANT;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      Timestamps.write(echoNanos, writer);
      Timestamps.write(relayNanos, writer);
      Timestamps.write(evidenceNanos, writer);
      writer.writeBoolean(isUnilateral).writeVarLong(settledViewNumber);
    }
  }

  /** Asks a member whose votes have stopped for a reply to the proposer at {@code origin}. */
  public record Poll(ViewRef view, NodeAddress origin) implements ViewMessage {
    static Poll read(WireReader reader) {
      return new Poll(ViewRef.read(reader), NodeAddress.read(reader));
    }

    @Override
    public MessageType getType() {
      return MessageType.POLL;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      origin.write(writer);
    }
  }

  /** Asks a member to poll {@code slots} on behalf of the sender. */
  public record PollRequest(ViewRef view, IntList slots) implements ViewMessage {
    static PollRequest read(WireReader reader) {
      return new PollRequest(ViewRef.read(reader), SlotLists.read(reader));
    }

    @Override
    public MessageType getType() {
      return MessageType.POLL_REQUEST;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      SlotLists.write(slots, writer);
    }
  }

  /**
   * Answers a poll, directly or through the member that forwarded it.
   *
   * @param subjectView the view of the polled member, to which {@code report} belongs
   */
  public record PollReply(
      ViewRef view,
      NodeAddress origin,
      int subjectSlot,
      int subjectGeneration,
      ViewRef subjectView,
      Report report)
      implements ViewMessage {
    static PollReply read(WireReader reader) {
      return new PollReply(
          ViewRef.read(reader),
          NodeAddress.read(reader),
          ViewRef.readSlot(reader),
          ViewRef.readNumber(reader),
          ViewRef.read(reader),
          Report.read(reader));
    }

    @Override
    public MessageType getType() {
      return MessageType.POLL_REPLY;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      origin.write(writer);
      writer.writeVarLong(subjectSlot);
      writer.writeVarLong(subjectGeneration);
      subjectView.write(writer);
      report.write(writer);
    }
  }
}
