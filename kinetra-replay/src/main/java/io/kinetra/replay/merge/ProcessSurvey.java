package io.kinetra.replay.merge;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.ViewOrigin;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.recording.ControlValues;
import io.kinetra.recording.Entry;
import io.kinetra.recording.EntryType;
import io.kinetra.recording.EventDecoder;
import io.kinetra.recording.OutputEncoder;
import io.kinetra.recording.RecordedDatagram;
import io.kinetra.recording.RecordedEventSink;
import io.kinetra.recording.RecordedView;
import io.kinetra.replay.source.EntryStream;
import io.kinetra.replay.source.RecordedProcess;
import io.kinetra.replay.source.Warnings;
import io.kinetra.trace.NodeAddresses;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one pass over a process's entries shows. All times are on the process's own clock. */
public final class ProcessSurvey {
  /** The time of what did not happen. */
  public static final long NEVER = Long.MAX_VALUE;

  /** A control loop that misses its deadline by this much counts as paused. */
  private static final long MIN_PAUSE_NANOS = 300_000_000;

  /**
   * A control loop's recording that ends earlier than this before its data loop's is incomplete.
   */
  public static final long MAX_UNFLUSHED_NANOS = 1_000_000_000;

  /** Stands for a deadline that was recorded in a missing segment. */
  private static final long MAX_POLL_INTERVAL_NANOS = 1_000_000_000;

  record RecordedLeave(NodeAddress member, int generation) {}

  record ReceivedExitNotice(NodeAddress source, long localNanos) {}

  RecordedProcess process;
  final DatagramLog sent = new DatagramLog();
  final DatagramLog received = new DatagramLog();
  final List<Interval> pauses = new ArrayList<>();
  final List<Interval> gaps = new ArrayList<>();
  final Set<NodeAddress> memberAddresses = new HashSet<>();

  final DataLoopSurvey dataLoop = new DataLoopSurvey();
  final ViewSurvey views = new ViewSurvey();
  final List<Recovery> recoveries = new ArrayList<>();

  /** When it first saw each generation of a member leave gracefully. */
  final Map<RecordedLeave, Long> leaveTimes = new HashMap<>();

  /** These are in neither datagram log, because they are no sign that their source was running. */
  final List<ReceivedExitNotice> exitNotices = new ArrayList<>();

  int node;

  /**
   * The start of the process, which the data ring may still hold after the control ring has
   * wrapped.
   */
  long launchNanos = NEVER;

  /** The first entry of the data loop, or the period's start if that is later. */
  long firstDataNanos = NEVER;

  long firstNanos = NEVER;
  long lastNanos = Long.MIN_VALUE;
  long firstLeaseNanos = NEVER;
  long drainNanos = NEVER;
  boolean hasLeft;
  boolean hasStart;

  /** Whether its data loop ended in order, and so flushed every entry. */
  boolean hasDataStop;

  long initialHintHash = OutputEncoder.hashHint(new byte[0]);
  final LongArrayList storedHintHashes = new LongArrayList();
  long actorCount;
  long requestCount;
  long countedNanos;

  /** Whether its recording goes on after the selected period. */
  boolean isCut;

  boolean isDataCut;

  /** The addresses in the datagram logs, which hold their indexes until the nodes are numbered. */
  private final Map<NodeAddress, Integer> peerIndexes = new LinkedHashMap<>();

  private long deadlineNanos = NEVER;
  private long lastControlNanos = NEVER;

  private ProcessSurvey(RecordedProcess process) {
    this.process = process;
  }

  static ProcessSurvey read(RecordedProcess process, Warnings warnings) {
    ProcessSurvey survey = new ProcessSurvey(process);
    for (Channel channel : Channel.values()) {
      try (EntryStream entries = new EntryStream(process, channel, warnings)) {
        survey.readLoop(channel, entries);
        survey.isCut |= entries.isCut();
        survey.isDataCut |= channel == Channel.DATA && entries.isCut();
      }
    }
    return survey;
  }

