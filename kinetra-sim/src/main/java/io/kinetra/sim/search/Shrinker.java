package io.kinetra.sim.search;

import io.kinetra.api.Application;
import io.kinetra.config.BadInputException;
import io.kinetra.core.config.Config;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.ScenarioWriter;
import io.kinetra.verify.report.Violation;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reduces a failing scenario until no single simplification keeps its violation. It takes the first
 * such simplification in a fixed order, so the result does not depend on the thread count.
 */
public final class Shrinker {
  private final Supplier<List<Application>> applications;
  private final int threadCount;
  private final Consumer<Trial> onImprovement;
  private final Set<String> testedFiles = new TreeSet<>();

  /**
   * {@code onImprovement} receives each smaller failure, so that an interrupted shrink keeps it.
   */
  public Shrinker(
      Supplier<List<Application>> applications, int threadCount, Consumer<Trial> onImprovement) {
    this.applications = applications;
    this.threadCount = threadCount;
    this.onImprovement = onImprovement;
  }

  /** Returns the smallest failure found, which may be {@code failure} itself. */
  public Trial shrink(Trial failure) throws InterruptedException {
    Violation violation = Objects.requireNonNull(failure.violation(), "failure.violation");

    testedFiles.add(ScenarioWriter.write(failure.scenario()));
    Trial smallest = failure;
    try (WorkerPool pool = new WorkerPool(threadCount)) {
      Trial previous;
      do {
        previous = smallest;
        for (Function<Trial, List<Scenario>> pass : Simplifications.PASSES) {
          smallest = repeatPass(pool, pass, smallest, violation);
        }
      } while (smallest != previous);
    }
    return smallest;
  }

  /** After a success the pass continues at the same index, so earlier candidates wait a round. */
  private Trial repeatPass(
      WorkerPool pool, Function<Trial, List<Scenario>> pass, Trial start, Violation violation)
      throws InterruptedException {
    Trial smallest = start;
    List<Scenario> candidates = pass.apply(smallest);
    int index = 0;
    while (index < candidates.size()) {
      List<Scenario> batch =
          candidates.subList(index, Math.min(candidates.size(), index + threadCount));
      for (Optional<Trial> result : pool.runAll(batch.stream().map(this::createTask).toList())) {
        result.ifPresent(trial -> testedFiles.add(ScenarioWriter.write(trial.scenario())));
        if (result.isPresent() && result.get().reproduces(violation)) {
          smallest = result.get();
          onImprovement.accept(smallest);
          candidates = pass.apply(smallest);
          break;
        }
        index++;
      }
    }
    return smallest;
  }

  private Supplier<Optional<Trial>> createTask(Scenario candidate) {
    return testedFiles.contains(ScenarioWriter.write(candidate)) || !isValid(candidate)
        ? Optional::empty
        : () -> Optional.of(Trial.run(candidate, applications.get()));
  }

  /** A simplification may leave an empty selection, which the file format refuses. */
  private boolean isValid(Scenario candidate) {
    try {
      ScenarioReader.readText(ScenarioWriter.write(candidate.withConfig(Config.DEFAULT)));
      return true;
    } catch (BadInputException e) {
      return false;
    }
  }
}
