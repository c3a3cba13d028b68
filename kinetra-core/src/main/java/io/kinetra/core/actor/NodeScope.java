package io.kinetra.core.actor;

import io.kinetra.api.Outcome;
import io.kinetra.core.codec.ActorKey;
import java.util.function.Consumer;

/** The scope of code that belongs to no actor, such as a gateway. Its callbacks always run. */
final class NodeScope implements Scope {
  private final ActorRuntime runtime;

  NodeScope(ActorRuntime runtime) {
    this.runtime = runtime;
  }

  @Override
  public ActorRuntime getRuntime() {
    return runtime;
  }

  @Override
  public boolean canSend() {
    return true;
  }

  @Override
  public void runCallback(Runnable callback) {
    try {
      callback.run();
    } catch (Throwable failure) {
      runtime.plane.reportFailure("node callback", failure);
    }
  }

  @Override
  public <T> Consumer<Outcome<T>> bindCallback(Consumer<Outcome<T>> callback) {
    return callback;
  }

  @Override
  public void noteOutput(ActorKey target) {}

  @Override
  public boolean isEnded() {
    return false;
  }
}
