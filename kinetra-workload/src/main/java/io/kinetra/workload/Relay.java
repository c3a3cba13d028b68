package io.kinetra.workload;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Codecs;
import io.kinetra.api.Owner;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.api.Watcher;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import org.jspecify.annotations.Nullable;

/**
 * One actor of a pair; see {@link RelaySpec}. Some relays start a timer or a watch in a handler,
 * which no automatic move may end (S6).
 */
final class Relay implements Actor<RelayMessage, Long>, Watcher<Long> {
  private static final long TIMER_NANOS = 3_000_000_000L;

  /** One in this many relays uses timers, and as many use watches. Odd, to mix both of a pair. */
  private static final int ROLE_COUNT = 5;

  private final Relays relays;
  private int index;
  private long highestSenderToken;
  private boolean hasTimerOrWatch;

  /** A relay that persists the number of its messages. */
  static final class Durable implements DurableActor<Long, RelayMessage, Long> {
    private final Relay relay;

    Durable(Relays relays) {
      relay = new Relay(relays);
    }

    @Override
    public void onStart(DurableContext<Long, RelayMessage, Long> context, StartReason reason) {
      relay.onStart(context, reason);
    }

    @Override
    public void onMessage(
        DurableContext<Long, RelayMessage, Long> context, RelayMessage message, Reply<Long> reply) {
      context.persist(context.getState() + 1);
      relay.onMessage(context, message, reply);
    }

    @Override
    public void onStop(DurableContext<Long, RelayMessage, Long> context, StopReason reason) {
      relay.onStop(context, reason, null);
    }
  }

  Relay(Relays relays) {
    this.relays = relays;
  }

  @Override
  public void onStart(ActorContext<RelayMessage, Long> context, StartReason reason) {
    index = Relays.parseIndex(context.getSelf().getName());
  }

  @Override
  public void onMessage(
      ActorContext<RelayMessage, Long> context, RelayMessage message, Reply<Long> reply) {
    relays.countHandled(context, index, message);
    relays.checkSenderToken(context, message.fencingToken(), highestSenderToken);
    highestSenderToken = Math.max(highestSenderToken, message.fencingToken());
    if (index % 2 == 0) {
      relays.sendMessage(context, index + 1, context.getFencingToken());
    }
    if (!hasTimerOrWatch && index % ROLE_COUNT == 2) {
      hasTimerOrWatch = true;
      context.schedule(TIMER_NANOS, () -> hasTimerOrWatch = false);
    } else if (!hasTimerOrWatch && index % ROLE_COUNT == 4) {
      hasTimerOrWatch = true;
      context.watch(relays.getRef(index ^ 1), this);
    }
    if (context.getRandom().nextDouble() < relays.getSpec().stopShare()) {
      context.stop();
    }
  }

  @Override
  public void onUpdate(long fencingToken, long sequence, Long update) {}

  @Override
  public void onTerminated() {
    hasTimerOrWatch = false;
  }

  @Override
  public void onStop(
      ActorContext<RelayMessage, Long> context, StopReason reason, @Nullable Owner winner) {
    if (reason == StopReason.MIGRATED && hasTimerOrWatch) {
      relays.noteEndedTimerOrWatch(context.getFencingToken());
    }
  }

  @Override
  public byte[] saveState() {
    return Codecs.toBytes(Codecs.LONG, highestSenderToken);
  }

  @Override
  public void restoreState(byte[] state) {
    highestSenderToken = Codecs.fromBytes(Codecs.LONG, state);
  }
}
