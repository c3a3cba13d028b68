package io.kinetra.api;

/** The actors and effects of a node. {@code --app JAR} finds it through {@code ServiceLoader}. */
@FunctionalInterface
public interface Application {
  /** Registers this application's parts; it runs once for each node start. */
  void configure(ApplicationBuilder builder);
}
