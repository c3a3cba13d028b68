package io.kinetra.independent;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Counts the periods of a fixed-rate timer on the data loop. */
final class Ticker implements Actor<Ticker.Request, Ticker.Ticks> {
  /** Sets the drain's grace period, or blocks the data loop for ever. */
  public record Request(long gracePeriodMs, boolean blocks) {}

  /** {@code elapsedCount} is the number of periods since the start, by the clock. */
  public record Ticks(String host, long tickCount, long skippedCount, long elapsedCount) {}

  static final ActorKind<Request, Ticks> KIND =
      ActorKind.of(
              "ticker", Codecs.forType(Request.class), Codecs.forType(Ticks.class), Ticker::new)
          .withActivationOnDemand();

  private static final Duration PERIOD = Duration.ofMillis(20);

  private long startNanos;
  private long tickCount;
  private long skippedCount;
  private long elapsedCount;

  @Override
  public void onStart(ActorContext<Request, Ticks> context, StartReason reason) {
    startNanos = context.getNanoTime();
    context.scheduleAtFixedRate(
        PERIOD,
        (newSkippedCount, latenessNanos) -> {
          tickCount++;
          skippedCount += newSkippedCount;
          elapsedCount = (context.getNanoTime() - startNanos) / PERIOD.toNanos();
        });
  }

  @Override
  public void onMessage(ActorContext<Request, Ticks> context, Request request, Reply<Ticks> reply) {
    if (request.blocks()) {
      new Semaphore(0).acquireUninterruptibly();
    }
    context.setDrainGracePeriod(Duration.ofMillis(request.gracePeriodMs()));
    reply.send(new Ticks(context.getNodeAddress(), tickCount, skippedCount, elapsedCount));
  }

  @Override
  public byte[] saveState() {
    return new byte[0];
  }
}
