package io.kinetra.benchmarks.worker;

import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs and times one worker's loads, and checks every reply. */
final class LoadGenerator {
  static final int PAYLOAD_LENGTH = 100;
  private static final int MAX_LANE_COUNT = 2;
  private static final long POLL_INTERVAL_NANOS = 20_000_000;

  /** Longer than a request's timeout. */
  private static final long DRAIN_TIMEOUT_NANOS = 2_500_000_000L;

  private final byte[] payload = new byte[PAYLOAD_LENGTH];
  private final byte[] hostsByName = new byte[Load.TRACKED_NAME_COUNT];
  private final ReplyChecker[] checkers;
  private final boolean checksOrder;
  private int[] zipfSamples = new int[0];
  private volatile @Nullable LoadRun currentRun;

  /** Hazelcast completes the calls to one key in any order. */
  LoadGenerator(boolean checksOrder) {
    this.checksOrder = checksOrder;
    new SplittableRandom().nextBytes(payload);
    checkers =
        Stream.generate(() -> new ReplyChecker(payload))
            .limit(MAX_LANE_COUNT)
            .toArray(ReplyChecker[]::new);
  }

  void handleResponse(int lane, Response response) {
    ReplyChecker checker = checkers[lane];
    Objects.requireNonNull(currentRun)
        .handleResponse(
            lane,
            response,
            checksOrder ? checker.isCorrect(response) : checker.hasDigest(response));
  }

  void handleFailure(int lane, boolean isRefusal) {
    Objects.requireNonNull(currentRun).handleFailure(lane, isRefusal);
  }

  Measurement run(Backend backend, Step step) {
    Load load = step.load();
    if (load.names() == Load.Names.ZIPF && zipfSamples.length == 0) {
      zipfSamples = NameSampler.createZipfSamples(load.nameCount());
    }
    LoadRun run = new LoadRun(backend, step, payload, zipfSamples, hostsByName);
    currentRun = run;
    ProcessMeter meter = ProcessMeter.startAt(step.startNanos());
    long startTickCount = backend.getConfirmedTickCount();
    run.start();
    long endNanos = System.nanoTime() + load.durationNanos();
    if (load.mode() == Load.Mode.SWEEP || load.mode() == Load.Mode.FAILOVER) {
      while (System.nanoTime() < endNanos && !run.isComplete()) {
        ProcessMeter.sleepUntil(System.nanoTime() + POLL_INTERVAL_NANOS);
      }
    } else {
      ProcessMeter.sleepUntil(endNanos);
    }
    long timelyReplyCount = run.collectLanes(/* hasLatencies= */ false).replyCount;
    Measurement result = meter.stop();
    result.timelyReplyCount = timelyReplyCount + backend.getConfirmedTickCount() - startTickCount;
    result.add(run.stop());
    awaitOutcomes(run, result.sentCount);
    result.add(run.collectLanes(/* hasLatencies= */ true));
    return result;
  }

  private static void awaitOutcomes(LoadRun run, long scheduledCount) {
    long previousCount = -1;
    long deadlineNanos = 0;
    while (true) {
      Measurement counts = run.collectLanes(/* hasLatencies= */ false);
      if (counts.getOutcomeCount() != previousCount) {
        previousCount = counts.getOutcomeCount();
        deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT_NANOS;
      }
      if (previousCount >= scheduledCount + counts.sentCount || System.nanoTime() > deadlineNanos) {
        return;
      }
      ProcessMeter.sleepUntil(System.nanoTime() + POLL_INTERVAL_NANOS);
    }
  }
}
