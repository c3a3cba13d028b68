package io.kinetra.independent;

import io.kinetra.api.Reply;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import java.time.Instant;

/** A durable actor with one reminder, whose state counts how often that has taken effect. */
final class Alarm implements DurableActor<Alarm.State, Alarm.Request, Alarm.State> {
  /** Sets the reminder for the wall time {@code dueMs}, or only reads the state if it is 0. */
  public record Request(long dueMs) {}

  /** {@code firedMs} is the wall time of the last {@code onReminder}. */
  public record State(int firedCount, long firedMs) {}

  /** The name of a reminder that always throws, and the prefix of the actors that set it. */
  private static final String FAILING = "failing";

  @Override
  public void onMessage(
      DurableContext<State, Request, State> context, Request request, Reply<State> reply) {
    if (request.dueMs() != 0) {
      context.setReminder("alarm", Instant.ofEpochMilli(request.dueMs()));
      if (context.getSelf().getName().startsWith(FAILING)) {
        context.setReminder(FAILING, Instant.EPOCH);
      }
    }
    reply.send(context.getState());
  }

  @Override
  public void onReminder(
      DurableContext<State, Request, State> context, String name, Instant dueTime) {
    if (name.equals(FAILING)) {
      throw new IllegalStateException("reminder=" + name + " always throws");
    }
    context.persist(
        new State(context.getState().firedCount() + 1, context.getWallTime().toEpochMilli()));
  }
}
