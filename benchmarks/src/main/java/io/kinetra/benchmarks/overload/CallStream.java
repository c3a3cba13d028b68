package io.kinetra.benchmarks.overload;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.node.KinetraNode;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Requests from several callers to uniformly random actors of one set. */
public final class CallStream {
  private static final long PERIOD_NANOS = 1_000_000;

  private final List<ActorRef<byte[], String>> actors;
  private final List<String> initialHosts;
  private final byte[] payload;
  private final int callerCount;

  /** For each actor, when it first answered from another host than the initial ones, or 0. */
  private final AtomicLongArray relocationNanos;

  private volatile double ratePerCaller;
  private volatile int windowPerCaller;
  private volatile Interval interval = new Interval();

  /** The counts of one part of the run. */
  public static final class Interval {
    private final long startNanos = System.nanoTime();
    private final LongAdder sentCount = new LongAdder();
    private final LongAdder answeredCount = new LongAdder();
    private final LongAdder unknownCount = new LongAdder();
    private final LongAdder initialHostReplyCount = new LongAdder();
    private double seconds;

    public double getSentRate() {
      return sentCount.sum() / seconds;
    }

    /** Returns the replies per second that arrived from the initial hosts during the interval. */
    public double getReplyRate() {
      return initialHostReplyCount.sum() / seconds;
    }

    /** Covers the requests sent in the interval, and is final once their deadlines have passed. */
    public double getAnsweredPercent() {
      return 100.0 * answeredCount.sum() / sentCount.sum();
    }

    /** Like {@link #getAnsweredPercent}, for requests that were neither answered nor refused. */
    public double getUnknownPercent() {
      return 100.0 * unknownCount.sum() / sentCount.sum();
    }
  }

  /** Runs on the data loop of one caller. */
  private final class Sender {
    private final ActorSystem system;
    private long lastTickNanos = System.nanoTime();
    private double dueCount;
    private int pendingCount;

    Sender(ActorSystem system) {
      this.system = system;
    }

    void sendDueRequests() {
      long nowNanos = System.nanoTime();
      dueCount += ratePerCaller * (nowNanos - lastTickNanos) / 1e9;
      lastTickNanos = nowNanos;
      // The time limit lets a caller that is behind its schedule handle replies.
      while (dueCount >= 1 && System.nanoTime() < nowNanos + PERIOD_NANOS) {
        dueCount--;
        sendRequest();
      }
      // At most one second's requests stay due, so that a lower rate takes effect at once.
      dueCount = Math.min(dueCount, ratePerCaller);
      while (pendingCount < windowPerCaller) {
        sendRequest();
      }
    }

    private void sendRequest() {
      Interval sendInterval = interval;
      int index = system.getRandom().nextInt(actors.size());
      sendInterval.sentCount.increment();
      pendingCount++;
      system.ask(
          actors.get(index), payload, outcome -> recordOutcome(sendInterval, index, outcome));
    }

    private void recordOutcome(Interval sendInterval, int index, Outcome<String> outcome) {
      pendingCount--;
      if (outcome instanceof Outcome.Ok<String> ok) {
        sendInterval.answeredCount.increment();
        if (initialHosts.contains(ok.value())) {
          interval.initialHostReplyCount.increment();
        } else {
          relocationNanos.compareAndSet(index, 0, System.nanoTime());
        }
      } else if (!(outcome instanceof Outcome.Refused)) {
        sendInterval.unknownCount.increment();
      }
    }
  }

  CallStream(
      List<KinetraNode> callers,
      List<ActorRef<byte[], String>> actors,
      List<String> initialHosts,
      int payloadLength) {
    this.actors = actors;
    this.initialHosts = initialHosts;
    payload = new byte[payloadLength];
    callerCount = callers.size();
    relocationNanos = new AtomicLongArray(actors.size());
    callers.forEach(caller -> caller.execute(this::startSender));
  }

  private void startSender(ActorSystem system) {
    Sender sender = new Sender(system);
    system.scheduleAtFixedRate(
        PERIOD_NANOS, (skippedCount, latenessNanos) -> sender.sendDueRequests());
  }

  /** Starts an open loop of {@code rate} requests per second in all. */
  public void setRate(double rate) {
    windowPerCaller = 0;
    ratePerCaller = rate / callerCount;
  }

  /** Returns the replies per second of a closed loop with {@code window} requests in flight. */
  public double measureClosedLoop(int window, int seconds) throws InterruptedException {
    ratePerCaller = 0;
    windowPerCaller = window / callerCount;
    TimeUnit.SECONDS.sleep(1);
    return measure(seconds).getReplyRate();
  }

  /** Blocks for {@code seconds}, and returns their counts. It logs the replies of each second. */
  public Interval measure(int seconds) throws InterruptedException {
    endInterval();
    long[] replyCounts = new long[seconds];
    for (int second = 0; second < seconds; second++) {
      TimeUnit.SECONDS.sleep(1);
      replyCounts[second] = interval.initialHostReplyCount.sum() - LongStream.of(replyCounts).sum();
    }
    System.err.println("Replies in each second: " + Arrays.toString(replyCounts));
    return endInterval();
  }

  /** Returns the counts since the previous call. */
  public Interval endInterval() {
    Interval ended = interval;
    interval = new Interval();
    ended.seconds = (System.nanoTime() - ended.startNanos) / 1e9;
    return ended;
  }

  /** Returns the time from {@code faultNanos} until every actor had answered from another host. */
  public double getFailoverSeconds(long faultNanos) {
    return IntStream.range(0, actors.size())
        .mapToLong(relocationNanos::get)
        .mapToDouble(nanos -> nanos == 0 ? Double.POSITIVE_INFINITY : (nanos - faultNanos) / 1e9)
        .max()
        .orElseThrow();
  }
}
