package io.kinetra.replay.merge;

import io.kinetra.core.random.SeededRandom;
import io.kinetra.node.recording.SegmentHeader;
import io.kinetra.replay.source.Warnings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Estimates each process's offset and drift from the datagrams between processes. The fastest
 * datagram in each direction of a pair gives two simultaneous readings, as in NTP. A spanning tree
 * of the shortest round trips gives a first solution, and weighted least squares refines it. Wall
 * clocks only place groups of processes that never exchanged datagrams.
 */
final class ClockSolver {
  private static final long WINDOW_NANOS = 5_000_000_000L;
  private static final int SWEEP_COUNT = 50;
  private static final double MIN_ERROR_NANOS = 50_000;
  private static final double TYPICAL_DRIFT = 100e-6;

  /** A large cluster needs only this many peers per process; more would only cost memory. */
  private static final int SAMPLED_PEER_COUNT = 40;

  private static final int SHORT_LOG_LENGTH = 1_000;

  /** {@code process} read {@code localNanos} when {@code peer} read {@code peerNanos}. */
  private record Link(
      int process, long localNanos, int peer, long peerNanos, long roundTripNanos) {}

  private record WindowKey(int lower, int higher, long windowIndex) {}

  /** The least receive time minus send time, from the lower process and to it. */
  private static final class Window {
    long forwardNanos = Long.MAX_VALUE;
    long backwardNanos = Long.MAX_VALUE;
    long lowerLocalNanos;
  }

  private final List<ProcessSurvey> surveys;
  private final Warnings warnings;
  private final List<List<Link>> linksByProcess = new ArrayList<>();
  private final Map<Integer, ProcessClock> clocks = new HashMap<>();
  private final BitSet roots = new BitSet();

  private ClockSolver(List<ProcessSurvey> surveys, Warnings warnings) {
    this.surveys = surveys;
    this.warnings = warnings;
    surveys.forEach(unused -> linksByProcess.add(new ArrayList<>()));
  }

  /** Returns a clock for each survey, such that the earliest entry of all is at time 0. */
  static List<ProcessClock> solve(List<ProcessSurvey> surveys, Warnings warnings) {
    ClockSolver solver = new ClockSolver(surveys, warnings);
    solver.collectLinks();
    surveys.stream()
        .sorted(Comparator.comparingInt(survey -> -survey.sent.getCount()))
        .forEach(solver::growTree);
    for (int sweep = 0; sweep < SWEEP_COUNT; sweep++) {
      IntStream.range(0, surveys.size())
          .filter(process -> !solver.roots.get(process))
          .forEach(solver::refineClock);
    }
    long earliestNanos =
        surveys.stream()
            .mapToLong(
                survey -> solver.getClock(survey.process.index()).toRunTime(survey.firstNanos))
            .min()
            .orElse(0);
    return IntStream.range(0, surveys.size())
        .mapToObj(process -> solver.getClock(process).shift(-earliestNanos))
        .toList();
  }

  private void collectLinks() {
    Map<WindowKey, Window> windows = new LinkedHashMap<>();
    for (ProcessSurvey receiver : surveys) {
      for (int i = 0; i < receiver.received.getCount(); i++) {
        long send = receiver.received.getMatch(i);
        ProcessSurvey sender =
            send == DatagramLog.NO_MATCH
                ? receiver
                : surveys.get(DatagramLog.getProcessIndex(send));
        if (sender != receiver && isSampled(sender, receiver)) {
          addSample(
              windows,
              sender.process.index(),
              sender.sent.getLocalNanos(DatagramLog.getIndex(send)),
              receiver.process.index(),
              receiver.received.getLocalNanos(i));
        }
      }
    }
    windows.forEach(
        (key, window) -> {
          if (window.forwardNanos != Long.MAX_VALUE && window.backwardNanos != Long.MAX_VALUE) {
            long higherNanos =
                window.lowerLocalNanos + (window.forwardNanos - window.backwardNanos) / 2;
            long roundTripNanos = Math.abs(window.forwardNanos + window.backwardNanos);
            linksByProcess
                .get(key.lower())
                .add(
                    new Link(
                        key.lower(),
                        window.lowerLocalNanos,
                        key.higher(),
                        higherNanos,
                        roundTripNanos));
            linksByProcess
                .get(key.higher())
                .add(
                    new Link(
                        key.higher(),
                        higherNanos,
                        key.lower(),
                        window.lowerLocalNanos,
                        roundTripNanos));
          }
        });
  }

