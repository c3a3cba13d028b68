package io.kinetra.harness.demo;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Owner;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A match that advances 30 times a second and answers with its tick number. */
final class Match implements Actor<Boolean, Long> {
  private static final long TICK_PERIOD_NANOS = 1_000_000_000 / 30;

  private final Consumer<String> notes;
  private long tickCount;

  Match(Consumer<String> notes) {
    this.notes = notes;
  }

  @Override
  public void onStart(ActorContext<Boolean, Long> context, StartReason reason) {
    context.scheduleAtFixedRate(TICK_PERIOD_NANOS, (skippedCount, latenessNanos) -> tickCount++);
  }

  @Override
  public void onMessage(ActorContext<Boolean, Long> context, Boolean message, Reply<Long> reply) {
    reply.send(tickCount);
  }

  @Override
  public void onSuspend(ActorContext<Boolean, Long> context) {
    notes.accept(DemoNote.SUSPENDED.format(context.getSelf().getName(), tickCount));
  }

  @Override
  public void onStop(
      ActorContext<Boolean, Long> context, StopReason reason, @Nullable Owner winner) {
    if (reason == StopReason.LOST) {
      notes.accept(DemoNote.LOST.format(context.getSelf().getName(), tickCount));
    }
  }
}
