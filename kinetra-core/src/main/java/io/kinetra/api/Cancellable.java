package io.kinetra.api;

/** A timer or watch that can be ended from the data loop. */
@FunctionalInterface
public interface Cancellable {
  /** Prevents all further callbacks; repeated calls have no effect. */
  void cancel();
}
