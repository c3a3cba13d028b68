package io.kinetra.harness;

import io.kinetra.harness.child.ChildCommand;
import io.kinetra.harness.child.NodeReport;
import io.kinetra.harness.child.RunFiles;
import io.kinetra.harness.hosts.Coordination;
import io.kinetra.harness.hosts.Phase;
import io.kinetra.harness.hosts.SingleHost;
import io.kinetra.scenario.Scenario;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Takes the local nodes, in step with the other hosts, from their spawn to a scheduled load. */
final class Startup {
  private static final long POLL_MILLIS = 10;
  private static final long PROGRESS_INTERVAL_NANOS = 5_000_000_000L;

  /** The time for the start to reach every process, on one host and on several. */
  private static final long LOCAL_NOTICE_NANOS = 200_000_000;

  private static final long REMOTE_NOTICE_NANOS = 3_000_000_000L;

  private final Scenario scenario;
  private final SocketSettings settings;
  private final RunFiles files;
  private final Coordination coordination;
  private final List<NodeSlot> slots;
  private final RunListener listener;

  Startup(
      Scenario scenario,
      SocketSettings settings,
      RunFiles files,
      Coordination coordination,
      List<NodeSlot> slots,
      RunListener listener) {
    this.scenario = scenario;
    this.settings = settings;
    this.files = files;
    this.coordination = coordination;
    this.slots = slots;
    this.listener = listener;
  }

  /** Spawns the local processes and waits until those of all hosts are ready to start. */
  void loadProcesses() throws IOException, InterruptedException {
    listener.onProgress("starting " + slots.size() + " node processes");
    for (NodeSlot slot : slots) {
      slot.spawnStandby();
    }
    completePhase(Phase.LOADED, report -> report.hasReached(NodeReport.Stage.LOADED));
  }

  /** Founds the cluster, registers the names and returns when the start time is known. */
  void prepareCluster() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (NodeSlot slot : slots) {
      slot.start();
    }
    if (coordination.isLeader()) {
      slots.get(0).send(ChildCommand.INITIALIZE, 0);
    }
    int nodeCount = scenario.cluster().nodeCount();
    completePhase(Phase.FORMED, report -> report.isLeased() && report.memberCount() == nodeCount);
    reportDuration(nodeCount + " nodes formed a cluster", startNanos);
    startNanos = System.nanoTime();
    slots.forEach(slot -> slot.send(ChildCommand.REGISTER, 0));
    completePhase(Phase.REGISTERED, report -> report.hasReached(NodeReport.Stage.REGISTERED));
    reportDuration(scenario.workload().actorCount() + " actors registered", startNanos);
    if (coordination.isLeader()) {
      coordination.decideStart(chooseStartNanos());
    }
    waitUntil(() -> coordination.getStartNanos() != Coordination.UNDECIDED, () -> "the start time");
  }

  private long chooseStartNanos() throws IOException {
    long noticeNanos =
        coordination instanceof SingleHost ? LOCAL_NOTICE_NANOS : REMOTE_NOTICE_NANOS;
    Instant startTime = settings.startTime();
    long delayNanos =
        startTime == null ? noticeNanos : Duration.between(Instant.now(), startTime).toNanos();
    if (delayNanos < noticeNanos) {
      throw new IOException(
          "the cluster was not ready in time for --start-at "
              + startTime
              + "; the earliest start is "
              + Instant.now().plusNanos(noticeNanos));
    }
    return coordination.getRunNanos() + delayNanos;
  }

  private void completePhase(Phase phase, Predicate<NodeReport> isComplete)
      throws IOException, InterruptedException {
    String phaseName = "phase " + phase.name().toLowerCase(Locale.ROOT);
    Supplier<List<Integer>> findLateNodes =
        () ->
            slots.stream()
                .filter(slot -> !isComplete.test(slot.getReport()))
                .map(NodeSlot::getNode)
                .toList();
    waitUntil(
        () -> findLateNodes.get().isEmpty(), () -> phaseName + " on nodes " + findLateNodes.get());
    coordination.report(phase);
    waitUntil(
        () -> coordination.getCommonPhase().compareTo(phase) >= 0,
        () ->
            phaseName
                + (coordination.isLeader()
                    ? " on hosts " + coordination.findHostsBelow(phase)
                    : " on the other hosts"));
  }

  private void waitUntil(BooleanSupplier condition, Supplier<String> describeAwaited)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long nextProgressNanos = PROGRESS_INTERVAL_NANOS;
    while (!condition.getAsBoolean()) {
      requireNoFailure();
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos > settings.startupTimeout().toNanos()) {
        throw new IOException(
            "--startup-timeout "
                + settings.startupTimeout().toSeconds()
                + "s passed while waiting for "
                + describeAwaited.get());
      } else if (elapsedNanos > nextProgressNanos) {
        nextProgressNanos += PROGRESS_INTERVAL_NANOS;
        listener.onProgress("waiting for " + describeAwaited.get());
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void requireNoFailure() throws IOException {
    for (NodeSlot slot : slots) {
      NodeProcess process = slot.getCurrent();
      if (slot.hasFailedStandby() || process != null && !process.isAlive()) {
        Path logFile = files.getLogFile(slot.getNode());
        String cause =
            new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> !line.startsWith("\t"))
                .reduce("", (earlier, later) -> later);
        throw new IOException(
            "node "
                + slot.getNode()
                + " exited before the load started: "
                + cause
                + " (see "
                + logFile
                + ")");
      }
    }
    if (coordination.getCommonPhase() == Phase.FAILED) {
      throw new IOException(
          "another host failed before the load started; see its output"
              + (coordination.isLeader()
                  ? ": hosts " + coordination.findHostsBelow(Phase.ABSENT)
                  : ""));
    }
  }

  private void reportDuration(String step, long startNanos) {
    listener.onProgress(
        String.format(Locale.ROOT, "%s in %.1f s", step, (System.nanoTime() - startNanos) / 1e9));
  }
}
