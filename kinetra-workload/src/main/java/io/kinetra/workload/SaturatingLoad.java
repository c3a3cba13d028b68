package io.kinetra.workload;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.core.random.SeededRandom;
import java.util.function.Consumer;

/** The load of {@code rate: max}: each reply is followed by a new request. */
final class SaturatingLoad implements Consumer<Outcome<?>> {
  private static final int MAX_WINDOW_SIZE = 1_024;
  private static final int MAX_WINDOW_BYTES = 4 << 20;

  /** A refusal can be immediate, so repeating at once would keep the loop from its socket. */
  private static final long REFUSAL_BACKOFF_NANOS = 10_000_000;

  private final ActorSystem system;
  private final Sessions sessions;
  private final SeededRandom random;
  private final long endNanos;

  SaturatingLoad(ActorSystem system, Sessions sessions, SeededRandom random, long endNanos) {
    this.system = system;
    this.sessions = sessions;
    this.random = random;
    this.endNanos = endNanos;
  }

  /** Opens the window evenly over the ramp. */
  void start(long originNanos, int payloadBytes, long rampNanos) {
    int windowSize = Math.max(1, Math.min(MAX_WINDOW_SIZE, MAX_WINDOW_BYTES / (payloadBytes + 1)));
    for (int i = 0; i < windowSize; i++) {
      long startNanos = originNanos + rampNanos / windowSize * i;
      system.schedule(Math.max(0, startNanos - system.getNanoTime()), this::sendRequest);
    }
  }

  @Override
  public void accept(Outcome<?> outcome) {
    if (outcome instanceof Outcome.Refused) {
      system.schedule(REFUSAL_BACKOFF_NANOS, this::sendRequest);
    } else {
      sendRequest();
    }
  }

  private void sendRequest() {
    long nowNanos = system.getNanoTime();
    if (nowNanos < endNanos) {
      sessions.sendRequest(system, random, nowNanos, this);
    }
  }
}
