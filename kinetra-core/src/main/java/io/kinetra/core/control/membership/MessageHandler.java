package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.control.membership.LocalHealth.Symptom;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.MemberEntry;
import io.kinetra.core.wire.MembershipMessages.Ack;
import io.kinetra.core.wire.MembershipMessages.DeathNotice;
import io.kinetra.core.wire.MembershipMessages.Gossip;
import io.kinetra.core.wire.MembershipMessages.IndirectAck;
import io.kinetra.core.wire.MembershipMessages.Ping;
import io.kinetra.core.wire.MembershipMessages.ProbeRequest;
import io.kinetra.core.wire.MembershipMessages.StallReport;
import io.kinetra.core.wire.MembershipMessages.SyncReply;
import io.kinetra.core.wire.MembershipMessages.SyncRequest;

/** Handles the failure detector's messages. */
public final class MessageHandler {
  /** 50 notices per second, in bursts of up to 50. */
  private static final long NOTICE_INTERVAL_NANOS = 20_000_000;

  private static final long NOTICE_BURST_NANOS = 1_000_000_000;

  private final MemberTable table;
  private final MessageSender sender;

  private final Prober prober;
  private final EntryMerger merger;
  private final RoundSchedule schedule;
  private final AntiEntropy antiEntropy;
  private final LocalHealth health;
  private final EventSink events;
  private long noticeBusyUntilNanos = Long.MIN_VALUE;

  MessageHandler(
      MemberTable table,
      MessageSender sender,
      Prober prober,
      EntryMerger merger,
      RoundSchedule schedule,
      AntiEntropy antiEntropy,
      LocalHealth health,
      EventSink events) {
    this.table = table;
    this.sender = sender;

    this.prober = prober;
    this.merger = merger;
    this.schedule = schedule;
    this.antiEntropy = antiEntropy;
    this.health = health;
    this.events = events;
  }

  /** The caller has matched the cluster id, source address and generation to {@code slot}. */
  public void handleMessage(long nowNanos, int slot, int refutation, ControlMessage message) {
    if (!table.hasSelf() || !table.isPeer(slot)) {
      return;
    }
    if (message instanceof DeathNotice notice) {
      handleNotice(nowNanos, slot, refutation, notice.isReply(), notice.target());
    } else if (message instanceof Ack ack) {
      handleAck(nowNanos, slot, refutation, ack);
    } else if (admit(nowNanos, slot, refutation, false)) {
      handleAdmitted(nowNanos, slot, message);
    }
  }

  /**
   * Records another control datagram from the peer in {@code slot}. It ends no probe, since a
   * member that can send may still receive nothing.
   *
   * @return false if the incarnation is dead; the rejection is reported and the sender is told
   */
  public boolean noteContact(long nowNanos, int slot, int refutation) {
    return admit(nowNanos, slot, refutation, /* isNotice= */ false);
  }

  /**
   * Answers a ping of {@code admittedGeneration}, whose view this node has yet to install, so that
   * the download does not count as silence.
   *
   * @param admittedGeneration 0 if this node knows of no admission
   */
  public void answerPingAsJoiner(
      long clusterId, NodeAddress source, int admittedGeneration, Ping ping) {
    if (admittedGeneration != 0 && ping.target().generation() == admittedGeneration) {
      sender.sendAs(
          clusterId, admittedGeneration, source, new Ack(ping.nonce(), ping.originSlot()));
    }
  }

  /** Handles a ping or ack of which one end is not a member; returns false to reject it. */
  public boolean handleNonMemberMessage(
      long nowNanos, NodeAddress source, int generation, int refutation, ControlMessage message) {
    View view = table.getView();
    // The slot is not compared: it can differ in a view of another history.
    if (table.hasSelf()
        && message instanceof Ping ping
        && ping.target().generation() == view.getGeneration(table.getSelfSlot())) {
      sender.send(source, WireVersions.OLDEST, new Ack(ping.nonce(), -1));
      return true;
    }
    int slot = view.findSlot(source);
    if (!table.hasSelf()
        && message instanceof Ack ack
        && table.contains(new MemberEntry(slot, generation, refutation, false))
        && refutation <= MemberEntry.MAX_REFUTATION
        && !table.isDeadIncarnation(slot, refutation)) {
      merger.mergeContact(nowNanos, slot, refutation, slot, prober.isAnswer(slot, ack.nonce()));
      prober.handleAck(nowNanos, slot, ack.nonce(), -1);
      return true;
    }
    return false;
  }

