package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request's time in its link and in the mailbox counts against its one timeout. */
class RequestDeadlineTest {
  private static final long HOLD = 0;

  private final List<Long> handledMessages = new ArrayList<>();
  private final List<Outcome<Long>> outcomes = new ArrayList<>();
  private final ActorKind<Long, Long> kind =
      ActorKind.of(
          "echo",
          Codecs.LONG,
          Codecs.LONG,
          () ->
              (context, message, reply) -> {
                if (message == HOLD) {
                  context.schedule(Duration.ofMillis(400), context.holdMessages()::cancel);
                } else {
                  handledMessages.add(message);
                }
                reply.send(message);
              });
  private final ActorRef<Long, Long> target = kind.getRef("target");
  private SimulatedCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster =
        SimulatedCluster.builder(1, 3).addApplication(builder -> builder.addKind(kind)).start();
    cluster.create(0, target, Placement.LOCAL);
    assertThat(cluster.ask(1, target, 1L)).isInstanceOf(Outcome.Ok.class);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private void ask(long message, long timeoutMillis) {
    cluster.execute(
        1, system -> system.ask(target, message, Duration.ofMillis(timeoutMillis), outcomes::add));
  }

  @Test
  void handlesOnlyTheMessagesThatOutlastAnInterruptedLink() {
    Cancellable loss = cluster.addLoss(1);
    ask(2, 500);
    cluster.execute(1, system -> system.tell(target, 3L));
    ask(4, 5_000);
    cluster.runFor(Duration.ofSeconds(1));
    loss.cancel();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(handledMessages).containsExactly(1L, 3L, 4L);
    assertThat(outcomes).hasExactlyElementsOfTypes(Outcome.Unknown.class, Outcome.Ok.class);
  }

  @Test
  void handlesNoRequestWhoseTimeoutHasEndedInTheMailbox() {
    cluster.ask(1, target, HOLD);
    ask(2, 200);
    ask(3, 800);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(handledMessages).containsExactly(1L, 3L);
  }
}
