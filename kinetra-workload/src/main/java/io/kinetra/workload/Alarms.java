package io.kinetra.workload;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.AlarmSpec;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * What the alarms of one process share. A name gets requests for one period only, so that most of
 * its reminders must fire without a message.
 */
final class Alarms {
  private static final String KIND_NAME = "workload-alarm";
  private static final String NAME_PREFIX = KIND_NAME + "-";
  private static final long PERIOD_NANOS = 4_000_000_000L;
  private static final int MAX_REMINDER_DELAY_MILLIS = 15_000;
  private static final int REQUESTS_PER_REMINDER = 4;

  /** One in this many alarms stops in {@code onStart} once it gets no more requests. */
  private static final int ROLE_COUNT = 3;

  private final AlarmSpec spec;
  private final AlarmChecker checker;
  private final LocalChecks checks;
  private final long durationNanos;
  private final ActorKind<Long, Long> kind;
  private long originNanos;

  Alarms(AlarmSpec spec, long durationNanos, AlarmChecker checker, LocalChecks checks) {
    this.spec = spec;
    this.durationNanos = durationNanos;
    this.checker = checker;
    this.checks = checks;
    ActorKind<Long, Long> serialKind =
        DurableKind.<Long, Long, Long>of(
                KIND_NAME,
                Codecs.LONG,
                () -> AlarmChecker.INITIAL_VERSION,
                Codecs.LONG,
                Codecs.LONG,
                () -> new Alarm(this, checker))
            .withIdleTimeout(Duration.ofNanos(spec.idleTimeoutNanos()))
            .toKind();
    kind = spec.isParallel() ? serialKind.withParallelExecution() : serialKind;
  }

  AlarmSpec getSpec() {
    return spec;
  }

  ActorKind<Long, Long> getKind() {
    return kind;
  }

  /** Sets the reading of this node's clock at scenario time 0. */
  void setOriginNanos(long originNanos) {
    this.originNanos = originNanos;
  }

  void sendRequest(ActorSystem system, SeededRandom random) {
    String name = NAME_PREFIX + drawIndex(system.getNanoTime() - originNanos, random);
    long delayMillis =
        random.nextInt(REQUESTS_PER_REMINDER) == 0 ? random.nextInt(MAX_REMINDER_DELAY_MILLIS) : -1;
    system.ask(kind.getRef(name), delayMillis, outcome -> handleOutcome(system, name, outcome));
  }

  boolean shouldStopAtStart(ActorContext<?, ?> context) {
    long index = Long.parseLong(context.getSelf().getName().substring(NAME_PREFIX.length()));
    return index % ROLE_COUNT == 0
        && index < getFirstIndex(context.getNanoTime() - originNanos - PERIOD_NANOS);
  }

  Consumer<String> createReporter(ActorSystem system, String name) {
    return problem -> checks.report(system.getNanoTime(), "S5", name, problem);
  }

  /** The last period calls the earlier names again, which shows what they have lost or skipped. */
  private long drawIndex(long timeNanos, SeededRandom random) {
    if (timeNanos < durationNanos - PERIOD_NANOS) {
      return getFirstIndex(timeNanos) + random.nextInt(spec.nameCount());
    }
    long index = random.nextLong(getFirstIndex(timeNanos) + spec.nameCount());
    return index % ROLE_COUNT == 0 ? index + 1 : index;
  }

  private long getFirstIndex(long timeNanos) {
    return timeNanos / PERIOD_NANOS * spec.nameCount();
  }

  private void handleOutcome(ActorSystem system, String name, Outcome<Long> outcome) {
    if (outcome instanceof Outcome.Ok<Long> ok) {
      checker.confirmVersion(name, ok.value(), createReporter(system, name));
      checker.noteAnswer(system.getWallTime(), overdueName -> createReporter(system, overdueName));
    } else if (!(outcome instanceof Outcome.Unknown<Long> unknown
        && unknown.cause().contains(Alarm.FAILURE_MESSAGE))) {
      checker.noteOutage(system.getWallTime());
    }
  }
}