  private void handleAdmitted(long nowNanos, int slot, ControlMessage message) {
    if (message instanceof Ping ping) {
      handlePing(nowNanos, slot, ping);
    } else if (message instanceof ProbeRequest request) {
      handleProbeRequest(slot, request);
    } else if (message instanceof IndirectAck ack) {
      handleIndirectAck(nowNanos, slot, ack.nonce(), ack.target());
    } else if (message instanceof Gossip gossip) {
      gossip
          .entries()
          .forEach(entry -> merger.mergeReport(nowNanos, entry, slot, /* isNews= */ true));
    } else if (message instanceof SyncReply reply) {
      reply
          .entries()
          .forEach(entry -> merger.mergeReport(nowNanos, entry, slot, /* isNews= */ false));
    } else if (message instanceof SyncRequest request) {
      antiEntropy.handleRequest(nowNanos, slot, request);
    } else if (message instanceof StallReport) {
      health.recordSymptom(Symptom.LOSS);
    } else {
      reject(nowNanos, slot, RejectReason.MALFORMED);
    }
  }

  /** Returns whether a datagram of the given incarnation may be used, and learns its refutation. */
  private boolean admit(long nowNanos, int slot, int refutation, boolean isNotice) {
    health.recordReceive(nowNanos);
    if (refutation > MemberEntry.MAX_REFUTATION) {
      reject(nowNanos, slot, RejectReason.MALFORMED);
      return false;
    }
    merger.mergeContact(nowNanos, slot, refutation, slot, /* isAnswer= */ false);
    if (table.isDeadIncarnation(slot, refutation)) {
      reject(nowNanos, slot, RejectReason.DEAD_INCARNATION);
      if (table.isDead(slot) && !isNotice && tryAcquireNotice(nowNanos)) {
        sender.send(slot, new DeathNotice(/* isReply= */ false, table.getEntry(slot, true)));
      }
      return false;
    }
    return true;
  }

  /**
   * Two nodes that have marked each other dead reject each other's datagrams. So a notice can make
   * its receiver refute even when it is rejected, and it changes nothing else.
   */
  private void handleNotice(
      long nowNanos, int slot, int refutation, boolean isReply, MemberEntry entry) {
    boolean isAdmitted = admit(nowNanos, slot, refutation, true);
    if (!table.isSelf(entry)) {
      return;
    }
    merger.merge(nowNanos, entry, slot, true);
    if (isAdmitted) {
      sender.send(slot, new Ack(Prober.NO_NONCE, -1));
    } else if (table.isDead(slot) && !isReply) {
      sender.send(slot, new DeathNotice(/* isReply= */ true, table.getEntry(slot, true)));
    }
  }

  private void handlePing(long nowNanos, int slot, Ping ping) {
    if (!table.isSelf(ping.target())) {
      reject(nowNanos, slot, RejectReason.WRONG_GENERATION);
      return;
    }

    merger.merge(nowNanos, ping.target(), slot, true);
    sender.send(slot, new Ack(ping.nonce(), ping.originSlot()));
    if (ping.round() != 0) {
      schedule.observePeerRound(ping.round());
      antiEntropy.handleDigest(nowNanos, slot, ping.digest());
    }
  }

  private void handleAck(long nowNanos, int slot, int refutation, Ack ack) {
    if (ack.originSlot() < 0
        && refutation <= MemberEntry.MAX_REFUTATION
        && prober.isAnswer(slot, ack.nonce())) {
      merger.mergeContact(nowNanos, slot, refutation, slot, /* isAnswer= */ true);
    }
    if (!admit(nowNanos, slot, refutation, false)) {
      return;
    }
    if (ack.originSlot() >= 0) {
      if (table.isPeer(ack.originSlot())) {
        MemberEntry target =
            new MemberEntry(slot, table.getView().getGeneration(slot), refutation, false);
        sender.send(ack.originSlot(), new IndirectAck(ack.nonce(), target));
      }

    } else {
      prober.handleAck(nowNanos, slot, ack.nonce(), -1);
    }
  }

  /** A helper keeps no state: the origin's slot travels to the target and back. */
  private void handleProbeRequest(int originSlot, ProbeRequest request) {
    for (MemberEntry target : request.entries()) {
      // Pinging a member that is silent for this node too would multiply the traffic of a split.
      if (table.contains(target)
          && table.isPeer(target.slot())
          && !prober.isSilent(target.slot())) {
        sender.send(target.slot(), new Ping(request.nonce(), originSlot, target));
      }
    }
  }

  private void handleIndirectAck(long nowNanos, int helperSlot, long nonce, MemberEntry target) {
    if (table.contains(target) && table.isPeer(target.slot())) {
      boolean isAnswer = prober.isAnswer(target.slot(), nonce);
      merger.mergeContact(nowNanos, target.slot(), target.refutation(), helperSlot, isAnswer);
      prober.handleAck(nowNanos, target.slot(), nonce, helperSlot);
    }
  }

  /** One notice makes a member refute for all nodes, so the others can be dropped. */
  private boolean tryAcquireNotice(long nowNanos) {
    long startNanos = Math.max(noticeBusyUntilNanos, nowNanos - NOTICE_BURST_NANOS);
    if (startNanos > nowNanos) {
      return false;
    }
    noticeBusyUntilNanos = startNanos + NOTICE_INTERVAL_NANOS;
    return true;
  }

  private void reject(long nowNanos, int slot, RejectReason reason) {
    events.onDatagramRejected(nowNanos, table.getView().getAddress(slot), reason);
  }
}
