package io.kinetra.replay.merge;

import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.recording.OutputEncoder;
import io.kinetra.recording.SegmentHeader;
import io.kinetra.replay.source.Parallel;
import io.kinetra.replay.source.RecordedProcess;
import io.kinetra.replay.source.RecordingSet;
import io.kinetra.replay.source.Warnings;
import io.kinetra.scenario.DiskState;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.WallClock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives a {@link ClusterHistory} from the surveys of all processes. */
final class HistoryBuilder {
  /** A process that falls silent this long before most recordings end has crashed. */
  private static final long CRASH_SILENCE_NANOS = 2_000_000_000;

  /** A collection reads the nodes one after another, so the very last recording is no measure. */
  private static final double HORIZON_QUANTILE = 0.9;

  /** The least error that is assumed for the clocks. */
  private static final long MIN_CLOCK_ERROR_NANOS = 1_000_000;

  /** A clock's error changes by less than this between two datagrams. */
  private static final long OUTLIER_NANOS = 1_000_000_000;

  /** The last hints that a process stored may not have reached its disk. */
  private static final int RECENT_HINT_COUNT = 2;

  private final Warnings warnings;
  private final List<ProcessSurvey> surveys;
  private final SharedClocks sharedClocks;
  private final List<ProcessClock> clocks;
  private final long clockErrorNanos;
  private final long originUnixNanos;
  private final NodeOrder order;
  private final List<NodeAddress> addresses;
  private final NodeAddresses nodes;

  /** For each address, whether its last process that ended before the period left gracefully. */
  private final Map<NodeAddress, Boolean> earlierExits = new TreeMap<>();

  private final List<List<ProcessSurvey>> surveysByNode = new ArrayList<>();

  HistoryBuilder(RecordingSet recordings) {
    warnings = recordings.warnings();
    surveys = surveyPeriod(recordings, earlierExits);
    order = new NodeOrder(surveys);
    addresses = order.listAddresses();
    nodes = new NodeAddresses(addresses.toArray(new NodeAddress[0]));
    surveys.parallelStream().forEach(survey -> survey.numberNodes(nodes));
    DatagramMatcher matcher = new DatagramMatcher(surveys, addresses.size());
    matcher.matchUnique();
    sharedClocks = SharedClocks.unify(surveys, ClockSolver.solve(surveys, warnings));
    List<ProcessClock> unixClocks = sharedClocks.clocks();
    originUnixNanos =
        surveys.stream()
            .mapToLong(
                survey -> unixClocks.get(survey.process.index()).toRunTime(survey.firstNanos))
            .min()
            .orElseThrow();
    clocks = unixClocks.stream().map(clock -> clock.shift(-originUnixNanos)).toList();
    long initialErrorNanos = measureClockError();
    matcher.matchByTime(clocks, initialErrorNanos);
    clockErrorNanos = Math.max(initialErrorNanos, measureClockError());
    addresses.forEach(unused -> surveysByNode.add(new ArrayList<>()));
    surveys.stream()
        .sorted(Comparator.comparingLong(survey -> toRunTime(survey, survey.firstNanos)))
        .forEach(survey -> surveysByNode.get(survey.node).add(survey));
  }

  /** Leaves out the processes that ended before the selected period, which no header shows. */
  private static List<ProcessSurvey> surveyPeriod(
      RecordingSet recordings, Map<NodeAddress, Boolean> earlierExits) {
    List<ProcessSurvey> all =
        Parallel.mapLongestFirst(
            recordings.processes(),
            RecordedProcess::computeLength,
            process -> ProcessSurvey.read(process, recordings.warnings()));
    all.stream()
        .filter(survey -> !survey.isInPeriod() && !survey.isCut)
        .sorted(Comparator.comparingLong(survey -> survey.process.getHeader().startEpochMillis()))
        .forEach(
            survey ->
                earlierExits.put(
                    survey.process.getAddress(),
                    survey.hasLeft
                        || survey.hasDataStop
                        || survey.drainNanos != ProcessSurvey.NEVER));
    List<ProcessSurvey> surveys = all.stream().filter(ProcessSurvey::isInPeriod).toList();
    if (surveys.isEmpty()) {
      throw new BadInputException("the recordings hold nothing between --from and --to");
    }
    for (int index = 0; index < surveys.size(); index++) {
      surveys.get(index).process = surveys.get(index).process.withIndex(index);
    }
    return surveys;
  }

