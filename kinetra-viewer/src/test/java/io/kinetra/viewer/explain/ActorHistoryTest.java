package io.kinetra.viewer.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.trace.ActorCaller;
import io.kinetra.trace.ActorName;
import io.kinetra.viewer.explain.ActorHistory.Activation;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ActorHistoryTest {
  private static final int ACTIVATION_COUNT = 1_000;

  private int readCount;

  @Test
  void findsACallersActivationInOnePass() {
    List<Activation> activations =
        new AbstractList<>() {
          @Override
          public Activation get(int index) {
            readCount++;
            return new Activation(
                "wallet",
                "w",
                index % 3,
                Integer.toString(index),
                null,
                "lost",
                null,
                null,
                null,
                null,
                null,
                null);
          }

          @Override
          public int size() {
            return ACTIVATION_COUNT;
          }
        };
    ActorCaller caller = new ActorCaller(new ActorName("wallet", "w"), 700, "ann", false);

    assertThat(new ActorHistory("w", activations, List.of()).findActivation(caller)).isEqualTo(700);
    assertThat(readCount).isLessThan(3 * ACTIVATION_COUNT);
  }
}
