package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Owner;
import io.kinetra.api.Watcher;
import org.jspecify.annotations.Nullable;

/** One call of {@code watch}, which is also the output that starts it. */
public final class Watch<R> extends Subscription implements Output {
  private final ActorRef<?, R> target;
  private final Watcher<R> watcher;

  /** Whether the watch was started while its activation could not send. */
  public final boolean isRefused;

  Watch(Scope scope, ActorRef<?, R> target, Watcher<R> watcher) {
    super(scope);
    this.target = target;
    this.watcher = watcher;
    isRefused = !scope.canSend();
  }

  public ActorRef<?, R> getTarget() {
    return target;
  }

  void handleChange(@Nullable Owner owner) {
    if (isCancelled) {
      return;
    }
    if (owner == null) {
      handleEnd();
      watcher.onTerminated();
    } else {
      watcher.onAttached(owner);
    }
  }

  void handleUpdate(Input.Update update) {
    R value = isCancelled ? null : scope.tryDecode(target.kind().replyCodec(), update.payload);
    if (value != null) {
      watcher.onUpdate(update.fencingToken, update.sequence, value);
    } else if (!isCancelled) {
      watcher.onMalformedUpdate(update.fencingToken, update.sequence);
    }
  }
}
