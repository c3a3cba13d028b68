package io.kinetra.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** No turn of the data loop does work that grows with a node's actors or names. */
class BoundedTurnTest {
  /** About twice the counts of full steps, which four times as many actors do not exceed. */
  private static final Map<String, Long> MAX_OPERATION_COUNTS =
      Map.of(
          "creation",
          400_000L,
          "requests",
          1_500_000L,
          "join",
          2_200_000L,
          "lease lapse",
          2_600_000L,
          "eviction",
          5_000_000L,
          "later requests",
          1_500_000L,
          "drain",
          3_200_000L,
          "crash",
          2_200_000L,
          "full stop",
          3_200_000L);

  @Test
  @SuppressWarnings("unchecked") // The other class loader's scenario is known only by its name.
  void boundsTheOperationsOfEachTurnOfALargeNode() throws ReflectiveOperationException {
    Class<?> scenario = new OperationCounter().loadClass(LargeNodeScenario.class.getName());

    Map<String, Long> counts =
        ((Supplier<Map<String, Long>>) scenario.getConstructor().newInstance()).get();

    assertThat(counts)
        .allSatisfy(
            (event, count) ->
                assertThat(count).as(event).isBetween(1L, MAX_OPERATION_COUNTS.get(event)));
  }
}
