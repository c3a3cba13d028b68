package io.kinetra.api;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A part of an application that a real node starts and reports on, such as the client of a
 * database. The simulator ignores it. Its methods are thread-safe, and only {@link #start} and
 * {@link #stop} block.
 */
public interface Service {
  /** Receives metrics in the Prometheus data model; the node prefixes no name. */
  interface MetricSink {
    void addCounter(String name, String help, double value);

    void addGauge(String name, String help, double value);
  }

  /** Runs before the node joins a cluster; an exception prevents the node's start. */
  default void start(NodeEnvironment environment) throws IOException {}

  /**
   * Runs when the node that was started with {@code environment} has ended its actors and effects.
   */
  default void stop(NodeEnvironment environment) throws IOException {}

  /** Returns why the node's readiness check should fail, or null. Its actors run either way. */
  default @Nullable String findProblem() {
    return null;
  }

  /**
   * Returns values by name, once after {@link #start}. The node joins no cluster in which a member
   * has another value under one of the names. Both values are then logged.
   */
  default Map<String, String> getSharedValues() {
    return Collections.emptyMap();
  }

  default void collectMetrics(MetricSink sink) {}
}
