package io.kinetra.testkit;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.Extension;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.jupiter.api.extension.TestTemplateInvocationContext;

/** One run of a test: it supplies the {@link SimulationRun}, and checks it afterwards. */
final class SeedInvocation
    implements TestTemplateInvocationContext,
        ExecutionCondition,
        ParameterResolver,
        AfterEachCallback {
  private final SimulationRun run;
  private final @Nullable SimulationRun original;
  private final boolean willBeRepeated;

  /** Creates an invocation; {@code original} is the earlier run that {@code run} must equal. */
  SeedInvocation(SimulationRun run, @Nullable SimulationRun original, boolean willBeRepeated) {
    this.run = run;
    this.original = original;
    this.willBeRepeated = willBeRepeated;
  }

  @Override
  public String getDisplayName(int invocationIndex) {
    return "seed=" + run.getSeed() + (original == null ? "" : ", repeated");
  }

  @Override
  public List<Extension> getAdditionalExtensions() {
    return List.of(this);
  }

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    return original == null || original.hasPassed()
        ? ConditionEvaluationResult.enabled(null)
        : ConditionEvaluationResult.disabled("the first run of this seed did not pass");
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == SimulationRun.class;
  }

  @Override
  public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return run;
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    Throwable testFailure = context.getExecutionException().orElse(null);
    String problem = run.finish(testFailure == null);
    if (problem == null && original != null) {
      problem = RunComparison.findDifference(original, run);
    }
    if (problem != null) {
      // JUnit attaches this error to the test's own failure, if there is one.
      throw new AssertionError(problem + "\n" + describeReproduction());
    }
    if (testFailure != null) {
      testFailure.addSuppressed(new AssertionError(describeReproduction()));
      return;
    }
    if (!willBeRepeated) {
      run.deleteTraces();
    }
    if (original != null) {
      original.deleteTraces();
    }
  }

  private String describeReproduction() {
    return "Rerun with -D"
        + SimulationExtension.SEED_KEY
        + "="
        + run.getSeed()
        + ". Traces: "
        + run.getClusterRuns().stream()
            .map(cluster -> cluster.getDirectory().toAbsolutePath())
            .toList()
        + "\n"
        + String.join("\n", run.getNotes());
  }
}
