package io.kinetra.independent;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Owner;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Logs each one-way message, and forwards those of clients to a partner. The prefix of its name
 * selects what else it does: {@code moving-}, {@code stopping-}, {@code timer-}, {@code watching-}
 * or {@code pinning-}.
 */
final class Courier implements Actor<Courier.Letter, Long> {
  /** A client's message has a positive {@code id}, and the forwarded one has its negative. */
  public record Letter(long id) {}

  private static final int ANCHOR_COUNT = 9;
  private static final int MEAN_MESSAGES_PER_STOP = 4;
  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(400);
  private static final Duration TIMER_DELAY = Duration.ofSeconds(3);

  /** No activation has this token. */
  private static final long STALE_TOKEN = 1;

  /** A courier that persists the number of its messages before it forwards one. */
  private record Durable(Courier courier) implements DurableActor<Long, Letter, Long> {
    @Override
    public void onStart(DurableContext<Long, Letter, Long> context, StartReason reason) {
      courier.onStart(context, reason);
    }

    @Override
    public void onMessage(
        DurableContext<Long, Letter, Long> context, Letter letter, Reply<Long> reply) {
      context.persist(context.getState() + 1);
      courier.onMessage(context, letter, reply);
    }

    @Override
    public void onStop(DurableContext<Long, Letter, Long> context, StopReason reason) {
      courier.onStop(context, reason, null);
    }
  }

  private final ActorLog log;
  private boolean hasTimer;
  private @Nullable Cancellable watch;
  private long watchEndNanos;

  private Courier(ActorLog log) {
    this.log = log;
  }

  /** Returns a plain kind, a durable and parallel one, and one that no message activates. */
  static List<ActorKind<Letter, Long>> createKinds(ActorLog log) {
    Codec<Letter> letters = Codecs.forType(Letter.class);
    return List.of(
        ActorKind.of("courier", letters, Codecs.LONG, () -> new Courier(log))
            .withActivationOnDemand(),
        DurableKind.of(
                "durable-courier",
                Codecs.LONG,
                () -> 0L,
                letters,
                Codecs.LONG,
                () -> new Durable(new Courier(log)))
            .withIdleTimeout(IDLE_TIMEOUT)
            .toKind()
            .withParallelExecution(),
        ActorKind.of("absent-courier", letters, Codecs.LONG, () -> new Courier(log)));
  }

  @Override
  public void onStart(ActorContext<Letter, Long> context, StartReason reason) {
    log.append(context, "start", 0, reason);
    Anchors.changeIfMoving(context, ANCHOR_COUNT);
  }

  @Override
  public void onMessage(ActorContext<Letter, Long> context, Letter letter, Reply<Long> reply) {
    log.append(context, "handle", letter.id(), "");
    String name = context.getSelf().getName();
    if (letter.id() > 0) {
      ActorRef<Letter, Long> partner = context.getSelf().kind().getRef(name + "-partner");
      if (context.tell(
          name.startsWith("pinning-") ? partner.pinTo(STALE_TOKEN) : partner,
          new Letter(-letter.id()))) {
        log.append(context, "send", -letter.id(), partner);
      }
    }
    if (name.startsWith("timer-") && !hasTimer) {
      hasTimer = true;
      log.append(context, "schedule", letter.id(), "");
      context.schedule(
          TIMER_DELAY,
          () -> {
            hasTimer = false;
            log.append(context, "fire", letter.id(), "");
          });
    } else if (name.startsWith("watching-") && letter.id() > 0) {
      toggleWatch(context);
    } else if (name.startsWith("stopping-")
        && context.getRandom().nextInt(MEAN_MESSAGES_PER_STOP) == 0) {
      context.stop();
    }
  }

  /** Watches the partner for a while. No timer ends the watch, since that would prevent a move. */
  private void toggleWatch(ActorContext<Letter, Long> context) {
    if (watch == null) {
      log.append(context, "watch", 0, "");
      watchEndNanos = context.getNanoTime() + TIMER_DELAY.toNanos();
      ActorRef<Letter, Long> self = context.getSelf();
      watch =
          context.watch(
              self.kind().getRef(self.getName() + "-partner"), () -> logWatchEnd(context));
    } else if (context.getNanoTime() > watchEndNanos) {
      watch.cancel();
      logWatchEnd(context);
    }
  }

  private void logWatchEnd(ActorContext<Letter, Long> context) {
    watch = null;
    log.append(context, "unwatch", 0, "");
  }

  @Override
  public void onStop(
      ActorContext<Letter, Long> context, StopReason reason, @Nullable Owner winner) {
    log.append(context, "stop", 0, reason);
  }

  @Override
  public byte[] saveState() {
    return new byte[0];
  }
}
