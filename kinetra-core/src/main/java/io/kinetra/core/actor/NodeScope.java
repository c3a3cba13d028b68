package io.kinetra.core.actor;

import io.kinetra.api.ActorSystem;
import io.kinetra.core.random.SeededRandom;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The scope of code that belongs to no actor, such as a gateway. It runs on the data loop's thread,
 * with or without a lease, and an exception is reported and has no other effect.
 */
public final class NodeScope extends Scope {
  private static final String SUBJECT = "node callback";

  private final DirectPort port;
  private final SeededRandom random;

  public NodeScope(ActorExecutor serialExecutor) {
    super(serialExecutor);
    port = serialExecutor.getPort();
    random = new SeededRandom(serialExecutor.environment.randomSeed());
  }

  public void runTask(long nowNanos, Consumer<ActorSystem> task) {
    executor.bindThread();
    executor.nowNanos = nowNanos;
    try {
      task.accept(this);
    } catch (Throwable failure) {
      reportFailure(SUBJECT, failure);
    }
  }

  public void runCallback(long nowNanos, Input input) {
    executor.bindThread();
    executor.nowNanos = nowNanos;
    try {
      tryRunCallback(input);
    } catch (Throwable failure) {
      reportFailure(SUBJECT, failure);
    }
  }

  /** Reads the clock only when asked, because no lease check precedes the node's callbacks. */
  @Override
  public long getNanoTime() {
    return executor.environment.clock().readNanos();
  }

  @Override
  public Instant getWallTime() {
    return Instant.ofEpochSecond(0, getNanoTime() + port.getWallOffsetNanos());
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public boolean isReady() {
    return port.isReady();
  }

  @Override
  boolean canSend() {
    return true;
  }

  @Override
  boolean emit(Output output) {
    return port.releaseNow(null, output);
  }
}
