package io.kinetra.sim.fabric;

import io.kinetra.core.LoopObserver;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.transport.Channel;
import java.util.List;

/** Watches one simulated process through the hooks that a real node has, as its recorder does. */
public interface ProcessObserver {
  /** Observes nothing. */
  ProcessObserver NONE = new ProcessObserver() {};

  default LoopObserver getLoopObserver(Channel channel) {
    return LoopObserver.NONE;
  }

  default List<EventSink> getEventSinks(Channel channel) {
    return List.of();
  }

  default ActivationObserver.Factory getActivationObservers() {
    return ActivationObserver.Factory.NONE;
  }

  /** Runs when the process has crashed or stopped. */
  default void onExit() {}
}