  private boolean isSampled(ProcessSurvey first, ProcessSurvey second) {
    long pairHash =
        SeededRandom.mix(first.process.index()) + SeededRandom.mix(second.process.index());
    return Math.floorMod(pairHash, surveys.size()) < SAMPLED_PEER_COUNT
        || Math.min(first.sent.getCount(), second.sent.getCount()) < SHORT_LOG_LENGTH;
  }

  private static void addSample(
      Map<WindowKey, Window> windows,
      int sender,
      long sentNanos,
      int receiver,
      long receivedNanos) {
    long lowerNanos = sender < receiver ? sentNanos : receivedNanos;
    Window window =
        windows.computeIfAbsent(
            new WindowKey(
                Math.min(sender, receiver), Math.max(sender, receiver), lowerNanos / WINDOW_NANOS),
            unused -> new Window());
    if (sender > receiver) {
      window.backwardNanos = Math.min(window.backwardNanos, receivedNanos - sentNanos);
    } else if (receivedNanos - sentNanos < window.forwardNanos) {
      window.forwardNanos = receivedNanos - sentNanos;
      window.lowerLocalNanos = lowerNanos;
    }
  }

  /** Prim's algorithm from {@code root}, unless an earlier tree has reached it. */
  private void growTree(ProcessSurvey root) {
    int rootIndex = root.process.index();
    if (clocks.containsKey(rootIndex)) {
      return;
    }
    if (!roots.isEmpty()) {
      warnings.add(
          "no round trip connects a process of "
              + root.process.getAddress()
              + " to the others, so its wall clock places it");
    }
    SegmentHeader header = root.process.getHeader();
    roots.set(rootIndex);
    clocks.put(
        rootIndex,
        new ProcessClock(
            header.startNanos(), header.startEpochMillis() * 1_000_000 - header.startNanos(), 0));
    PriorityQueue<Link> frontier =
        new PriorityQueue<>(Comparator.comparingLong(Link::roundTripNanos));
    frontier.addAll(linksByProcess.get(rootIndex));
    for (Link link = frontier.poll(); link != null; link = frontier.poll()) {
      if (!clocks.containsKey(link.peer())) {
        clocks.put(
            link.peer(),
            new ProcessClock(
                link.peerNanos(),
                getClock(link.process()).toRunTime(link.localNanos()) - link.peerNanos(),
                0));
        linksByProcess.get(link.peer()).stream()
            .filter(next -> !clocks.containsKey(next.peer()))
            .forEach(frontier::add);
      }
    }
  }

  /** Fits the process's clock to its peers' present clocks, with a prior of no drift. */
  private void refineClock(int process) {
    ProcessClock clock = getClock(process);
    double weightSum = 0;
    double sumX = 0;
    double sumY = 0;
    double sumXx = 0;
    double sumXy = 0;
    for (Link link : linksByProcess.get(process)) {
      double errorNanos = link.roundTripNanos() / 2.0 + MIN_ERROR_NANOS;
      double weight = 1 / (errorNanos * errorNanos);
      double x = (double) (link.localNanos() - clock.anchorNanos());
      double y =
          (double)
              (getClock(link.peer()).toRunTime(link.peerNanos())
                  - link.localNanos()
                  - clock.offsetNanos());
      weightSum += weight;
      sumX += weight * x;
      sumY += weight * y;
      sumXx += weight * x * x;
      sumXy += weight * x * y;
    }
    double drift =
        (sumXy - sumX * sumY / weightSum)
            / (sumXx - sumX * sumX / weightSum + 1 / (TYPICAL_DRIFT * TYPICAL_DRIFT));
    clocks.put(
        process,
        new ProcessClock(
            clock.anchorNanos(),
            clock.offsetNanos() + Math.round((sumY - drift * sumX) / weightSum),
            drift));
  }

  private ProcessClock getClock(int process) {
    return Objects.requireNonNull(clocks.get(process));
  }
}