  ClusterHistory build() {
    long[] lastTimes =
        surveysByNode.stream()
            .filter(list -> !list.isEmpty())
            .map(list -> list.get(list.size() - 1))
            .mapToLong(survey -> toRunTime(survey, survey.lastNanos))
            .sorted()
            .toArray();
    long horizonNanos = lastTimes[(int) (lastTimes.length * HORIZON_QUANTILE)];
    PeerEvidence evidence = new PeerEvidence(surveysByNode, clocks);
    Map<Integer, UnrecordedEnd> unrecordedEnds = new TreeMap<>();
    List<List<ProcessHistory>> processesByNode = new ArrayList<>();
    for (int node = 0; node < addresses.size(); node++) {
      List<ProcessHistory> processes = new ArrayList<>();
      for (int position = 0; position < surveysByNode.get(node).size(); position++) {
        processes.add(describeProcess(node, position, evidence, horizonNanos));
        warnOfLateRings(
            surveysByNode.get(node).get(position),
            processes.get(position),
            position == 0 ? 0 : processes.get(position - 1).recordedEndNanos());
      }
      UnrecordedEnd end = findUnrecordedEnd(node, processes, evidence);
      if (end != null) {
        unrecordedEnds.put(node, end);
      }
      if (processes.isEmpty()) {
        warnings.add(
            "no recording of node "
                + node
                + " ("
                + addresses.get(node)
                + ")"
                + (end == null ? "" : " in this period; it ends earlier"));
      } else if (end != null && end.timeNanos() > 0) {
        warnOfInterval("no recording of an earlier process", node, 0, end.timeNanos());
      }
      processesByNode.add(List.copyOf(processes));
    }
    List<ProcessHistory> processes =
        processesByNode.stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingInt(process -> process.process().index()))
            .toList();
    return new ClusterHistory(
        addresses,
        nodes,
        processes,
        processesByNode,
        unrecordedEnds,
        lastTimes[lastTimes.length - 1],
        clockErrorNanos,
        sharedClocks.listClockIndexes(surveysByNode),
        measureWallClock(processes),
        warnings);
  }

  /** Takes the error from the machines' disagreement, and names each node that is far off. */
  private WallClock measureWallClock(List<ProcessHistory> processes) {
    Map<Integer, Long> skewsByMachine = new TreeMap<>();
    long readingErrorNanos = 0;
    for (ProcessHistory process : processes) {
      // The skew is that of the middle of the recording, and drift adds to it at one end.
      double driftNanos =
          process.clock().drift() * (process.recordedEndNanos() - process.startNanos()) / 2;
      SegmentHeader header = process.process().findClockHeader();
      skewsByMachine.merge(
          header.process().machineId(),
          Math.abs(process.wallSkewNanos()) + Math.round(Math.abs(driftNanos)),
          Math::max);
      readingErrorNanos = Math.max(readingErrorNanos, header.wallErrorNanos());
      if (Math.abs(process.wallSkewNanos()) > WallClock.MAX_PLAUSIBLE_SKEW_NANOS) {
        warnings.add(
            String.format(
                Locale.ROOT,
                "the wall clock of node %d differs from the median by %+.0f s, and so do the times in its log",
                process.node(),
                process.wallSkewNanos() / 1e9));
      }
    }
    return WallClock.estimate(
        originUnixNanos, skewsByMachine.values(), clockErrorNanos + readingErrorNanos);
  }

  /**
   * Returns the end of an unrecorded process that the others heard, or that ended before the
   * period.
   */
  private @Nullable UnrecordedEnd findUnrecordedEnd(
      int node, List<ProcessHistory> processes, PeerEvidence evidence) {
    long heardNanos = evidence.getLastHeardNanos(node, -1);
    long launchNanos = processes.isEmpty() ? ProcessSurvey.NEVER : processes.get(0).launchNanos();
    if (!processes.isEmpty() && launchNanos == ProcessSurvey.NEVER) {
      return null;
    }
    if (heardNanos == PeerEvidence.NOT_HEARD) {
      Boolean hasLeft = earlierExits.get(addresses.get(node));
      return hasLeft == null ? null : new UnrecordedEnd(0, hasLeft);
    }
    return processes.isEmpty()
        ? null
        : new UnrecordedEnd(
            heardNanos,
            evidence.hasLeft(addresses.get(node), heardNanos - CRASH_SILENCE_NANOS, launchNanos));
  }

  private void warnOfInterval(String subject, int node, long startNanos, long endNanos) {
    warnings.add(
        String.format(
            Locale.ROOT,
            "%s of node %d from %.1f s to %.1f s",
            subject,
            node,
            Math.max(0, startNanos) / 1e9,
            endNanos / 1e9));
  }

  /** Names the time before a process's rings begin, as after they have wrapped. */
  private void warnOfLateRings(
      ProcessSurvey survey, ProcessHistory process, long previousEndNanos) {
    long sinceNanos =
        process.launchNanos() == ProcessSurvey.NEVER ? previousEndNanos : process.launchNanos();
    if (process.startNanos() - sinceNanos > CRASH_SILENCE_NANOS) {
      warnOfInterval(
          "no recording of the control loop", survey.node, sinceNanos, process.startNanos());
    }
    if (process.isDataLate()) {
      warnOfInterval(
          "no recording of the activations",
          survey.node,
          process.startNanos(),
          findDataStartNanos(survey));
    }
  }

  private long findDataStartNanos(ProcessSurvey survey) {
    return Math.min(toRunTime(survey, survey.firstDataNanos), toRunTime(survey, survey.lastNanos));
  }

  private ProcessHistory describeProcess(
      int node, int position, PeerEvidence evidence, long horizonNanos) {
    List<ProcessSurvey> siblings = surveysByNode.get(node);
    ProcessSurvey survey = siblings.get(position);
    ProcessSurvey successor = position + 1 < siblings.size() ? siblings.get(position + 1) : null;
    long nextLaunchNanos =
        successor == null ? ProcessSurvey.NEVER : toRunTime(successor, successor.launchNanos);
    long recordedEndNanos = toRunTime(survey, survey.lastNanos);
    long heardNanos = Math.max(recordedEndNanos, evidence.getLastHeardNanos(node, position));
    long noticeNanos =
        evidence.findExitNoticeNanos(
            order.findProcessAddress(addresses.get(node)),
            recordedEndNanos - clockErrorNanos,
            heardNanos);
    // A receiver may read a datagram long after it was sent, so a notice outweighs it.
    long aliveNanos = Math.max(recordedEndNanos, Math.min(heardNanos, noticeNanos - 1));
    // Without its successor's start, the datagrams of the two cannot be told apart.
    boolean hasEnded =
        successor == null
            ? !survey.isCut && aliveNanos < horizonNanos - CRASH_SILENCE_NANOS
            : nextLaunchNanos != ProcessSurvey.NEVER;
    long unknownNanos =
        successor == null || hasEnded ? aliveNanos : toRunTime(successor, successor.firstNanos);
    List<Interval> gaps = new ArrayList<>(toRunTimes(survey, survey.gaps));
    boolean isEndRecorded = unknownNanos - recordedEndNanos <= CRASH_SILENCE_NANOS;
    if (!isEndRecorded) {
      gaps.add(new Interval(recordedEndNanos, unknownNanos));
    }
    gaps.forEach(
        gap -> warnOfInterval("gap in the recording", node, gap.startNanos(), gap.endNanos()));
    addDataLoopFailures(survey, gaps);
    boolean hasLeft =
        (isEndRecorded && (survey.hasLeft || (survey.hasDataStop && !survey.gaps.isEmpty())))
            || (hasEnded
                && evidence.hasLeft(
                    addresses.get(node), aliveNanos - CRASH_SILENCE_NANOS, nextLaunchNanos));
    return new ProcessHistory(
        survey.process,
        node,
        clocks.get(survey.process.index()),
        survey.sent,
        survey.received,
        survey.hasStart,
        toRunTime(survey, survey.firstNanos),
        toRunTime(survey, survey.launchNanos),
        toRunTime(survey, survey.firstLeaseNanos),
        recordedEndNanos,
        hasEnded || hasLeft ? aliveNanos : ProcessSurvey.NEVER,
        toRunTime(survey, survey.drainNanos),
        hasLeft,
        noticeNanos,
        findDataStartNanos(survey) - toRunTime(survey, survey.firstNanos) > CRASH_SILENCE_NANOS,
        survey.hasDataStop || survey.isDataCut,
        position == 0 && evidence.getLastHeardNanos(node, -1) == PeerEvidence.NOT_HEARD
            ? DiskState.INTACT
            : inferDisk(siblings, position),
        toRunTimes(survey, survey.pauses),
        gaps,
        toRunTimes(survey, survey.dataLoop.blockedPeriods),
        listRecoveries(survey),
        survey.views,
        survey.actorCount,
        survey.requestCount,
        survey.countedNanos,
        clocks.get(survey.process.index()).measureSkewNanos(survey) - originUnixNanos);
  }

  /** Only the evicted node attests to these, and it would do so for a wrong eviction too. */
  private void addDataLoopFailures(ProcessSurvey survey, List<Interval> gaps) {
    for (Interval stall : toRunTimes(survey, survey.dataLoop.stalls)) {
      warnOfInterval(
          "an eviction follows an unexplained stall of the data loop",
          survey.node,
          stall.startNanos(),
          stall.endNanos());
      gaps.add(stall);
    }
    for (Interval period : toRunTimes(survey, survey.dataLoop.blockedPeriods)) {
      warnOfInterval(
          "an eviction follows failed probes of the data port",
          survey.node,
          period.startNanos(),
          period.endNanos());
      gaps.add(period);
    }
  }

  private List<Recovery> listRecoveries(ProcessSurvey survey) {
    return survey.recoveries.stream()
        .map(
            recovery ->
                new Recovery(
                    toRunTime(survey, recovery.timeNanos()),
                    recovery.isFounding(),
                    recovery.tokenFloor()))
        .toList();
  }

  private static DiskState inferDisk(List<ProcessSurvey> siblings, int position) {
    ProcessSurvey survey = siblings.get(position);
    if (!survey.hasStart) {
      return DiskState.INTACT;
    }
    if (survey.initialHintHash == OutputEncoder.hashHint(new byte[0])) {
      return DiskState.EMPTY;
    }
    LongArrayList storedHashes =
        position == 0 ? new LongArrayList() : siblings.get(position - 1).storedHintHashes;
    int index = storedHashes.lastIndexOf(survey.initialHintHash);
    boolean isOld = index >= 0 && index < storedHashes.size() - RECENT_HINT_COUNT;
    return isOld ? DiskState.STALE : DiskState.INTACT;
  }

  private long measureClockError() {
    return surveys.parallelStream().mapToLong(this::measureClockError).max().orElseThrow();
  }

  /**
   * Returns twice the most by which a datagram seems to arrive before it was sent. An outlier is no
   * error of the clocks: its send is unrecorded, and a later process has sent the same bytes.
   */
  private long measureClockError(ProcessSurvey receiver) {
    LongArrayList earlyTimes = new LongArrayList();
    for (int i = 0; i < receiver.received.getCount(); i++) {
      long send = receiver.received.getMatch(i);
      if (send != DatagramLog.NO_MATCH) {
        ProcessSurvey sender = surveys.get(DatagramLog.getProcessIndex(send));
        long earlyNanos =
            toRunTime(sender, sender.sent.getLocalNanos(DatagramLog.getIndex(send)))
                - toRunTime(receiver, receiver.received.getLocalNanos(i));
        if (earlyNanos > 0) {
          earlyTimes.add(earlyNanos);
        }
      }
    }
    earlyTimes.sort(null);
    long maxEarlyNanos = 0;
    for (long earlyNanos : earlyTimes) {
      maxEarlyNanos = earlyNanos - maxEarlyNanos > OUTLIER_NANOS ? maxEarlyNanos : earlyNanos;
    }
    return Math.max(MIN_CLOCK_ERROR_NANOS, 2 * maxEarlyNanos);
  }

  private List<Interval> toRunTimes(ProcessSurvey survey, List<Interval> intervals) {
    return intervals.stream()
        .map(
            interval ->
                new Interval(
                    toRunTime(survey, interval.startNanos()),
                    toRunTime(survey, interval.endNanos())))
        .toList();
  }

  private long toRunTime(ProcessSurvey survey, long localNanos) {
    return localNanos == ProcessSurvey.NEVER
        ? localNanos
        : clocks.get(survey.process.index()).toRunTime(localNanos);
  }
}
