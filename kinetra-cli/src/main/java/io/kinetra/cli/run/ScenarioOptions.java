package io.kinetra.cli.run;

import io.kinetra.api.Application;
import io.kinetra.config.BadInputException;
import io.kinetra.node.ApplicationLoader;
import io.kinetra.node.NodeConfig;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that every command on a scenario file takes. */
final class ScenarioOptions {
  private static final int MAX_THREAD_COUNT = 1_024;

  @Parameters(index = "0", paramLabel = "SCENARIO", description = "The scenario file.")
  Path file = Path.of("");

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description =
          "Set a dotted scenario key, such as config.ownership.policy=available. May be repeated.")
  List<String> assignments = new ArrayList<>();

  @Option(
      names = "--app",
      paramLabel = "JAR",
      description =
          "Jar with actors that run beside the workload, or with their libraries. May be repeated.")
  List<Path> jars = new ArrayList<>();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The number of simulator threads, which never changes a result.")
  @Nullable Integer threadCount;

  Scenario readScenario() {
    return ScenarioReader.readFile(file, assignments, NodeConfig.ALL_KEYS);
  }

  List<Application> loadApplications() throws IOException {
    try {
      return ApplicationLoader.loadApplications(jars);
    } catch (IllegalArgumentException e) {
      throw new BadInputException("--app: " + e.getMessage(), e);
    }
  }

  /**
   * Returns a factory that loads the jars anew for each call. Every run of a search thus starts,
   * like {@code kinetra run}, with fresh instance fields and static fields.
   */
  Supplier<List<Application>> createApplicationFactory() {
    return () -> {
      try {
        return loadApplications();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  /** Returns {@code --threads}, or else as many as there are cores, up to {@code usefulCount}. */
  int getThreadCount(int usefulCount) {
    if (threadCount == null) {
      return Math.max(1, Math.min(usefulCount, Runtime.getRuntime().availableProcessors()));
    }
    if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
      throw new BadInputException(
          "--threads: value '" + threadCount + "' must be between 1 and " + MAX_THREAD_COUNT);
    }
    return threadCount;
  }

  /** Creates the directory of {@code --output}, so that a bad one is refused before the work. */
  static Path createOutputDirectory(Path directory) {
    try {
      return Files.isDirectory(directory) ? directory : Files.createDirectories(directory);
    } catch (IOException e) {
      throw new BadInputException(
          "--output: cannot create the directory " + directory + ": " + e, e);
    }
  }
}
