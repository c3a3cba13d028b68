package io.kinetra.core.actor;

import io.kinetra.api.ActorLocal;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sees everything that determines one activation's behaviour, and all that it does. Calls come from
 * the thread that runs the activation, never overlap, and must not throw.
 */
public interface ActivationObserver {
  /** Chooses the observed activations; any thread may call it. */
  interface Factory {
    /** Observes nothing. */
    Factory NONE = activation -> null;

    /** Runs before the first input of {@code activation}; returns null to leave it unobserved. */
    @Nullable ActivationObserver createObserver(Activation<?, ?> activation);
  }

  /**
   * Runs before each input. The arguments are what the actor gets from {@code getNanoTime}, {@code
   * getWallTime} (in nanoseconds since 1970) and {@code isReady} while it handles that input.
   */
  void onInput(Input input, long nowNanos, long wallNanos, boolean isReady);

  /** Runs for each output; {@code isAccepted} is what {@code tell} returns. */
  void onOutput(Output output, boolean isAccepted);

  /** Runs after each input, when the actor's state may be saved. */
  void onInputHandled();

  /** Loads this observer into the cache, between inputs; returns a checksum. */
  default int prefetchState() {
    return 0;
  }

  /** Runs {@code factory}, for the first {@code getLocal} of its type. */
  default <T extends ActorLocal> T createLocal(Supplier<T> factory) {
    return factory.get();
  }
}
