package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.MemberEntry;
import io.kinetra.core.wire.MembershipMessages.Gossip;
import it.unimi.dsi.fastutil.objects.ObjectSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One detector with its recorded events. The member in slot i has address i + 1. */
final class TestNode implements EventSink {
  static final long CLUSTER_ID = 7;

  /** One change in a node's table. */
  record Change(long timeNanos, int slot, int generation, int refutation, MemberStatus status) {}

  final int slot;
  final Membership membership;

  /** Every change except the members that views add. */
  final List<Change> changes = new ArrayList<>();

  final List<RejectReason> rejections = new ArrayList<>();
  private View view = View.EMPTY;

  TestNode(int slot, long seed, Config config, Transport transport) {
    this.slot = slot;
    NodeIdentity identity =
        new NodeIdentity(NodeAddress.ofIpv4(0, slot + 1), 0, List.of(), false, seed);
    membership = new Membership(identity, config, transport, this);
  }

  /** Returns a view in which slot i has {@code generations[i]}, where 0 is a vacancy. */
  static View createView(int... generations) {
    List<Member> members =
        IntStream.range(0, generations.length)
            .filter(slot -> generations[slot] != 0)
            .mapToObj(
                slot ->
                    new Member(slot, NodeAddress.ofIpv4(0, slot + 1), generations[slot], 0, false))
            .toList();
    return new View(IntStream.of(generations).max().orElse(0), 0, generations.length, members);
  }

  static View createUniformView(int memberCount) {
    return createView(IntStream.range(0, memberCount).map(slot -> 1).toArray());
  }

  void applyView(long nowNanos, View next) {
    view = next;
    membership.applyView(
        nowNanos, CLUSTER_ID, next, next.findSlot(NodeAddress.ofIpv4(0, slot + 1)), ObjectSet.of());
  }

  /** Delivers a datagram as the control loop does. */
  void receive(long nowNanos, int senderSlot, byte[] datagram) {
    membership.getHealth().countDatagram(datagram.length);
    WireReader reader = new WireReader().wrap(datagram);
    DatagramHeader header = new DatagramHeader();
    if (!header.tryRead(reader)) {
      throw new AssertionError("wire version=" + datagram[0] + " from slot=" + senderSlot);
    }
    ControlMessage message = ControlMessage.read(reader);
    if (header.getGeneration() == 0 || !view.isOccupied(slot)) {
      membership
          .getHandler()
          .handleNonMemberMessage(
              nowNanos,
              NodeAddress.ofIpv4(0, senderSlot + 1),
              header.getGeneration(),
              header.getRefutation(),
              message);
    } else if (header.getGeneration() == view.getGeneration(senderSlot)) {
      membership.getHandler().handleMessage(nowNanos, senderSlot, header.getRefutation(), message);
    }
  }

  /** Delivers {@code entries} as gossip from refutation 0 of {@code senderSlot}. */
  void receiveGossip(long nowNanos, int senderSlot, List<MemberEntry> entries) {
    membership.getHandler().handleMessage(nowNanos, senderSlot, 0, new Gossip(entries));
  }

  @Override
  public void onMember(
      long nowNanos,
      NodeAddress member,
      int generation,
      int refutation,
      MemberStatus status,
      MemberCause cause,
      NodeAddress reporter) {
    if (cause != MemberCause.VIEW || status != MemberStatus.ALIVE) {
      changes.add(new Change(nowNanos, member.port() - 1, generation, refutation, status));
    }
  }

  @Override
  public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
    rejections.add(reason);
  }
}
