package io.kinetra.sim;

import io.kinetra.api.Application;
import io.kinetra.core.event.CompositeEventSink;
import io.kinetra.core.event.EventSink;
import io.kinetra.sim.fabric.NodeSoftware;
import io.kinetra.sim.fabric.SimulatedNode;
import io.kinetra.sim.fabric.SimulatedProcess;
import io.kinetra.sim.fabric.StoreCapacity;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.store.JdbcCheckpointStore;
import io.kinetra.store.SimulatedStoreScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a test's applications on each process, and fails the test at the moment of a fault in them.
 */
final class TestSoftware implements NodeSoftware {
  /** A chain of causes can be cyclic. */
  private static final int MAX_CAUSE_COUNT = 32;

  private record Invariant(String description, BooleanSupplier condition) {}

  private final long seed;
  private final EventLog events;
  private final List<IntFunction<Application>> applications;
  private final List<IntFunction<EventSink>> sinks;
  private final @Nullable ClusterListener listener;
  private final List<Invariant> invariants = new ArrayList<>();

  /** A test's own implementation of a store is a fake, so it stays. */
  private final SimulatedStoreScope storeScope =
      new SimulatedStoreScope(new InMemoryCheckpointStore(), JdbcCheckpointStore.class::isInstance);

  private final @Nullable StoreCapacity storeCapacity;
  private int inspectedFailureCount;
  private @Nullable AssertionError effectAssertion;

  TestSoftware(long seed, ClusterBuilder builder, EventLog events) {
    this.seed = seed;
    this.events = events;
    applications = List.copyOf(builder.applications);
    sinks = List.copyOf(builder.sinks);
    listener = builder.listener;
    storeCapacity =
        builder.storeRowRate == 0 && builder.storeLatencyNanos + builder.storeJitterNanos == 0
            ? null
            : new StoreCapacity(
                builder.storeRowRate, builder.storeLatencyNanos, builder.storeJitterNanos);
  }

  void addInvariant(String description, BooleanSupplier condition) {
    invariants.add(new Invariant(description, condition));
  }

  @Override
  public SimulatedStoreScope getStoreScope() {
    return storeScope;
  }

  @Override
  public @Nullable StoreCapacity findStoreCapacity() {
    return storeCapacity;
  }

  @Override
  public List<Application> createApplications(SimulatedProcess process) {
    int node = process.getNode().getIndex();
    return applications.stream()
        .map(factory -> factory.apply(node))
        .map(
            application ->
                listener == null ? application : listener.decorateApplication(node, application))
        .toList();
  }

  @Override
  public EventSink decorateEvents(int node, EventSink trace) {
    List<EventSink> all = new ArrayList<>(List.of(trace, events.createSink(node)));
    sinks.forEach(factory -> all.add(factory.apply(node)));
    return CompositeEventSink.of(all);
  }

  @Override
  public void onLoopFailure(SimulatedNode node, RuntimeException failure) {
    throw createFailure(node, "the process ended with " + failure, failure);
  }

  @Override
  public void onEffectFailure(Throwable failure) {
    if (effectAssertion == null) {
      effectAssertion = findAssertion(failure);
    }
  }

  /** Returns {@code failure} or its first cause that is a failed assertion, or null. */
  private static @Nullable AssertionError findAssertion(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_COUNT)
        .filter(AssertionError.class::isInstance)
        .map(AssertionError.class::cast)
        .findFirst()
        .orElse(null);
  }

  @Override
  public void afterApplicationCode(SimulatedNode node) {
    AssertionError assertion = effectAssertion;
    if (assertion != null) {
      effectAssertion = null;
      throw createFailure(
          node, "an effect's handler failed an assertion: " + assertion.getMessage(), assertion);
    }
    // The data loop contains what a callback throws, which must not hide a test's own assertion.
    List<EventLog.ApplicationFailure> failures = events.getApplicationFailures();
    while (inspectedFailureCount < failures.size()) {
      EventLog.ApplicationFailure failure = failures.get(inspectedFailureCount++);
      AssertionError cause = findAssertion(failure.failure());
      if (cause != null) {
        throw createFailure(
            node, failure.subject() + " failed an assertion: " + cause.getMessage(), cause);
      }
    }
    for (Invariant invariant : invariants) {
      if (!invariant.condition().getAsBoolean()) {
        throw createFailure(node, "violated invariant '" + invariant.description() + "'", null);
      }
    }
  }

  private AssertionError createFailure(
      SimulatedNode node, String problem, @Nullable Throwable cause) {
    return new AssertionError(
        problem
            + "; node="
            + node.getIndex()
            + ", time_ns="
            + node.getNowNanos()
            + ", seed="
            + seed,
        cause);
  }
}
