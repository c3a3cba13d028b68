package io.kinetra.system;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.time.Instant;

/** Sets one reminder, at the Unix milliseconds of its first message, and keeps when that fired. */
final class Alarm implements DurableActor<Alarm.State, Long, Alarm.State> {
  record State(long dueMillis, long firedMillis, int firedCount) {}

  static final ActorKind<Long, State> KIND =
      DurableKind.of(
              "alarm",
              Codecs.forType(State.class),
              () -> new State(0, 0, 0),
              Codecs.LONG,
              Codecs.forType(State.class),
              Alarm::new)
          .withIdleTimeout(Duration.ofSeconds(2))
          .toKind();

  @Override
  public void onMessage(
      DurableContext<State, Long, State> context, Long dueMillis, Reply<State> reply) {
    if (context.getState().dueMillis() == 0) {
      context.persist(new State(dueMillis, 0, 0));
      context.setReminder("ring", Instant.ofEpochMilli(dueMillis));
    }
    reply.send(context.getState());
  }

  @Override
  public void onReminder(DurableContext<State, Long, State> context, String name, Instant dueTime) {
    context.persist(
        new State(
            dueTime.toEpochMilli(),
            context.getWallTime().toEpochMilli(),
            context.getState().firedCount() + 1));
  }
}
