package io.kinetra.core.actor;

import io.kinetra.api.Cancellable;
import org.jspecify.annotations.Nullable;

/** A timer or a watch: a source of inputs that application code can cancel. */
public abstract class Subscription implements Cancellable {
  final Scope scope;
  boolean isCancelled;

  /** The data loop's side, which only the data loop reads and writes. */
  private @Nullable Cancellable registration;

  Subscription(Scope scope) {
    this.scope = scope;
  }

  @Override
  public final void cancel() {
    if (!isCancelled) {
      scope.emit(new Output.Cancel(this));
      isCancelled = true;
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
