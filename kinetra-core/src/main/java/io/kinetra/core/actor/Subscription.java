package io.kinetra.core.actor;

import io.kinetra.api.Cancellable;
import org.jspecify.annotations.Nullable;

/** A timer or a watch: a source of inputs that application code can cancel. */
public abstract class Subscription implements Cancellable {
  final Scope scope;
  boolean isCancelled;

  /** Whether it is live and began outside the start callback, so that no successor has it. */
  private boolean isUnmovable;

  /** The data loop's side, which only the data loop reads and writes. */
  private @Nullable Cancellable registration;

  Subscription(Scope scope) {
    this.scope = scope;
    isUnmovable = !scope.equals(scope.executor.startingScope);
    if (isUnmovable) {
      scope.addUnmovableSubscriptions(1);
    }
  }

  /** Notes that no further callback will run. */
  final void handleEnd() {
    if (isUnmovable) {
      isUnmovable = false;
      scope.addUnmovableSubscriptions(-1);
    }
  }

  @Override
  public final void cancel() {
    scope.checkAccess();
    if (!isCancelled) {
      scope.emit(new Output.Cancel(this));
      isCancelled = true;
      handleEnd();
    }
  }

  public final void setRegistration(Cancellable registration) {
    this.registration = registration;
  }

  public final void cancelRegistration() {
    if (registration != null) {
      registration.cancel();
    }
  }
}
