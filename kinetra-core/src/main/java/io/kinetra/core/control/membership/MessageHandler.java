package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;

/** Decodes and dispatches the messages of members of the view. */
final class MessageHandler {
  /** 50 notices per second, in bursts of up to 50. */
  private static final long NOTICE_INTERVAL_NANOS = 20_000_000;

  private static final long NOTICE_BURST_NANOS = 1_000_000_000;

  private final MemberTable table;
  private final MessageSender sender;

  private final Prober prober;
  private final EntryMerger merger;
  private final RoundSchedule schedule;
  private final AntiEntropy antiEntropy;
  private final PathMonitor pathMonitor;
  private final EventSink events;
  private long noticeBusyUntilNanos = Long.MIN_VALUE;

  MessageHandler(
      MemberTable table,
      MessageSender sender,
      Prober prober,
      EntryMerger merger,
      RoundSchedule schedule,
      AntiEntropy antiEntropy,
      PathMonitor pathMonitor,
      EventSink events) {
    this.table = table;
    this.sender = sender;

    this.prober = prober;
    this.merger = merger;
    this.schedule = schedule;
    this.antiEntropy = antiEntropy;
    this.pathMonitor = pathMonitor;
    this.events = events;
  }

  void handle(long nowNanos, int slot, int refutation, MessageType type, WireReader reader) {
    if (type == MessageType.NOTICE) {
      handleNotice(nowNanos, slot, refutation, reader.readBoolean(), Entry.read(reader));
      return;
    }
    if (type == MessageType.ACK) {
      handleAck(nowNanos, slot, refutation, Envelope.read(reader));
      return;
    }
    if (!admit(nowNanos, slot, refutation, false)) {
      return;
    }
    switch (type) {
      case PING -> handlePing(nowNanos, slot, Ping.read(reader));
      case PROBE_REQUEST -> handleProbeRequest(slot, Envelope.read(reader), reader);
      case INDIRECT_ACK ->
          handleIndirectAck(nowNanos, slot, Envelope.read(reader), Entry.read(reader));
      case GOSSIP, SYNC_REPLY -> {
        for (Entry entry : Entry.readAll(reader)) {
          merger.mergeReport(nowNanos, entry, slot, type == MessageType.GOSSIP);
        }
      }
      case SYNC_REQUEST -> antiEntropy.handleRequest(nowNanos, slot, reader);
      case STALL_REPORT -> pathMonitor.requestCheck();
      case PATH_PROBE, PATH_PROBE_ACK -> reject(nowNanos, slot, RejectReason.MALFORMED);
      case NOTICE, ACK ->
          throw new IllegalStateException("type=" + type + " has its own admission");
    }
  }

  /** Returns whether a datagram of the given incarnation may be used, and learns its refutation. */
  boolean admit(long nowNanos, int slot, int refutation, boolean isNotice) {
    if (refutation > Entry.MAX_REFUTATION) {
      reject(nowNanos, slot, RejectReason.MALFORMED);
      return false;
    }
    merger.mergeContact(nowNanos, slot, refutation, slot, /* isAnswer= */ false);
    if (table.isDeadIncarnation(slot, refutation)) {
      reject(nowNanos, slot, RejectReason.DEAD_INCARNATION);
      if (table.isDead(slot) && !isNotice && tryAcquireNotice(nowNanos)) {
        sender.sendNotice(slot, false);
      }
      return false;
    }
    return true;
  }

  /**
   * Two nodes that have marked each other dead reject each other's datagrams. So a notice can make
   * its receiver refute even when it is rejected, and it changes nothing else.
   */
  private void handleNotice(long nowNanos, int slot, int refutation, boolean isReply, Entry entry) {
    boolean isAdmitted = admit(nowNanos, slot, refutation, true);
    if (!table.isSelf(entry)) {
      return;
    }
    merger.merge(nowNanos, entry, slot, true);
    if (isAdmitted) {
      sender.sendAck(slot, Envelope.UNSOLICITED);
    } else if (table.isDead(slot) && !isReply) {
      sender.sendNotice(slot, true);
    }
  }

  private void handlePing(long nowNanos, int slot, Ping ping) {
    if (!table.isSelf(ping.target())) {
      reject(nowNanos, slot, RejectReason.WRONG_GENERATION);
      return;
    }

    merger.merge(nowNanos, ping.target(), slot, true);
    sender.sendAck(slot, ping.envelope());
    if (ping.round() != 0) {
      schedule.observePeerRound(ping.round());
      antiEntropy.handleDigest(nowNanos, slot, ping.digest());
    }
  }

  private void handleAck(long nowNanos, int slot, int refutation, Envelope envelope) {
    if (envelope.originSlot() < 0
        && refutation <= Entry.MAX_REFUTATION
        && prober.isAnswer(slot, envelope.nonce())) {
      merger.mergeContact(nowNanos, slot, refutation, slot, /* isAnswer= */ true);
    }
    if (!admit(nowNanos, slot, refutation, false)) {
      return;
    }
    if (envelope.originSlot() >= 0) {
      if (table.isPeer(envelope.originSlot())) {
        sender.sendIndirectAck(
            envelope, new Entry(slot, table.getView().getGeneration(slot), refutation, false));
      }

    } else {
      prober.handleAck(nowNanos, slot, envelope.nonce(), -1);
    }
  }

  /** A helper keeps no state: the origin's slot travels to the target and back. */
  private void handleProbeRequest(int originSlot, Envelope envelope, WireReader reader) {
    for (Entry target : Entry.readAll(reader)) {
      // Pinging a member that is silent for this node too would multiply the traffic of a split.
      if (table.contains(target)
          && table.isPeer(target.slot())
          && !prober.isSilent(target.slot())) {
        sender.sendPing(new Ping(envelope.withOrigin(originSlot), target));
      }
    }
  }

  private void handleIndirectAck(long nowNanos, int helperSlot, Envelope envelope, Entry target) {
    if (table.contains(target) && table.isPeer(target.slot())) {
      boolean isAnswer = prober.isAnswer(target.slot(), envelope.nonce());
      merger.mergeContact(nowNanos, target.slot(), target.refutation(), helperSlot, isAnswer);
      prober.handleAck(nowNanos, target.slot(), envelope.nonce(), helperSlot);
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
