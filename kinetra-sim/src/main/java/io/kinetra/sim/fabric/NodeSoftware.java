package io.kinetra.sim.fabric;

import io.kinetra.api.Application;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import io.kinetra.store.SimulatedStoreScope;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the fabric runs on each new process. It is called on the thread of the process's machine.
 */
public interface NodeSoftware {
  /** Returns the applications of {@code process}, whose loops do not exist yet. */
  List<Application> createApplications(SimulatedProcess process);

  /** Returns the scope in which applications are configured and their effect handlers run. */
  SimulatedStoreScope getStoreScope();

  /** Returns the roles that a new process of {@code node} advertises. */
  default List<String> getRoles(int node) {
    return MemberProfile.DEFAULT_ROLES;
  }

  /** Returns what observes {@code process}, whose loops do not exist yet. */
  default ProcessObserver createObserver(SimulatedProcess process) {
    return ProcessObserver.NONE;
  }

  /** Receives the exception that has ended the process of {@code node}. */
  void onLoopFailure(SimulatedNode node, RuntimeException failure);

  /**
   * Runs after each pass of the data loop of {@code node}, and after each of its effect handlers.
   */
  default void afterApplicationCode(SimulatedNode node) {}

  /** Receives what an effect's handler has thrown. Its caller only gets an unknown outcome. */
  default void onEffectFailure(Throwable failure) {}

  /** Runs just before {@code process} exits at the end of a drain. */
  default void onGracefulStop(SimulatedProcess process) {}

  /** Returns how long a call of an effect's handler at run time {@code nowNanos} must wait. */
  default long computeEffectStallNanos(long nowNanos, String effectName) {
    return 0;
  }

  /**
   * Returns the capacity that all nodes' calls to the store share, or null for an unlimited one.
   */
  default @Nullable StoreCapacity findStoreCapacity() {
    return null;
  }

  /** Runs when the control loop of {@code node} publishes another view. */
  default void onView(SimulatedNode node, View view) {}

  /** Returns the sink of one loop of {@code node}; it must pass all events on to {@code trace}. */
  default EventSink decorateEvents(int node, EventSink trace) {
    return trace;
  }
}
