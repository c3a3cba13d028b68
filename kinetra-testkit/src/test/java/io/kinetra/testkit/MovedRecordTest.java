package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An old release moves records that have an appended component, and the new release returns. */
class MovedRecordTest {
  private enum Storage {
    DURABLE,
    /** A plain actor that restores its checkpoint in each activation. */
    CHECKPOINT,
    /** A plain actor whose state moves, and which also saves it. */
    MOVED_CHECKPOINT,
    MEMORY,
    /** The moved state is text, so no probe finds its type. */
    BASE64
  }

  interface Chest<I> {
    Map<String, I> slots();
  }

  record OldItem(String type) {}

  record NewItem(String type, int level) {}

  record DivergedItem(String type, String color) {}

  record OldChest(Map<String, OldItem> slots) implements Chest<OldItem> {}

  record NewChest(Map<String, NewItem> slots) implements Chest<NewItem> {}

  record DivergedChest(Map<String, DivergedItem> slots) implements Chest<DivergedItem> {}

  private record Release<I, S extends Chest<I>>(
      Codec<S> codec, Supplier<S> initialState, Function<String, I> itemFactory) {
    /** Applies {@code command}, such as "move hand bank", in place. */
    S applyCommand(S state, String command) {
      Map<String, I> slots = state.slots();
      for (String step : command.split(", ", -1)) {
        String[] words = step.split(" ", -1);
        switch (words[0]) {
          case "put" -> slots.put(words[1], itemFactory.apply(words[2]));
          case "move" -> slots.put(words[2], slots.remove(words[1]));
          case "remove" -> slots.remove(words[1]);
          case "swap" -> slots.put(words[1], slots.put(words[2], slots.get(words[1])));
          default -> {}
        }
      }
      return state;
    }

    ActorKind<String, String> createKind(Storage storage) {
      if (storage != Storage.DURABLE) {
        return ActorKind.of(
                "chest", Codecs.STRING, Codecs.STRING, () -> new PlainChest<>(this, storage))
            .withActivationOnDemand();
      }
      return DurableKind.<S, String, String>of(
              "chest",
              codec,
              initialState,
              Codecs.STRING,
              Codecs.STRING,
              () ->
                  (context, command, reply) -> {
                    S state = applyCommand(context.getState(), command.replace("later ", ""));
                    if (command.startsWith("later")) {
                      context.setState(state);
                    } else {
                      context.persist(state);
                    }
                    reply.send(formatChest(state));
                  })
          .toKind();
    }
  }

  private static final class PlainChest<S extends Chest<?>> implements Actor<String, String> {
    private final Release<?, S> release;
    private final Storage storage;
    private S state;
    private boolean isRestored;

    PlainChest(Release<?, S> release, Storage storage) {
      this.release = release;
      this.storage = storage;
      state = release.initialState().get();
    }

    @Override
    public void onMessage(
        ActorContext<String, String> context, String command, Reply<String> reply) {
      if (storage == Storage.MEMORY || storage == Storage.BASE64) {
        reply.send(formatChest(release.applyCommand(state, command)));
        return;
      }
      Checkpoints<S> checkpoints = new Checkpoints<>(context, release.codec());
      if (isRestored) {
        checkpoints.save(
            release.applyCommand(state, command), isDurable -> reply.send(formatChest(state)));
      } else {
        checkpoints.restore(
            stored -> {
              state = stored.orElse(state);
              isRestored = true;
              onMessage(context, command, reply);
            });
      }
    }

    @Override
    public byte[] saveState() {
      byte[] bytes = Codecs.toBytes(release.codec(), state);
      return storage == Storage.CHECKPOINT
          ? null
          : storage == Storage.BASE64 ? Base64.getEncoder().encode(bytes) : bytes;
    }

    @Override
    public void restoreState(byte[] bytes) {
      if (storage == Storage.BASE64 && bytes.length == 0) {
        throw new IllegalArgumentException("the state has length=0");
      }
      state =
          Codecs.fromBytes(
              release.codec(),
              storage == Storage.BASE64
                  ? Base64.getDecoder().decode(new String(bytes, StandardCharsets.US_ASCII))
                  : bytes);
      isRestored = true;
    }
  }

