package io.kinetra.testkit;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionConfigurationException;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestTemplateInvocationContext;
import org.junit.jupiter.api.extension.TestTemplateInvocationContextProvider;
import org.junit.platform.commons.support.AnnotationSupport;

/** Expands a {@link SimulationTest} into one invocation for each seed and each repetition. */
final class SimulationExtension implements TestTemplateInvocationContextProvider {
  static final String SEED_KEY = "kinetra.seed";

  private static final String SEED_COUNT_KEY = "kinetra.seed_count";
  private static final String OUTPUT_DIRECTORY_KEY = "kinetra.output_directory";
  private static final int MAX_SEED_COUNT = 1_000_000;

  @Override
  public boolean supportsTestTemplate(ExtensionContext context) {
    return AnnotationSupport.isAnnotated(context.getTestMethod(), SimulationTest.class);
  }

  @Override
  public Stream<TestTemplateInvocationContext> provideTestTemplateInvocationContexts(
      ExtensionContext context) {
    SimulationTest test =
        AnnotationSupport.findAnnotation(context.getTestMethod(), SimulationTest.class)
            .orElseThrow();
    long firstSeed =
        context.getConfigurationParameter(SEED_KEY, Long::parseLong).orElse(test.firstSeed());
    int seedCount =
        context
            .getConfigurationParameter(SEED_COUNT_KEY, Integer::parseInt)
            .orElse(context.getConfigurationParameter(SEED_KEY).isPresent() ? 1 : test.seedCount());
    if (seedCount < 1 || seedCount > MAX_SEED_COUNT) {
      throw new ExtensionConfigurationException(
          "seedCount=" + seedCount + " must be between 1 and " + MAX_SEED_COUNT);
    }
    Path testDirectory =
        Path.of(
            context.getConfigurationParameter(OUTPUT_DIRECTORY_KEY).orElse("target/kinetra"),
            context.getRequiredTestClass().getName(),
            context.getRequiredTestMethod().getName());
    return LongStream.range(0, seedCount)
        .boxed()
        .flatMap(
            index ->
                createInvocations(
                    firstSeed + index, index < test.repeatedSeedCount(), testDirectory)
                    .stream());
  }

  private static List<TestTemplateInvocationContext> createInvocations(
      long seed, boolean isRepeated, Path testDirectory) {
    SimulationRun first =
        new SimulationRun(seed, testDirectory.resolve("seed-" + seed), isRepeated);
    if (!isRepeated) {
      return List.of(new SeedInvocation(first, null, false));
    }
    SimulationRun second =
        new SimulationRun(seed, testDirectory.resolve("seed-" + seed + "-repeated"), true);
    return List.of(new SeedInvocation(first, null, true), new SeedInvocation(second, first, false));
  }
}
