package io.kinetra.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class AsyncEffectTest {
  @Test
  void cancelsTheStageOfACallThatTimesOut() throws Exception {
    Effect<Long, Long> effect =
        new Effect<>("hang", Codecs.LONG, Codecs.LONG).withTimeout(Duration.ofMillis(100));
    CompletableFuture<Long> stage = new CompletableFuture<>();
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(
            1, builder -> builder.addEffect(effect, EffectHandler.ofAsync(input -> stage)))) {
      cluster
          .startAll(builder -> builder)
          .get(0)
          .execute(system -> system.runEffect(effect, 0L, outcome -> {}));

      assertThat(stage).failsWithin(Duration.ofSeconds(30));
      assertThat(stage).isCancelled();
    }
  }
}
