package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Confirmed checkpoints through deploys and rollbacks that change their actor or their type. */
class CheckpointReleasesTest {
  record Coins(long coins) {}

  record Gems(long coins, long gems) {}

  record OldChest(List<Coins> bags) {}

  record NewChest(List<Gems> bags) {}

  private static final Codec<Coins> COINS = Codecs.forType(Coins.class);
  private static final Codec<Gems> GEMS = Codecs.forType(Gems.class);

  /** Writes the bytes of {@link #COINS} without a schema. */
  private static final Codec<Coins> HAND_WRITTEN =
      Codecs.of(
          (value, writer) -> writer.writeInt(1).writeSignedVarLong(value.coins()),
          reader -> new Coins(1));

  private SimulatedCluster cluster;
  private ActorKind<Boolean, String> release;

  /** The state that the next message saves, or null. */
  private Object nextState;

  private int reminderCount;

  /** Restores at its first message, unless its state has moved. */
  private final class PlainActor<S> implements Actor<Boolean, String> {
    private final Codec<S> codec;
    private final Codec<S> movedCodec;
    private S state;

    PlainActor(Codec<S> codec, Codec<S> movedCodec) {
      this.codec = codec;
      this.movedCodec = movedCodec;
    }

    @Override
    public void onMessage(
        ActorContext<Boolean, String> context, Boolean message, Reply<String> reply) {
      Checkpoints<S> checkpoints = new Checkpoints<>(context, codec);
      if (nextState != null) {
        state = getNextState();
        checkpoints.save(state, isDurable -> reply.send("saved"));
      } else if (state == null) {
        checkpoints.restore(
            stored -> {
              state = stored.orElseThrow();
              reply.send(state.toString());
            });
      } else {
        reply.send(state.toString());
      }
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(movedCodec, state);
    }

    @Override
    public void restoreState(byte[] bytes) {
      state = Codecs.fromBytes(movedCodec, bytes);
    }
  }

  @SuppressWarnings("unchecked")
  private <S> S getNextState() {
    return (S) nextState;
  }

  private <S> ActorKind<Boolean, String> createPlainKind(Codec<S> codec, Codec<S> movedCodec) {
    return ActorKind.of(
            "account", Codecs.BOOLEAN, Codecs.STRING, () -> new PlainActor<>(codec, movedCodec))
        .withActivationOnDemand();
  }

  private <S> ActorKind<Boolean, String> createDurableKind(Codec<S> codec, S initialState) {
    return DurableKind.<S, Boolean, String>of(
            "account",
            codec,
            () -> initialState,
            Codecs.BOOLEAN,
            Codecs.STRING,
            () ->
                (context, message, reply) -> {
                  if (nextState != null) {
                    context.persist(getNextState());
                  }
                  reply.send(context.getState().toString());
                })
        .toKind();
  }

  /** Sets a reminder that deletes the state and throws, and cancels it in its next activation. */
  private static final class FailingDeleter implements DurableActor<Coins, Boolean, String> {
    @Override
    public void onStart(DurableContext<Coins, Boolean, String> context, StartReason reason) {
      context.cancelReminder("delete");
    }

    @Override
    public void onMessage(
        DurableContext<Coins, Boolean, String> context, Boolean message, Reply<String> reply) {
      context.setReminder("delete", context.getWallTime().plusSeconds(1));
      reply.send("done");
    }

    @Override
    public void onReminder(
        DurableContext<Coins, Boolean, String> context, String name, Instant dueTime) {
      context.deleteState();
      throw new IllegalStateException("planted");
    }
  }

  private void startAndSave(ActorKind<Boolean, String> kind, Object state) {
    release = kind;
    cluster =
        SimulatedCluster.builder(1, 2)
            .addApplication(new InMemoryCheckpointStore())
            .addApplication(builder -> builder.addKind(release))
            .start();
    cluster.runFor(Duration.ofSeconds(2));
    exchangeState(state);
  }

  private void deploy(ActorKind<Boolean, String> kind, int... nodes) {
    release = kind;
    for (int node : nodes) {
      cluster
          .forceLeave(node)
          .runUntil("the drain", Duration.ofSeconds(30), () -> !cluster.isRunning(node));
      cluster.restart(node).runFor(Duration.ofSeconds(3));
    }
  }

  private void restartAll(ActorKind<Boolean, String> kind) {
    release = kind;
    cluster
        .crash(0, 1)
        .restart(0, 1)
        .runUntilConverged(Duration.ofSeconds(60))
        .runFor(Duration.ofSeconds(5));
  }

  private String exchangeState(Object state) {
    nextState = state;
    Outcome<String> outcome = cluster.ask(0, release.getRef("a"), true);
    return outcome instanceof Outcome.Ok<String> ok ? ok.value() : outcome.toString();
  }

