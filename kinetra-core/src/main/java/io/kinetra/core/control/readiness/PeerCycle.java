package io.kinetra.core.control.readiness;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.membership.SlotCycle;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.ControlMessage;
import it.unimi.dsi.fastutil.objects.ObjectSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nodes whose paths this node tests: the other voters of its view, dead ones included, or for a
 * joiner a sample of the view that it asks to join.
 */
final class PeerCycle {
  private static final int MAX_SAMPLE_SIZE = 32;

  private final ControlContext context;

  /** Periodic users of one cycle could each draw the same part of the peers again and again. */
  private final SlotCycle trialOrder;

  private final SlotCycle censusOrder;
  private final SlotCycle sampleOrder;

  /** Under {@code available}, former members may still serve, and so count in a census. */
  private final boolean countsFormerMembers;

  /** The slots that have answered since their last trial. Only these former members get one. */
  private final BitSet answeredSlots = new BitSet();

  private View view = View.EMPTY;

  /** Whether this node counts beside the peers that it reaches, as every joiner does. */
  private boolean isVoter = true;

  private List<NodeAddress> sample = List.of();

  PeerCycle(ControlContext context) {
    this.context = context;
    countsFormerMembers = !context.config().policy().hasOneHistory();
    trialOrder = new SlotCycle(context.random());
    censusOrder = new SlotCycle(trialOrder);
    sampleOrder = new SlotCycle(trialOrder);
  }

  /** Sets the view that contains this node, or {@link View#EMPTY}, and discards the sample. */
  void setView(View newView) {
    view = newView;
    isVoter = !isMember() || view.isVoter(view.findSlot(context.selfAddress()));
    sample = List.of();
  }

  void setSample(List<NodeAddress> members) {
    sample = members.stream().filter(member -> !member.equals(context.selfAddress())).toList();
  }

  void recordAnswer(NodeAddress peer) {
    if (countsFormerMembers && view.findLastSlot(peer) >= 0) {
      answeredSlots.set(view.findLastSlot(peer));
    }
  }

  boolean isMember() {
    return view.getMemberCount() > 0;
  }

  /** Returns whether this node is a member, and {@code next} has the same selection of voters. */
  boolean hasSameRule(View next) {
    return isMember() && view.getVoters().isRestricted() == next.getVoters().isRestricted();
  }

  /** Returns whether {@code address} is a member of a view whose members report size filters. */
  boolean acceptsSizeFilterNotices(NodeAddress address) {
    return isMember() && view.getWireVersion() >= WireVersions.V7 && view.findSlot(address) >= 0;
  }

  int countPeers() {
    return isMember() ? view.getVoters().getCount() - (isVoter ? 1 : 0) : sample.size();
  }

  int countCensusPeers() {
    return isMember() && countsFormerMembers
        ? (int) IntStream.range(0, view.getSlotCount()).filter(this::isTested).count()
        : countPeers();
  }

  boolean formsQuorumWith(ObjectSet<NodeAddress> reachedPeers) {
    if (2 * (reachedPeers.size() + 1) <= countPeers()) {
      return false;
    }
    int formerCount =
        (int) reachedPeers.stream().filter(peer -> isMember() && view.findSlot(peer) < 0).count();
    NodeAddress oldest =
        isMember() ? view.getAddress(view.getVoters().getOldestSlot()) : NodeAddress.NONE;
    boolean includesOldest = oldest.equals(context.selfAddress()) || reachedPeers.contains(oldest);
    int ownCount = isVoter ? 1 : 0;
    return Quorums.isQuorum(
        reachedPeers.size() + ownCount, includesOldest, countPeers() + ownCount + formerCount);
  }

  /** Returns the next peer; {@link #countPeers} must be positive. */
  NodeAddress takePeer() {
    return takePeer(trialOrder, /* includesFormerMembers= */ false);
  }

  NodeAddress takeCensusPeer() {
    return takePeer(censusOrder, countsFormerMembers);
  }

  private NodeAddress takePeer(SlotCycle order, boolean includesFormerMembers) {
    for (int drawCount = 0; isMember(); drawCount++) {
      int slot = order.takeSlot(view.getSlotCount());
      NodeAddress address =
          includesFormerMembers || answeredSlots.get(slot)
              ? view.getLastAddress(slot)
              : view.getAddress(slot);
      answeredSlots.set(slot, includesFormerMembers && answeredSlots.get(slot));
      // A side need not reach a majority of its view, so its trials skip dead members if they can.
      boolean isSkipped =
          countsFormerMembers
              && !includesFormerMembers
              && drawCount < view.getSlotCount()
              && context.membership().getTable().getDeadSlots().contains(slot);
      if (!isSkipped && !address.isNone() && isTested(slot)) {
        return address;
      }
    }
    return sample.get(order.takeSlot(sample.size()));
  }

  /** Returns whether the last member in {@code slot} is another one, and has or had a vote. */
  private boolean isTested(int slot) {
    return view.getVoters().accepts(view.getProfile(slot))
        && !view.getLastAddress(slot).equals(context.selfAddress());
  }

  /** Returns some voters, this member first if it is one; nothing if this node is not a member. */
  List<NodeAddress> drawSample() {
    List<NodeAddress> members = new ArrayList<>();
    while (members.size() < Math.min(MAX_SAMPLE_SIZE, view.getVoters().getCount())) {
      members.add(
          members.isEmpty() && isVoter
              ? context.selfAddress()
              : takePeer(sampleOrder, /* includesFormerMembers= */ false));
    }
    return members;
  }

  void send(NodeAddress peer, ControlMessage message) {
    context.send(peer, message);
  }
}
