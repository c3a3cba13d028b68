package io.kinetra.recording;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import org.junit.jupiter.api.Test;

class ActorBaselineTest {
  private static final int ACTOR_COUNT = 10_000;

  private static void addEvent(ActorBaseline baseline, long token, ActorEvent event) {
    baseline.onActor(0, "kind", ActorKey.of("kind", "name-" + token), token, 1, event, null);
  }

  @Test
  void holdsEachActivationWhoseLastEventLeftItRunningOnce() {
    ActorBaseline baseline = new ActorBaseline();
    for (long token = 1; token <= ACTOR_COUNT; token++) {
      addEvent(baseline, token, ActorEvent.STARTED);
    }
    for (long token = 2; token <= ACTOR_COUNT; token++) {
      addEvent(baseline, token, token % 2 == 0 ? ActorEvent.SUSPENDED : ActorEvent.LOST);
    }
    addEvent(baseline, 2, ActorEvent.RESUMED);
    addEvent(baseline, 2, ActorEvent.STARTED);
    ActorBaseline expected = new ActorBaseline();
    addEvent(expected, 1, ActorEvent.STARTED);
    addEvent(expected, 2, ActorEvent.STARTED);

    assertThat(baseline.takePayload().toByteArray())
        .isNotEmpty()
        .isEqualTo(expected.takePayload().toByteArray());
  }
}