  void numberNodes(NodeAddresses nodes) {
    node = nodes.findIndex(process.getAddress());
    int[] peers = peerIndexes.keySet().stream().mapToInt(nodes::findIndex).toArray();
    sent.finish(peers);
    received.finish(peers);
    peerIndexes.clear();
    memberAddresses.clear();
  }

  /** Returns whether it has an entry in the selected period. */
  boolean isInPeriod() {
    return firstNanos != NEVER;
  }

  private void readLoop(Channel channel, EntryStream entries) {
    EventDecoder decoder = new EventDecoder(new Events());
    long previousNanos = NEVER;
    for (Entry entry = entries.peek(); entry != null; entries.advance(), entry = entries.peek()) {
      boolean isInPeriod = entry.getTimeNanos() >= process.fromNanos();
      long nowNanos = Math.max(entry.getTimeNanos(), process.fromNanos());
      if (isInPeriod && previousNanos != NEVER) {
        noteSilence(channel, entries.isAfterGap(), previousNanos, nowNanos);
      }
      if (channel == Channel.CONTROL && entries.isAfterGap()) {
        deadlineNanos = entry.getTimeNanos() + MAX_POLL_INTERVAL_NANOS;
        dataLoop.noteGap();
      }
      try {
        decoder.decode(entry, entries.isAfterGap());
        readEntry(channel, entry, isInPeriod);
      } catch (MalformedMessageException e) {
        entries.reportMalformedEntry(e);
      }
      if (isInPeriod && (channel == Channel.CONTROL || firstNanos == NEVER)) {
        firstNanos = Math.min(firstNanos, Math.min(previousNanos, nowNanos));
      }
      previousNanos = nowNanos;
      lastNanos = Math.max(lastNanos, nowNanos);
    }
    finishLoop(channel, entries, previousNanos);
  }

  private void readEntry(Channel channel, Entry entry, boolean isInPeriod) {
    if (isInPeriod && entry.getType() == EntryType.START) {
      launchNanos = Math.min(launchNanos, entry.getTimeNanos());
    }
    if (channel == Channel.DATA) {
      hasDataStop |= entry.getType() == EntryType.STOP;
      firstDataNanos =
          Math.min(firstDataNanos, Math.max(entry.getTimeNanos(), process.fromNanos()));
    }
    if (channel == Channel.CONTROL
        && (isInPeriod
            || entry.getType() == EntryType.DEADLINE
            || entry.getType() == EntryType.COMMAND)) {
      readControlEntry(entry);
    } else if (isInPeriod && entry.getType() == EntryType.REQUEST_COUNT) {
      WireReader counts = entry.openPayload();
      requestCount += counts.readVarLong();
      countedNanos += counts.readVarLong();
    }
  }

  private void finishLoop(Channel channel, EntryStream entries, long previousNanos) {
    boolean isSilentAtEnd =
        entries.isCut()
            && previousNanos != NEVER
            && noteSilence(
                channel, entries.isAfterGap(), previousNanos, entries.getCutEntryNanos());
    if (isSilentAtEnd) {
      firstNanos = firstNanos == NEVER ? previousNanos : firstNanos;
      lastNanos = process.toNanos();
    }
    if (channel == Channel.CONTROL) {
      lastControlNanos = isSilentAtEnd ? process.toNanos() : previousNanos;
      dataLoop.endFailure(lastControlNanos);
    } else if (previousNanos != NEVER
        && isInPeriod()
        && (lastControlNanos == NEVER || previousNanos - lastControlNanos > MAX_UNFLUSHED_NANOS)) {
      gaps.add(
          new Interval(lastControlNanos == NEVER ? firstNanos : lastControlNanos, previousNanos));
    }
  }

