package io.kinetra.core.data.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.core.data.hosting.RunQueue.Speed;
import org.junit.jupiter.api.Test;

class RunQueuesTest {
  private static final long FAST_NANOS = 500;
  private static final long SLOW_NANOS = 5_000_000;
  private static final ActorKind<Long, Long> KIND =
      ActorKind.of("kind", Codecs.LONG, Codecs.LONG, () -> (context, message, reply) -> {});

  private final HostedKind hostedKind = new HostedKind(KIND, null, null);
  private final RunQueues queues = new RunQueues(250_000);

  @Test
  void actorIsFastAgainAfterItsFirstSlowTurnButNotAfterItsSecond() {
    assertThat(getSpeed(FAST_NANOS, SLOW_NANOS)).isEqualTo(Speed.SLOW);
    assertThat(getSpeed(FAST_NANOS, SLOW_NANOS, FAST_NANOS)).isEqualTo(Speed.FAST);
    assertThat(getSpeed(FAST_NANOS, SLOW_NANOS, FAST_NANOS, SLOW_NANOS, FAST_NANOS, FAST_NANOS))
        .isEqualTo(Speed.SLOW);
  }

  @Test
  void fastTurnsPassASlowerQueueOnlyBetweenPolls() {
    queues.add(new ActorMailbox(createActor(20_000)), 0);
    queues.add(new ActorMailbox(createActor(FAST_NANOS)), 0);

    assertThat(queues.selectQueue(/* isFastOnly= */ true, true, true).speed).isEqualTo(Speed.FAST);
    assertThat(queues.selectQueue(/* isFastOnly= */ false, true, true).speed)
        .isEqualTo(Speed.MEDIUM);
  }

  private Speed getSpeed(long... turnNanos) {
    return queues.getQueue(createActor(turnNanos), true).speed;
  }

  private HostedActor createActor(long... turnNanos) {
    HostedActor actor = new HostedActor(hostedKind, KIND.getRef("name").key(), null);
    for (long nanos : turnNanos) {
      actor.addTurn(0, nanos, 1, 1);
    }
    return actor;
  }
}