  private static final Release<OldItem, OldChest> OLD =
      new Release<>(
          Codecs.forType(OldChest.class), () -> new OldChest(new TreeMap<>()), OldItem::new);
  private static final Release<NewItem, NewChest> NEW =
      new Release<>(
          Codecs.forType(NewChest.class),
          () -> new NewChest(new TreeMap<>()),
          type -> new NewItem(type, type.length()));
  private static final Release<DivergedItem, DivergedChest> DIVERGED =
      new Release<>(
          Codecs.forType(DivergedChest.class),
          () -> new DivergedChest(new TreeMap<>()),
          type -> new DivergedItem(type, "red"));

  private SimulatedCluster cluster;
  private ActorKind<String, String> kind;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private static String formatChest(Chest<?> chest) {
    return new TreeMap<>(chest.slots()).toString().replaceAll("\\w+Item|type=|level=", "");
  }

  private String sendCommand(String command) {
    Outcome<String> outcome = cluster.ask(0, kind.getRef("a"), command);
    return outcome instanceof Outcome.Ok<String> ok ? ok.value() : outcome.toString();
  }

  private void deployRelease(Release<?, ?> release, Storage storage) {
    kind = release.createKind(storage);
    for (int node : new int[] {0, 1}) {
      cluster
          .leave(node)
          .runUntil("the drain", Duration.ofSeconds(30), () -> !cluster.isRunning(node));
      cluster.restart(node).runFor(Duration.ofSeconds(3));
    }
  }

  private void fillAndRollBack(Storage storage) {
    kind = NEW.createKind(storage);
    cluster =
        SimulatedCluster.builder(1, 2)
            .addApplication(new InMemoryCheckpointStore())
            .addApplication(builder -> builder.addKind(kind))
            .start();
    cluster.runFor(Duration.ofSeconds(2));
    sendCommand("put hand sword, put bag axe, put belt dagger");
    deployRelease(OLD, storage);
  }

  @ParameterizedTest
  @EnumSource
  void componentsFollowMovesAndSwaps(Storage storage) {
    fillAndRollBack(storage);
    sendCommand("swap hand bag");
    sendCommand("move bag bank, put belt knife");
    deployRelease(NEW, storage);

    assertThat(sendCommand("show")).isEqualTo("{bank=[sword, 5], belt=[knife, 6], hand=[axe, 3]}");
  }

  @Test
  @ExpectedToFail(
      value = "F21: nothing encodes a state in memory between a removal and an addition",
      withExceptions = AssertionError.class)
  void recordThatIsAddedAfterARemovalInMemoryGetsNoComponents() {
    fillAndRollBack(Storage.MEMORY);
    sendCommand("remove hand");
    sendCommand("put hand spoon");
    deployRelease(NEW, Storage.MEMORY);

    assertThat(sendCommand("show")).contains("hand=[spoon, 0]");
  }

  @Test
  void ambiguousPersistIsRefusedAndLosesNothing() {
    fillAndRollBack(Storage.DURABLE);
    assertThat(sendCommand("move hand bank, put hand spoon")).contains("does not know");
    sendCommand("move hand bank");
    sendCommand("put hand spoon");
    deployRelease(NEW, Storage.DURABLE);

    assertThat(sendCommand("show"))
        .isEqualTo("{bag=[axe, 3], bank=[sword, 5], belt=[dagger, 6], hand=[spoon, 0]}");
  }

  @Test
  void ambiguityCostsNoUnsavedChange() {
    fillAndRollBack(Storage.DURABLE);
    sendCommand("later move hand bank, put hand spoon");
    sendCommand("move bag box");
    deployRelease(NEW, Storage.DURABLE);

    assertThat(sendCommand("show")).contains("bank=[sword, 5]", "box=[axe, 3]", "hand=[spoon");
  }

  @Test
  void componentsOfARolledBackReleaseDoNotReachADivergedOne() {
    fillAndRollBack(Storage.BASE64);
    deployRelease(DIVERGED, Storage.BASE64);

    assertThat(sendCommand("show")).contains("hand=[sword, color=null]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkpointOfAMovedStateFollowsASwap(boolean isFirstSave) {
    fillAndRollBack(Storage.MOVED_CHECKPOINT);
    if (!isFirstSave) {
      sendCommand("show");
    }
    sendCommand("swap hand bag");
    kind = NEW.createKind(Storage.MOVED_CHECKPOINT);
    cluster.crash(0, 1).restart(0, 1).runUntilConverged(Duration.ofSeconds(60));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(sendCommand("show")).contains("hand=[axe, 3]");
  }
}
