package io.kinetra.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FencesTest {
  private final Fences fences = new Fences();

  @Test
  void acceptsALowerTokenOnlyForARequestThatFollowedTheHigherOne() {
    Fences.Fence fence = fences.acquireFence("match/a");
    long earlierVersion = fence.getVersion();
    assertThat(fence.tryAcceptUpdate(9)).isTrue();

    assertThat(fence.tryAcceptUpdate(8)).isFalse();
    assertThat(fence.tryAcceptReply(8, earlierVersion)).isFalse();
    assertThat(fence.tryAcceptReply(8, fence.getVersion())).isTrue();
    assertThat(fence.tryAcceptUpdate(8)).isTrue();
  }

  @Test
  void forgetsOnlyTheOldestIdleFences() {
    fences.acquireFence("used").tryAcceptUpdate(1);
    for (int index = 0; index < 100; index++) {
      Fences.Fence fence = fences.acquireFence("idle" + index);
      fence.tryAcceptUpdate(1);
      fences.releaseFence(fence);
    }

    assertThat(
            Stream.of("used", "idle0", "idle99")
                .map(actor -> fences.acquireFence(actor).getToken()))
        .containsExactly(1L, 0L, 1L);
  }
}
