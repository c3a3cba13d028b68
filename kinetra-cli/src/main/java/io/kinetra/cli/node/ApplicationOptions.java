package io.kinetra.cli.node;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that {@code node} and {@code cluster up} share; {@link Settings} reads them. */
public final class ApplicationOptions {
  @Option(
      names = "--app",
      paramLabel = "JAR",
      description = "Jar with actors, or with their libraries. May be repeated.")
  List<String> jars = new ArrayList<>();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Set a dotted key, such as config.node.drain_timeout=1m. May be repeated.")
  List<String> assignments = new ArrayList<>();
}
