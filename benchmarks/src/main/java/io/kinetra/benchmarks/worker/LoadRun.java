package io.kinetra.benchmarks.worker;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Sends the requests of one step and counts their outcomes. */
final class LoadRun {
  /** An open loop sends what is due this often; lateness counts as latency. */
  private static final long MIN_PERIOD_NANOS = 250_000;

  /** Lets replies be handled while a generator is behind its schedule. */
  private static final int MAX_BURST_COUNT = 2_048;

  private final Backend backend;
  private final Load load;
  private final long startNanos;
  private final byte[] payload;
  private final byte[] hostsByName;
  private final Sender[] lanes;
  private final Sender scheduledSender;
  private final CompletableFuture<Measurement> scheduledResult = new CompletableFuture<>();
  private final AtomicLongArray recoveryNanosByName;
  private volatile boolean isSending = true;

  /** The state that only one lane, or the open loop's timer, accesses. */
  private static final class Sender {
    final NameSampler sampler;
    final Measurement counts = new Measurement();
    final Histogram latencies = new Histogram(2);

    Sender(NameSampler sampler) {
      this.sampler = sampler;
    }
  }

  LoadRun(Backend backend, Step step, byte[] payload, int[] zipfSamples, byte[] hostsByName) {
    this.backend = backend;
    this.payload = payload;
    this.hostsByName = hostsByName;
    load = step.load();
    startNanos = step.startNanos();
    lanes = new Sender[backend.getLaneCount()];
    Arrays.setAll(
        lanes,
        lane -> new Sender(new NameSampler(load, zipfSamples, hostsByName, lane, lanes.length)));
    scheduledSender = new Sender(new NameSampler(load, zipfSamples, hostsByName, 0, 1));
    recoveryNanosByName =
        new AtomicLongArray(load.mode() == Load.Mode.FAILOVER ? load.nameCount() : 0);
  }

  void start() {
    if (load.isOpenLoop()) {
      backend.repeat(
          Math.max(MIN_PERIOD_NANOS, 1_000_000_000L / load.intensity()), this::sendDueRequests);
      return;
    }
    scheduledResult.complete(scheduledSender.counts);
    IntStream.range(0, lanes.length)
        .forEach(
            lane ->
                backend.execute(
                    lane,
                    () -> {
                      for (int i = 0; i < load.intensity() / lanes.length; i++) {
                        sendNextRequest(lane);
                      }
                    }));
  }

  /** Stops sending and returns the counts of what the open loop sent. */
  Measurement stop() {
    isSending = false;
    return scheduledResult.join();
  }

  /** Returns whether a sweep or a failover has ended before its time limit. */
  boolean isComplete() {
    return load.mode() == Load.Mode.SWEEP
        ? collectLanes(/* hasLatencies= */ false).getOutcomeCount() == load.nameCount()
        : countUnrecoveredNames() == 0;
  }

  void handleResponse(int lane, Response response, boolean isCorrect) {
    Sender sender = lanes[lane];
    if (!isCorrect) {
      sender.counts.wrongReplyCount++;
    } else if (response.tag() >= startNanos) {
      recordReply(sender, response);
    } else {
      return; // An earlier step has counted this request as unanswered.
    }
    sendNextRequest(lane);
  }

  void handleFailure(int lane, boolean isRefusal) {
    lanes[lane].counts.refusedCount += isRefusal ? 1 : 0;
    lanes[lane].counts.unknownCount += isRefusal ? 0 : 1;
    sendNextRequest(lane);
  }

  Measurement collectLanes(boolean hasLatencies) {
    Measurement total = new Measurement();
    for (int lane = 0; lane < lanes.length; lane++) {
      Sender sender = lanes[lane];
      CompletableFuture<Measurement> added = new CompletableFuture<>();
      backend.execute(
          lane,
          () -> {
            total.add(sender.counts);
            if (hasLatencies) {
              sender
                  .latencies
                  .recordedValues()
                  .forEach(
                      value ->
                          total.latencyCounts.merge(
                              value.getValueIteratedTo(),
                              value.getCountAtValueIteratedTo(),
                              Long::sum));
            }
            added.complete(total);
          });
      added.join();
    }
    total.unrecoveredNameCount = countUnrecoveredNames();
    total.recoveryNanos =
        IntStream.range(0, recoveryNanosByName.length())
            .mapToLong(recoveryNanosByName::get)
            .max()
            .orElse(0);
    return total;
  }

  private long countUnrecoveredNames() {
    return IntStream.range(0, recoveryNanosByName.length())
        .filter(name -> isImpaired(name) && recoveryNanosByName.get(name) == 0)
        .count();
  }

  private void recordReply(Sender sender, Response response) {
    int name = response.nameIndex();
    sender.counts.replyCount++;
    if (load.mode() == Load.Mode.SWEEP && name < hostsByName.length) {
      hostsByName[name] = (byte) response.host();
    }
    if (!isImpaired(name)) {
      sender.counts.unimpairedReplyCount++;
      if (load.isOpenLoop()) {
        sender.latencies.recordValue((System.nanoTime() - response.tag()) / 1_000);
      }
    } else if (load.mode() == Load.Mode.FAILOVER && response.host() != load.impairedHost()) {
      recoveryNanosByName.compareAndSet(name, 0, System.nanoTime());
    }
  }

  private boolean isImpaired(int name) {
    if (load.names() == Load.Names.HOT) {
      return name == Load.HOT_NAME_INDEX;
    }
    return load.impairedHost() >= 0
        && load.names() != Load.Names.IMPAIRED
        && hostsByName[name] == load.impairedHost();
  }

  private void sendNextRequest(int lane) {
    Sender sender = lanes[lane];
    if (!load.isOpenLoop() && isSending && !sender.sampler.isExhausted()) {
      sendRequest(sender, lane, startNanos + sender.counts.sentCount);
    }
  }

  private boolean sendDueRequests() {
    if (!isSending) {
      scheduledResult.complete(scheduledSender.counts);
      return false;
    }
    long nowNanos = System.nanoTime();
    double gapNanos = 1e9 / load.intensity();
    for (int i = 0; i < MAX_BURST_COUNT; i++) {
      long sentCount = scheduledSender.counts.sentCount;
      long dueNanos = startNanos + (long) (sentCount * gapNanos);
      if (dueNanos > nowNanos) {
        break;
      }
      sendRequest(scheduledSender, (int) (sentCount & (lanes.length - 1)), dueNanos);
    }
    return true;
  }

  private void sendRequest(Sender sender, int lane, long tag) {
    int name = sender.sampler.drawName();
    sender.counts.sentCount++;
    sender.counts.unimpairedSentCount += isImpaired(name) ? 0 : 1;
    backend.send(lane, new Request(name, tag, payload));
  }
}
