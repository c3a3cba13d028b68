package io.kinetra.core.data.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.core.actor.Input;
import io.kinetra.core.data.hosting.RunQueue.Speed;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunQueuesTest {
  private static final long FAST_NANOS = 500;
  private static final long SLOW_NANOS = 5_000_000;
  private static final ActorKind<Long, Long> KIND =
      ActorKind.of("kind", Codecs.LONG, Codecs.LONG, () -> (context, message, reply) -> {});

  private final HostedKind hostedKind = new HostedKind(KIND, null);
  private static final int ALL_CLASSES =
      RunQueues.SERIAL | RunQueues.PARALLEL | RunQueues.SLOW_PARALLEL;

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

    assertThat(queues.selectQueue(/* isFastOnly= */ true, ALL_CLASSES).speed).isEqualTo(Speed.FAST);
    assertThat(queues.selectQueue(/* isFastOnly= */ false, ALL_CLASSES).speed)
        .isEqualTo(Speed.MEDIUM);
  }

  @Test
  void batchKeepsTheOrderOfEachActorWhenItsInputsMoveToAMailbox() {
    List<HostedActor> actors = List.of(createActor(), createActor(), createActor());
    List<List<Input>> expected = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    SeededRandom random = new SeededRandom(1);
    InputBatch batch = queues.serialBatch;
    for (int step = 0; step < 20_000; step++) {
      int index = random.nextInt(actors.size());
      int addPercent = step / 2_000 % 2 == 0 ? 70 : 25;
      if (random.nextInt(50) == 0) {
        ActorMailbox mailbox = new ActorMailbox(actors.get(index));
        batch.moveInputs(mailbox);
        expected.get(index).forEach(input -> assertThat(mailbox.poll(false)).isSameAs(input));
        expected.get(index).clear();
        assertThat(mailbox.getCount()).isZero();
      } else if (random.nextInt(100) < addPercent && batch.count < InputBatch.CAPACITY) {
        Input input = new Input.Message(new byte[0], false);
        batch.add(actors.get(index), input);
        expected.get(index).add(input);
      } else if (batch.count > 0) {
        List<Input> waiting = expected.get(actors.indexOf(batch.getActor(0)));
        Input input = batch.removeFirstInput();
        if (input != null) {
          assertThat(input).isSameAs(waiting.remove(0));
        }
      }
    }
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