  @Test
  void refusesANodeOnWhichAMovableKindIsDurable() {
    startAndSave(createPlainKind(COINS, COINS).withState(COINS), new Coins(500));

    deploy(createDurableKind(COINS, new Coins(0)), 1);

    var views = cluster.getEvents().getViewChanges();
    assertThat(views.get(views.size() - 1).memberCount()).isOne();
    cluster.crash(1);
  }

  @Test
  void neverWritesAPlainActorsMovedStateAsADurableOne() {
    Codec<Coins> handWritten =
        Codecs.of((value, writer) -> COINS.encode(new Coins(1), writer), reader -> new Coins(1));
    startAndSave(createPlainKind(COINS, handWritten), new Coins(500));

    deploy(createDurableKind(COINS, new Coins(0)), 0, 1);

    assertThat(exchangeState(null)).isEqualTo("Coins[coins=500]");
  }

  /** Each message adds 100 coins and sets a reminder, with a write only if it is true. */
  private ActorKind<Boolean, String> createPayingKind() {
    return DurableKind.<Coins, Boolean, String>of(
            "account",
            COINS,
            () -> new Coins(0),
            Codecs.BOOLEAN,
            Codecs.STRING,
            () ->
                new DurableActor<>() {
                  @Override
                  public void onMessage(
                      DurableContext<Coins, Boolean, String> context,
                      Boolean isPersisted,
                      Reply<String> reply) {
                    context.setState(new Coins(context.getState().coins() + 100));
                    if (isPersisted) {
                      context.setReminder("bonus", context.getWallTime().plusSeconds(200));
                    }
                    reply.send(context.getState().toString());
                  }

                  @Override
                  public void onReminder(
                      DurableContext<Coins, Boolean, String> context, String name, Instant time) {
                    reminderCount++;
                  }
                })
        .toKind();
  }

  private Outcome<String> payOnce() {
    return cluster.call(
        0, (system, callback) -> system.askOnce(release.getRef("a"), "order", true, callback));
  }

  @ParameterizedTest
  @ValueSource(strings = {"restore", "move", "none"})
  void keepsKeysAndRemindersThroughTheSaveOfAPlainRelease(String stepBeforeSave) {
    startAndSave(createPayingKind(), null);
    payOnce();
    restartAll(createPlainKind(COINS, COINS));
    if (!stepBeforeSave.equals("none")) {
      exchangeState(null);
    }
    if (stepBeforeSave.equals("move")) {
      deploy(release, 0, 1);
    }

    exchangeState(new Coins(1_000));
    assertThat(exchangeState(new Coins(1_001))).isEqualTo("saved");
    restartAll(createPayingKind());
    cluster.runFor(Duration.ofSeconds(250));

    assertThat(reminderCount).isOne();
    assertThat(payOnce())
        .isInstanceOfSatisfying(
            Outcome.Ok.class, ok -> assertThat(ok.value()).isEqualTo("Coins[coins=200]"));
  }

  @Test
  void writesTheUnsavedChangesThatAPlainReleaseCannotTake() {
    startAndSave(createPayingKind(), null);
    int host = cluster.findNode(((Outcome.Ok<String>) payOnce()).host());
    ActorKind<Boolean, String> plain =
        ActorKind.<Boolean, String>of(
                "account",
                Codecs.BOOLEAN,
                Codecs.STRING,
                () ->
                    (context, message, reply) ->
                        new Checkpoints<>(context, COINS)
                            .restore(stored -> reply.send(stored.orElseThrow().toString())))
            .withActivationOnDemand();
    deploy(plain, 1 - host);
    cluster.ask(host, release.getRef("a"), false);

    deploy(plain, host);

    assertThat(exchangeState(null)).isEqualTo("Coins[coins=300]");
  }

  @Test
  void refusesToReadARecordWithAScalarCodec() {
    startAndSave(createDurableKind(COINS, new Coins(0)), new Coins(500));

    restartAll(createDurableKind(Codecs.LONG, 0L));

    assertThat(exchangeState(2L)).contains("START_FAILED");
  }

  @Test
  void movesTheComponentsThatAnOldReleaseOnlyRestored() {
    startAndSave(createPlainKind(GEMS, GEMS), new Gems(1, 700));
    restartAll(createPlainKind(COINS, COINS));
    exchangeState(null);

    deploy(createPlainKind(GEMS, GEMS), 0, 1);

    assertThat(exchangeState(null)).isEqualTo("Gems[coins=1, gems=700]");
  }

