package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.SLOT;
import static io.kinetra.core.wire.Encoded.Form.TIME;
import static io.kinetra.core.wire.Encoded.Form.VIEW_NUMBER;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.SlotLists;
import io.kinetra.core.model.ViewRef;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** The messages between a member and the issuer of its lease. */
public final class LeaseMessages {
  private LeaseMessages() {}

  /** A message that can travel through a relay. */
  public sealed interface Relayable extends ViewMessage
      permits Renewal, RenewalAck, Poll, LoopsStalled {}

  static Relayable readRelayable(WireReader reader) {
    ControlMessageType type = ControlMessageType.read(reader);
    if (type != ControlMessageType.RELAYED
        && type.readBody(reader) instanceof Relayable relayable) {
      return relayable;
    }
    throw new MalformedMessageException("type=" + type + " cannot be relayed");
  }

  /**
   * Asks for a lease. Unless the sender has accepted a proposal, it vouches for the receiver until
   * {@code echoNanos + heldNanos} on the receiver's clock.
   *
   * @param sentNanos the sender's clock, which the ack echoes
   * @param echoNanos the latest {@code issuerNanos} that the sender has received, or 0
   * @param heldNanos a lower bound on the time since then, at most one renewal interval
   * @param isEchoDirect whether {@code echoNanos} arrived without a relay
   */
  public record Renewal(
      ViewRef view,
      @Encoded(TIME) long sentNanos,
      @Encoded(TIME) long echoNanos,
      @Encoded(TIME) long heldNanos,
      boolean isEchoDirect,
      Report report)
      implements Relayable {}

  /**
   * Answers a renewal. All times but {@code echoNanos} are on the issuer's clock.
   *
   * @param echoNanos the {@code sentNanos} of the renewal
   * @param leaseStartNanos the time from which the receiver's lease runs, or 0 if it gets none
   * @param quorumNanos when a quorum was last in direct contact with the issuer, or 0
   * @param isYielding whether the issuer is impaired or has just paused, so that another should
   *     lead
   * @param contactCount the number of members that answer the issuer, on any path; 0 if it is too
   *     impaired to lead
   * @param fullSlots the members that report {@link ServiceEvidence#isFull}
   */
  public record RenewalAck(
      ViewRef view,
      @Encoded(TIME) long echoNanos,
      @Encoded(TIME) long issuerNanos,
      @Encoded(TIME) long leaseStartNanos,
      @Encoded(TIME) long quorumNanos,
      boolean isYielding,
      @Encoded(SLOT) int contactCount,
      @Encoded(VIEW_NUMBER) int settledViewNumber,
      @Since(WireVersions.V6) IntList fullSlots)
      implements Relayable {}

  /**
   * Follows the ack of a renewal whose data port reaches no quorum, if the data loops of no quorum
   * run. That test then says nothing about the port.
   */
  @Since(WireVersions.V7)
  public record LoopsStalled(ViewRef view) implements Relayable {}

  /**
   * Asks for a renewal at once. {@code issuerNanos} numbers the poll, and the renewal echoes it.
   */
  public record Poll(ViewRef view, @Encoded(TIME) long issuerNanos) implements Relayable {}

  /**
   * Asks a member to relay the sender's poll to {@code slots}.
   *
   * @param isLastChance whether {@code slots} have been silent for longer than a pause
   */
  public record PollRequest(
      ViewRef view, @Encoded(TIME) long issuerNanos, IntList slots, boolean isLastChance)
      implements ViewMessage {}

  /**
   * Carries {@code message} on either hop through a third member.
   *
   * @param view the view of the sender of this hop
   */
  public record Relayed(
      ViewRef view,
      @Encoded(SLOT) int originSlot,
      @Encoded(VIEW_NUMBER) int originGeneration,
      @Encoded(SLOT) int destinationSlot,
      Relayable message)
      implements ViewMessage {}

  /**
   * Gives a possible successor the leader's evidence for evictions.
   *
   * @param echoNanos the receiver's clock in the message that this one answers
   * @param witnessedRounds bit i is set if a quorum has echoed the round i rounds ago
   * @param contactAges for each of {@code slots}, the number of rounds since its last contact
   */
  public record Evidence(
      ViewRef view, long echoNanos, long witnessedRounds, IntList slots, IntList contactAges)
      implements ViewMessage {
    static Evidence read(WireReader reader) {
      Evidence evidence =
          new Evidence(
              ViewRef.read(reader),
              Timestamps.read(reader),
              reader.readLong(),
              SlotLists.read(reader),
              new IntArrayList());
      evidence.slots.forEach(slot -> evidence.contactAges.add(reader.readUnsignedByte()));
      return evidence;
    }

    @Override
    public void write(WireWriter writer) {
      Timestamps.write(echoNanos, view.write(writer));
      SlotLists.write(slots, writer.writeLong(witnessedRounds));
      contactAges.forEach(writer::writeByte);
    }
  }

  /**
   * States that every member of {@code view} has completed {@code settledViewNumber} for the
   * receiver.
   */
  public record ViewSettled(ViewRef view, @Encoded(VIEW_NUMBER) int settledViewNumber)
      implements ViewMessage {}
}
