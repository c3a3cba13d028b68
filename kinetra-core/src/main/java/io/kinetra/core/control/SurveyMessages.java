package io.kinetra.core.control;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.view.ViewRef;
import java.util.List;

/** The messages that precede the founding or the recovery of a cluster. */
public final class SurveyMessages {
  private SurveyMessages() {}

  /** The reason for a survey. */
  public enum Purpose {
    /** The sender founds a cluster unless one is known. */
    FOUND,
    /** The sender recovers the cluster if no quorum can exist. */
    INSPECT,
    /** The receiver must end its membership, so that the sender can found {@code sealNumber}. */
    SEAL;

    private static final List<Purpose> VALUES = List.of(values());
  }

  /** Asks what a process knows; {@code nonce} ties the replies to one pass. */
  public record SurveyRequest(long nonce, Purpose purpose, int sealNumber)
      implements ControlMessage {
    static SurveyRequest read(WireReader reader) {
      return new SurveyRequest(
          reader.readLong(), reader.readChoice(Purpose.VALUES), ViewRef.readNumber(reader));
    }

    @Override
    public MessageType getType() {
      return MessageType.SURVEY_REQUEST;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeLong(nonce);
      writer.writeByte(Purpose.VALUES.indexOf(purpose));
      writer.writeVarLong(sealNumber);
    }
  }

  /**
   * What a process knows.
   *
   * @param clusterId the cluster that it has been a member of, or the one in its hint, or 0
   * @param isBound whether {@code clusterId} comes from a membership of this process
   * @param viewNumber the number of its view, or 0 if it is not a member
   * @param isContending whether it precedes the sender in founding or recovering, or is being
   *     admitted
   * @param wasSealed whether an earlier pass of this seal reached it and it has not joined since
   */
  public record SurveyReply(
      long nonce,
      long clusterId,
      boolean isBound,
      int highestViewNumber,
      int viewNumber,
      int memberCount,
      boolean isOldest,
      boolean isLeased,
      boolean isContending,
      boolean wasSealed)
      implements ControlMessage {
    static SurveyReply read(WireReader reader) {
      return new SurveyReply(
          reader.readLong(),
          reader.readLong(),
          reader.readBoolean(),
          ViewRef.readNumber(reader),
          ViewRef.readNumber(reader),
          ViewRef.readSlot(reader),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readBoolean());
    }

    @Override
    public MessageType getType() {
      return MessageType.SURVEY_REPLY;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeLong(nonce);
      writer.writeLong(clusterId);
      writer.writeBoolean(isBound);
      writer.writeVarLong(highestViewNumber);
      writer.writeVarLong(viewNumber);
      writer.writeVarLong(memberCount);
      writer.writeBoolean(isOldest);
      writer.writeBoolean(isLeased);
      writer.writeBoolean(isContending);
      writer.writeBoolean(wasSealed);
    }
  }
}
