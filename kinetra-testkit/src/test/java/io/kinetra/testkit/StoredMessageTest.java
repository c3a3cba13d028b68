package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A full restart brings another release to an undelivered message and the reply of a key. */
class StoredMessageTest {
  record Amounts(long coins, long gems) {}

  record Reordered(long gems, long coins) {}

  record Shortened(long coins) {}

  record Extended(long coins, long gems, long keys) {}

  private final List<String> credits = new ArrayList<>();
  private SimulatedCluster cluster;
  private ActorKind<?, ?> release;
  private boolean isBankFailing = true;

  /** The shop answers with its message, and passes it to the bank. */
  private <T> ActorKind<T, T> createKind(Class<T> type) {
    Codec<T> codec = Codecs.forType(type);
    return DurableKind.<Boolean, T, T>of(
            "account",
            Codecs.BOOLEAN,
            () -> true,
            codec,
            codec,
            () ->
                (context, message, reply) -> {
                  if (context.getSelf().getName().equals("shop")) {
                    context.tellDurably(context.getSelf().kind().getRef("bank"), message);
                  } else if (isBankFailing) {
                    throw new IllegalStateException("planned");
                  } else {
                    credits.add(message.toString());
                  }
                  reply.send(message);
                })
        .toKind();
  }

  private <T> Outcome<T> askShop(ActorKind<T, T> kind, T message) {
    return askShop(kind, "order", message);
  }

  private <T> Outcome<T> askShop(ActorKind<T, T> kind, String key, T message) {
    return cluster.call(
        0, (system, callback) -> system.askOnce(kind.getRef("shop"), key, message, callback));
  }

  private void storeMessageAndReply() {
    ActorKind<Amounts, Amounts> kind = createKind(Amounts.class);
    release = kind;
    cluster =
        SimulatedCluster.builder(1, 1)
            .addApplication(new InMemoryCheckpointStore())
            .addNodeApplication(node -> builder -> builder.addKind(release))
            .start()
            .runFor(Duration.ofSeconds(5));
    assertThat(askShop(kind, new Amounts(1_000, 3))).isInstanceOf(Outcome.Ok.class);
    cluster.runFor(Duration.ofSeconds(1));
  }

  private <T> ActorKind<T, T> restartWith(Class<T> type) {
    ActorKind<T, T> kind = createKind(type);
    cluster.crash(0);
    release = kind;
    isBankFailing = false;
    cluster.restart(0).runFor(Duration.ofSeconds(30));
    return kind;
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void keepsAMessageAndForgetsAReplyThatAReleaseWouldMisread() {
    storeMessageAndReply();

    ActorKind<Reordered, Reordered> kind = restartWith(Reordered.class);

    assertThat(credits).isEmpty();
    assertThat(cluster.getEvents().getApplicationFailures().toString()).contains("would misread");
    assertThat(askShop(kind, new Reordered(1_000, 3)))
        .asString()
        .startsWith("Unknown")
        .contains("no reply is retained");
    restartWith(Amounts.class);
    assertThat(credits).containsExactly("Amounts[coins=1000, gems=3]");
  }

  @Test
  void forgetsAReplyWithAComponentThatARollbackLacks() {
    storeMessageAndReply();
    ActorKind<Shortened, Shortened> kind = restartWith(Shortened.class);
    cluster.<Outcome<Shortened>>call(
        0,
        (system, callback) ->
            system.askOnce(kind.getRef("shop"), "other", new Shortened(1), callback));

    Outcome<Amounts> repeat = askShop(restartWith(Amounts.class), new Amounts(1_000, 3));

    assertThat(repeat).asString().contains("no reply is retained");
  }

  @Test
  void repeatsTheOutcomeOfAKeyWhoseMessageHasGainedOrLostAnUnsetComponent() {
    storeMessageAndReply();
    ActorKind<Extended, Extended> kind = restartWith(Extended.class);

    assertThat(askShop(kind, new Extended(1_000, 3, 0))).isInstanceOf(Outcome.Ok.class);
    assertThat(askShop(kind, new Extended(1_000, 3, 1))).asString().contains("other bytes");
    askShop(kind, "later", new Extended(5, 0, 0));
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(askShop(restartWith(Amounts.class), "later", new Amounts(5, 0)))
        .isInstanceOf(Outcome.Ok.class);
    assertThat(credits).hasSize(2);
  }

  @Test
  void deliversAMessageToAReleaseThatHasAppendedAComponent() {
    storeMessageAndReply();

    restartWith(Extended.class);
    ActorKind<Amounts, Amounts> kind = restartWith(Amounts.class);

    assertThat(credits).containsExactly("Extended[coins=1000, gems=3, keys=0]");
    assertThat(askShop(kind, new Amounts(1_000, 3)))
        .asString()
        .startsWith("Ok")
        .contains("coins=1000");
  }
}