  @Test
  void savesNoStateThatAnOldReleaseRestoredAndMovedWithoutItsComponents() {
    startAndSave(createPlainKind(GEMS, GEMS), new Gems(1, 700));
    restartAll(createPlainKind(COINS, HAND_WRITTEN));
    exchangeState(null);

    deploy(createPlainKind(GEMS, GEMS), 0, 1);

    assertThat(exchangeState(new Gems(2, 0))).contains("Unknown");
    assertThat(exchangeState(null)).isEqualTo("Gems[coins=1, gems=700]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void savesAStateThatMovedWholeThroughAnOldRelease(boolean isRestored) {
    startAndSave(createPlainKind(GEMS, GEMS), new Gems(0, 7));
    if (isRestored) {
      restartAll(release);
      exchangeState(null);
    }
    deploy(createPlainKind(COINS, COINS), 0, 1);
    exchangeState(new Coins(1));

    deploy(createPlainKind(GEMS, GEMS), 0, 1);

    assertThat(exchangeState(null)).isEqualTo("Gems[coins=1, gems=7]");
    assertThat(exchangeState(new Gems(2, 7))).isEqualTo("saved");
  }

  @Test
  void readsADurableStateThatItMustNotReplace() {
    NewChest chest = new NewChest(List.of(new Gems(1, 5)));
    startAndSave(createDurableKind(Codecs.forType(NewChest.class), chest), chest);
    OldChest empty = new OldChest(List.of());

    restartAll(createDurableKind(Codecs.forType(OldChest.class), empty));

    assertThat(exchangeState(empty)).contains("cannot be replaced");
    assertThat(exchangeState(null)).isEqualTo("OldChest[bags=[Coins[coins=1]]]");
  }

  @Test
  void remembersADecisionToDiscardThroughRestartsOfAllNodes() {
    NewChest chest = new NewChest(List.of(new Gems(1, 5)));
    startAndSave(createDurableKind(Codecs.forType(NewChest.class), chest), chest);
    OldChest changed = new OldChest(List.of(new Coins(2)));

    cluster.discardNewComponents().runFor(Duration.ofSeconds(2));
    restartAll(createDurableKind(Codecs.forType(OldChest.class), changed));
    restartAll(release);

    assertThat(exchangeState(changed)).isEqualTo(changed.toString());
  }

  @Test
  void restoresNoCheckpointIntoAPlainActorThatCouldNotSaveIt() {
    Codec<NewChest> newCodec = Codecs.forType(NewChest.class);
    Codec<OldChest> oldCodec = Codecs.forType(OldChest.class);
    startAndSave(createPlainKind(newCodec, newCodec), new NewChest(List.of(new Gems(1, 5))));

    restartAll(createPlainKind(oldCodec, oldCodec));
    assertThat(exchangeState(null)).doesNotContain("OldChest");
    restartAll(createPlainKind(newCodec, newCodec));

    assertThat(cluster.getEvents().getApplicationFailures().toString())
        .contains("state.bags[].gems");
    assertThat(exchangeState(null)).contains("gems=5");
  }

  @Test
  void savesNoStateThatArrivedWholeOnAnOldReleaseAndLeftWithoutItsComponents() {
    startAndSave(createPlainKind(GEMS, GEMS), new Gems(1, 700));
    deploy(createPlainKind(COINS, HAND_WRITTEN), 0, 1);
    exchangeState(new Coins(2));

    deploy(createPlainKind(GEMS, GEMS), 0, 1);

    assertThat(exchangeState(new Gems(3, 0))).contains("Unknown");
    assertThat(exchangeState(null)).isEqualTo("Gems[coins=2, gems=700]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clearsTheOutermostComponentsOnlyInADeletion(boolean isDeleted) {
    ActorKind<Boolean, String> newKind = createDurableKind(GEMS, new Gems(0, 0));
    startAndSave(newKind, new Gems(100, 700));
    restartAll(
        DurableKind.<Coins, Boolean, String>of(
                "account",
                COINS,
                () -> new Coins(0),
                Codecs.BOOLEAN,
                Codecs.STRING,
                () ->
                    (context, message, reply) -> {
                      if (isDeleted) {
                        context.deleteState();
                      }
                      context.persist(new Coins(0));
                      reply.send("reset");
                    })
            .toKind());

    assertThat(exchangeState(null)).isEqualTo("reset");
    restartAll(newKind);

    assertThat(exchangeState(null)).isEqualTo(new Gems(0, isDeleted ? 0 : 700).toString());
  }

  @Test
  void keepsAppendedComponentsIfADeletionIsTakenBack() {
    ActorKind<Boolean, String> newKind = createDurableKind(GEMS, new Gems(0, 0));
    startAndSave(newKind, new Gems(5, 700));
    restartAll(
        DurableKind.of(
                "account",
                COINS,
                () -> new Coins(0),
                Codecs.BOOLEAN,
                Codecs.STRING,
                FailingDeleter::new)
            .toKind());

    exchangeState(null);
    cluster.runFor(Duration.ofSeconds(5));
    restartAll(newKind);

    assertThat(cluster.getEvents().getApplicationFailures()).isNotEmpty();
    assertThat(exchangeState(null)).isEqualTo("Gems[coins=5, gems=700]");
  }
}