  /**
   * Returns whether a gap or a pause lies between two entries, and notes its part in the period.
   */
  private boolean noteSilence(Channel channel, boolean isGap, long previousNanos, long nowNanos) {
    long endNanos = Math.min(nowNanos, process.toNanos());
    if (isGap) {
      return gaps.add(new Interval(previousNanos, endNanos));
    }
    if (channel != Channel.CONTROL
        || nowNanos - Math.max(previousNanos, deadlineNanos) <= MIN_PAUSE_NANOS) {
      return false;
    }
    // The process stopped somewhere between its last entry and its deadline.
    long startNanos = (previousNanos + Math.max(previousNanos, deadlineNanos)) / 2;
    return startNanos < endNanos && pauses.add(new Interval(startNanos, endNanos));
  }

  private void addDatagram(DatagramLog log, Entry entry) {
    RecordedDatagram datagram = RecordedDatagram.read(entry);
    if (!DatagramLog.isExitNotice(datagram)) {
      log.add(
          entry.getTimeNanos(),
          peerIndexes.computeIfAbsent(datagram.peer(), unused -> peerIndexes.size()),
          datagram);
    } else if (entry.getType() == EntryType.DATAGRAM) {
      exitNotices.add(new ReceivedExitNotice(datagram.peer(), entry.getTimeNanos()));
    }
  }

  private void readControlEntry(Entry entry) {
    long nowNanos = entry.getTimeNanos();
    switch (entry.getType()) {
      case START -> {
        hasStart = true;
        initialHintHash = OutputEncoder.hashHint(entry.openPayload().readBytes());
      }
      case DATAGRAM -> addDatagram(received, entry);
      case SEND -> addDatagram(sent, entry);
      case DEADLINE -> deadlineNanos = nowNanos + entry.openPayload().readSignedVarLong();
      case COMMAND -> {
        dataLoop.readCommand(entry);
        if (ControlValues.isDrain(entry)) {
          drainNanos = Math.min(drainNanos, nowNanos);
        } else if (ControlValues.isDrainCancellation(entry)) {
          drainNanos = NEVER;
        } else if (nowNanos >= process.fromNanos() && ControlValues.isFoundingOrRecovery(entry)) {
          recoveries.add(
              new Recovery(
                  nowNanos,
                  ControlValues.isFounding(entry),
                  new ControlValues().readTokenFloor(entry)));
        }
      }
      case STORE_HINT -> storedHintHashes.add(entry.openPayload().readLong());
      case LEFT -> hasLeft = true;
      default -> {}
    }
  }

  private final class Events implements RecordedEventSink {
    @Override
    public void onMember(
        long nowNanos,
        NodeAddress member,
        int generation,
        int refutation,
        MemberStatus status,
        MemberCause cause,
        NodeAddress reporter) {
      memberAddresses.add(member);
      if (status == MemberStatus.LEFT) {
        leaveTimes.putIfAbsent(new RecordedLeave(member, generation), nowNanos);
      } else if (status == MemberStatus.DEAD && member.equals(process.getAddress())) {
        dataLoop.noteEviction(nowNanos, pauses);
      }
    }

    @Override
    public void onRecordedView(long nowNanos, RecordedView view, ViewOrigin origin) {
      views.addView(nowNanos, view);
    }

    @Override
    public void onLease(long nowNanos, int viewNumber, long expiryNanos) {
      if (expiryNanos > nowNanos) {
        dataLoop.noteLease(nowNanos);
      }
      if (expiryNanos > Math.max(nowNanos, process.fromNanos())) {
        firstLeaseNanos = Math.min(firstLeaseNanos, Math.max(nowNanos, process.fromNanos()));
      }
    }

    @Override
    public void onActor(
        long nowNanos,
        String kindName,
        ActorKey key,
        long fencingToken,
        int generation,
        ActorEvent event,
        @Nullable StopReason stopReason) {

      actorCount += event == ActorEvent.STARTED ? 1 : stopReason != null ? -1 : 0;
    }
  }
}
