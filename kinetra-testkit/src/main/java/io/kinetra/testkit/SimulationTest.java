package io.kinetra.testkit;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.TestTemplate;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Runs a test once for each seed. The test and its {@code BeforeEach} methods may take a {@link
 * SimulationRun}. The JUnit configuration parameter or system property {@code kinetra.seed} selects
 * one seed instead, and {@code kinetra.seed_count} replaces {@link #seedCount}.
 */
@Documented
@Target({ElementType.METHOD, ElementType.ANNOTATION_TYPE})
@Retention(RetentionPolicy.RUNTIME)
@TestTemplate
@Execution(ExecutionMode.SAME_THREAD)
@ExtendWith(SimulationExtension.class)
public @interface SimulationTest {
  /** The number of consecutive seeds, from 1 to 1,000,000. */
  int seedCount() default 3;

  long firstSeed() default 1;

  /**
   * How many of the seeds run a second time, which fails at the first event that differs. It finds
   * code that reads a real clock, ambient randomness, identity hash codes or static state.
   */
  int repeatedSeedCount() default 1;
}
