package io.kinetra.sim.search;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.report.Violation;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** A copy of the product with one patch applied, in a class loader of its own. */
final class PatchedBuild implements AutoCloseable {
  /** What a test asks of the copy. Only JDK types cross between the class loaders. */
  public static final class Entry {
    private Entry() {}

    /** Returns the first failed schedule from {@code firstSeed} on as a file, or null. */
    public static String findFailure(
        String base,
        int minNodeCount,
        int maxNodeCount,
        long firstSeed,
        long lastSeed,
        int threadCount)
        throws InterruptedException {
      SearchSpace space =
          new SearchSpace(
              ScenarioReader.readText(base),
              new SearchSpace.NodeCountRange(minNodeCount, maxNodeCount),
              true);
      TreeMap<Long, String> files = new TreeMap<>();
      new Search(space, List::of, threadCount, 1)
          .exploreSeeds(
              firstSeed,
              lastSeed,
              (trial, summary) -> {
                if (trial.violation() != null) {
                  files.put(trial.scenario().seed(), trial.toScenarioFile());
                }
              });
      return files.isEmpty() ? null : files.firstEntry().getValue();
    }

    /** Returns the invariants that {@code scenario} violates. */
    public static List<String> listViolatedInvariants(String scenario, int threadCount) {
      return ScenarioRunner.run(
              ScenarioReader.readText(scenario),
              SimulationOptions.DEFAULT.withThreadCount(threadCount))
          .violations()
          .stream()
          .map(Violation::invariant)
          .distinct()
          .toList();
    }
  }

  private final URLClassLoader loader;

  /** Writes the patched sources below {@code directory} and compiles them there. */
  PatchedBuild(Path patchFile, Path directory) throws IOException {
    String classPath = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none", "-encoding", "UTF-8", "-cp", classPath, "-d", directory.toString()));
    for (Map.Entry<Path, String> source : SourcePatch.apply(patchFile, Path.of("..")).entrySet()) {
      arguments.add(
          Files.writeString(directory.resolve(source.getKey().getFileName()), source.getValue())
              .toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    if (ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException(
          patchFile + " does not compile: " + errors.toString(StandardCharsets.UTF_8));
    }
    List<URL> urls = new ArrayList<>(List.of(directory.toUri().toURL()));
    for (String element : classPath.split(File.pathSeparator)) {
      urls.add(Path.of(element).toUri().toURL());
    }
    loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  /** Calls a method of the copy's {@link Entry}. */
  Object call(String methodName, Object... arguments) throws ReflectiveOperationException {
    return Stream.of(loader.loadClass(Entry.class.getName()).getMethods())
        .filter(method -> method.getName().equals(methodName))
        .findFirst()
        .orElseThrow()
        .invoke(null, arguments);
  }

  @Override
  public void close() throws IOException {
    loader.close();
  }
}
