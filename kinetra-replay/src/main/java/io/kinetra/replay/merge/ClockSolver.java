package io.kinetra.replay.merge;

import io.kinetra.core.random.SeededRandom;
import io.kinetra.replay.source.Parallel;
import io.kinetra.replay.source.Warnings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates each process's offset and drift from the datagrams between processes. The fastest
 * datagram in each direction of a pair gives two simultaneous readings, as in NTP. A spanning tree
 * of the shortest round trips gives a first solution, and weighted least squares refines it. The
 * median wall clock of each group of processes that exchanged datagrams then gives the group Unix
 * time.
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
  private record Link(int process, long localNanos, int peer, long peerNanos, long roundTripNanos) {
    @SuppressWarnings("ArgumentSelectionDefectChecker") // The ends are swapped on purpose.
    Link reverse() {
      return new Link(peer, peerNanos, process, localNanos, roundTripNanos);
    }
  }

  private record WindowKey(int peer, long windowIndex) {}

  /** The least receive time minus send time, to the peer and from it. */
  private static final class Window {
    long forwardNanos = Long.MAX_VALUE;
    long backwardNanos = Long.MAX_VALUE;
    long localNanos;
  }

  private final List<ProcessSurvey> surveys;
  private final Warnings warnings;
  private final List<List<Link>> linksByProcess = new ArrayList<>();
  private final @Nullable ProcessClock[] clocks;

  private final List<List<Integer>> groups = new ArrayList<>();

  private ClockSolver(List<ProcessSurvey> surveys, Warnings warnings) {
    this.surveys = surveys;
    this.warnings = warnings;
    clocks = new ProcessClock[surveys.size()];
    surveys.forEach(unused -> linksByProcess.add(new ArrayList<>()));
  }

  /** Returns a clock for each survey, whose common time is Unix time. */
  static List<ProcessClock> solve(List<ProcessSurvey> surveys, Warnings warnings) {
    ClockSolver solver = new ClockSolver(surveys, warnings);
    solver.collectLinks();
    surveys.stream()
        .sorted(Comparator.comparingInt(survey -> -survey.sent.getCount()))
        .forEach(solver::growTree);
    for (int sweep = 0; sweep < SWEEP_COUNT; sweep++) {
      // No clock is held fixed: in a large cluster, the others would take thousands of sweeps to
      // follow it.
      IntStream.range(0, surveys.size())
          .filter(process -> !solver.linksByProcess.get(process).isEmpty())
          .forEach(solver::refineClock);
    }
    solver.groups.forEach(solver::followWallClocks);
    return IntStream.range(0, surveys.size()).mapToObj(solver::getClock).toList();
  }

  /** Gives the group's common time the rate and the wall clock of its median machine. */
  private void followWallClocks(List<Integer> group) {
    double drift = findMedianOfMachines(group, process -> getClock(process).drift());
    group.forEach(process -> clocks[process] = getClock(process).removeDrift(drift));
    long skewNanos =
        findMedianOfMachines(
            group, process -> getClock(process).measureSkewNanos(surveys.get(process)));
    group.forEach(process -> clocks[process] = getClock(process).shift(skewNanos));
  }

  /** A machine counts once, however many processes it has run. */
  private <T extends Comparable<T>> T findMedianOfMachines(
      List<Integer> group, Function<Integer, T> measure) {
    Map<Integer, List<T>> valuesByMachine =
        group.stream()
            .collect(
                Collectors.groupingBy(
                    process -> surveys.get(process).process.getHeader().process().machineId(),
                    Collectors.mapping(measure, Collectors.toList())));
    return findMedian(valuesByMachine.values().stream().map(ClockSolver::findMedian).toList());
  }

  private static <T extends Comparable<T>> T findMedian(List<T> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }

  private void collectLinks() {
    for (List<Link> links :
        Parallel.mapLongestFirst(surveys, survey -> survey.sent.getCount(), this::findLinks)) {
      for (Link link : links) {
        linksByProcess.get(link.process()).add(link);
        linksByProcess.get(link.peer()).add(link.reverse());
      }
    }
  }

  /** Returns the links of {@code survey} to the processes with a higher index. */
  private List<Link> findLinks(ProcessSurvey survey) {
    Map<WindowKey, Window> windows = new LinkedHashMap<>();
    addSamples(windows, survey, true);
    addSamples(windows, survey, false);
    List<Link> links = new ArrayList<>();
    windows.forEach(
        (key, window) -> {
          if (window.forwardNanos != Long.MAX_VALUE && window.backwardNanos != Long.MAX_VALUE) {
            links.add(
                new Link(
                    survey.process.index(),
                    window.localNanos,
                    key.peer(),
                    window.localNanos + (window.forwardNanos - window.backwardNanos) / 2,
                    Math.abs(window.forwardNanos + window.backwardNanos)));
          }
        });
    return links;
  }

  private boolean isSampled(ProcessSurvey first, ProcessSurvey second) {
    long pairHash =
        SeededRandom.mix(first.process.index()) + SeededRandom.mix(second.process.index());
    // The plain sum would arrange the processes in a ring, around which corrections spread slowly.
    return Math.floorMod(SeededRandom.mix(pairHash), surveys.size()) < SAMPLED_PEER_COUNT
        || Math.min(first.sent.getCount(), second.sent.getCount()) < SHORT_LOG_LENGTH;
  }

  private void addSamples(Map<WindowKey, Window> windows, ProcessSurvey survey, boolean isSent) {
    DatagramLog log = isSent ? survey.sent : survey.received;
    for (int i = 0; i < log.getCount(); i++) {
      long match = log.getMatch(i);
      int peer = DatagramLog.getProcessIndex(match);
      if (match == DatagramLog.NO_MATCH
          || peer <= survey.process.index()
          || !isSampled(survey, surveys.get(peer))) {
        continue;
      }
      long localNanos = log.getLocalNanos(i);
      long peerNanos =
          (isSent ? surveys.get(peer).received : surveys.get(peer).sent)
              .getLocalNanos(DatagramLog.getIndex(match));
      Window window =
          windows.computeIfAbsent(
              new WindowKey(peer, localNanos / WINDOW_NANOS), unused -> new Window());
      if (!isSent) {
        window.backwardNanos = Math.min(window.backwardNanos, localNanos - peerNanos);
      } else if (peerNanos - localNanos < window.forwardNanos) {
        window.forwardNanos = peerNanos - localNanos;
        window.localNanos = localNanos;
      }
    }
  }

  /** Prim's algorithm from {@code root}, unless an earlier tree has reached it. */
  private void growTree(ProcessSurvey root) {
    int rootIndex = root.process.index();
    if (clocks[rootIndex] != null) {
      return;
    }
    if (!groups.isEmpty()) {
      warnings.add(
          "no round trip connects a process of "
              + root.process.getAddress()
              + " to the others, so its wall clock places it");
    }

    List<Integer> group = new ArrayList<>(List.of(rootIndex));
    groups.add(group);
    clocks[rootIndex] = new ProcessClock(root.firstNanos, 0, 0);
    PriorityQueue<Link> frontier =
        new PriorityQueue<>(Comparator.comparingLong(Link::roundTripNanos));
    frontier.addAll(linksByProcess.get(rootIndex));
    for (Link link = frontier.poll(); link != null; link = frontier.poll()) {
      if (clocks[link.peer()] == null) {
        group.add(link.peer());
        clocks[link.peer()] =
            new ProcessClock(
                link.peerNanos(),
                getClock(link.process()).toRunTime(link.localNanos()) - link.peerNanos(),
                0);
        linksByProcess.get(link.peer()).stream()
            .filter(next -> clocks[next.peer()] == null)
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
    clocks[process] =
        new ProcessClock(
            clock.anchorNanos(),
            clock.offsetNanos() + Math.round((sumY - drift * sumX) / weightSum),
            drift);
  }

  private ProcessClock getClock(int process) {
    return Objects.requireNonNull(clocks[process]);
  }
}
