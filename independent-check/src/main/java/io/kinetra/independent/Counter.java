package io.kinetra.independent;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Codecs;
import io.kinetra.api.Owner;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.store.Checkpoints;
import org.jspecify.annotations.Nullable;

/** Counts its messages, and logs each callback before the callback has any other effect. */
final class Counter implements Actor<Counter.Increment, Counter.Count> {
  /** A message with an {@code id} that is unique in the run. */
  public record Increment(long id) {}

  /** The {@code count} after the message {@code id}. */
  public record Count(long id, long count, boolean isSaved) {}

  private static final int ANCHOR_COUNT = 60;

  private final ActorLog log;
  private final boolean isDurable;
  private @Nullable Checkpoints<Long> restoredCheckpoints;
  private long count;

  Counter(ActorLog log, boolean isDurable) {
    this.log = log;
    this.isDurable = isDurable;
  }

  @Override
  public void onStart(ActorContext<Increment, Count> context, StartReason reason) {
    log.append(context, "start", count, reason);
    Anchors.changeIfMoving(context, ANCHOR_COUNT);
    if (isDurable) {
      Checkpoints<Long> checkpoints = new Checkpoints<>(context, Codecs.LONG);
      checkpoints.restore(
          saved -> {
            count = saved.orElse(0L);
            restoredCheckpoints = checkpoints;
            log.append(context, "restore", count, "");
          });
    }
  }

  @Override
  public void onMessage(
      ActorContext<Increment, Count> context, Increment message, Reply<Count> reply) {
    Count result = new Count(message.id(), ++count, false);
    log.append(context, "handle", count, message.id());
    context.publish(result);
    if (restoredCheckpoints == null) {
      reply.send(result);
    } else {
      restoredCheckpoints.save(
          count, isSaved -> reply.send(new Count(result.id(), result.count(), isSaved)));
    }
  }

  @Override
  public void onSuspend(ActorContext<Increment, Count> context) {
    log.append(context, "suspend", count, "");
  }

  @Override
  public void onResume(ActorContext<Increment, Count> context) {
    log.append(context, "resume", count, "");
  }

  @Override
  public void onStop(
      ActorContext<Increment, Count> context, StopReason reason, @Nullable Owner winner) {
    log.append(context, "stop", count, reason);
  }

  @Override
  public byte[] saveState() {
    return Codecs.toBytes(Codecs.LONG, count);
  }

  @Override
  public void restoreState(byte[] state) {
    count = Codecs.fromBytes(Codecs.LONG, state);
  }
}
