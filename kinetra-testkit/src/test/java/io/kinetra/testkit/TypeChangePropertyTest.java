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
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.testkit.GeneratedTypes.Component;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Predicts every outcome of random deploys, rollbacks and writes from the rules of "Change a type"
 * in docs/upgrades.md, and compares a simulated cluster with that prediction.
 */
class TypeChangePropertyTest {
  private static final long FIRST_SEED = Long.getLong("kinetra.first_history", 1);
  private static final int HISTORY_COUNT = Integer.getInteger("kinetra.history_count", 25);
  private static final int STEP_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  enum Storage {
    TYPED,
    WRAPPED,
    DURABLE
  }

  /** What a release finds in a state. */
  private enum Finding {
    MISREAD,
    UNSUPPORTED_VALUE,
    OUTERMOST_COMPONENT,
    NESTED_COMPONENT
  }

  @ParameterizedTest
  @EnumSource
  void behavesAsTheRulesPredict(Storage storage, @TempDir Path directory) throws Exception {
    List<GeneratedTypes> histories =
        LongStream.range(FIRST_SEED, FIRST_SEED + HISTORY_COUNT)
            .mapToObj(GeneratedTypes::new)
            .toList();
    Map<String, Integer> outcomeCounts = new TreeMap<>();
    try (URLClassLoader unused = GeneratedTypes.compileAll(histories, directory)) {
      for (int index = 0; index < histories.size(); index++) {
        new Run(storage, histories.get(index), FIRST_SEED + index, outcomeCounts).runSteps();
      }
    }

    System.out.println(storage + " " + outcomeCounts);
    assertThat(outcomeCounts).containsKeys("discarded", "refused", "misread", "unsupported");
    assertThat(outcomeCounts.containsKey("kept")).isEqualTo(storage != Storage.WRAPPED);
  }

  private static final class Run {
    private final Storage storage;
    private final GeneratedTypes types;
    private final Map<String, Integer> outcomeCounts;
    private final Random random;
    private final List<String> steps = new ArrayList<>();
    private final int[] releasesByNode = new int[2];
    private final SimulatedCluster cluster;

    /** The release of both nodes between two steps. */
    private int release;

    /** The model of the whole state, with the components that {@link #release} does not know. */
    private Map<String, Object> expected = Map.of();

    /** Whether a decision to discard is younger than the process that stored the state. */
    private boolean isStoredStateCovered;

    /** The record that the next message writes, or null. */
    private Object nextState;

    Run(Storage storage, GeneratedTypes types, long seed, Map<String, Integer> outcomeCounts) {
      this.storage = storage;
      this.types = types;
      this.outcomeCounts = outcomeCounts;
      random = new Random(seed * 31 + storage.name().length());
      release = GeneratedTypes.RELEASE_COUNT - 1 - random.nextInt(2);
      releasesByNode[0] = releasesByNode[1] = release;
      cluster =
          SimulatedCluster.builder(seed, 2)
              .addApplication(new InMemoryCheckpointStore())
              .addNodeApplication(
                  node -> builder -> builder.addKind(createKind(releasesByNode[node])))
              .start();
    }

    void runSteps() {
      try (cluster) {
        cluster.runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(2));
        writeState();
        for (int step = 0; step < STEP_COUNT; step++) {
          deployRelease(random.nextInt(GeneratedTypes.RELEASE_COUNT), random.nextInt(3) == 0);
          checkState();
          if (random.nextInt(3) > 0) {
            writeState();
            checkState();
          }
        }
      }
    }

    private String describeRun() {
      return storage + " " + types + " " + steps + " " + expected;
    }

    private void countOutcome(String name) {
      outcomeCounts.merge(name, 1, Integer::sum);
    }

    private Set<Finding> listFindings(int reader) {
      Set<Finding> findings = EnumSet.noneOf(Finding.class);
      int reordered = types.root.reorderedRelease;
      if ((reader >= reordered) != (release >= reordered)) {
        findings.add(Finding.MISREAD);
      }
      addFindings(types.root, expected, reader, findings);
      return findings;
    }

    private void addFindings(
        Component record, Map<String, Object> values, int reader, Set<Finding> findings) {
      for (Component part : record.children) {
        Object value = values.get(part.id);
        if (value != null && part.addedRelease > reader) {
          findings.add(
              record.id.equals(types.root.id)
                  ? Finding.OUTERMOST_COMPONENT
                  : Finding.NESTED_COMPONENT);
        } else if (value != null
            && GeneratedTypes.isExtended(value)
            && part.extendedRelease > reader) {
          findings.add(Finding.UNSUPPORTED_VALUE);
        }
        GeneratedTypes.listElements(values, part)
            .forEach(element -> addFindings(part, element, reader, findings));
      }
    }

    /** Returns {@code values} without the components that {@code reader} cannot keep. */
    private Map<String, Object> discardComponents(
        Component record, Map<String, Object> values, int reader, boolean keepsUnknown) {
      Map<String, Object> result = new LinkedHashMap<>(values);
      for (Component part : record.children) {
        if (part.addedRelease > reader && !keepsUnknown) {
          result.remove(part.id);
        } else if (!GeneratedTypes.listElements(values, part).isEmpty()) {
          result.put(
              part.id,
              GeneratedTypes.listElements(values, part).stream()
                  .map(element -> discardComponents(part, element, reader, false))
                  .toList());
        }
      }
      return result;
    }

    private void deployRelease(int next, boolean discards) {
      steps.add("deploy " + next + (discards ? " with discard" : ""));
      Set<Finding> findings = listFindings(next);
      boolean losesComponents =
          findings.contains(Finding.NESTED_COMPONENT)
              || (storage == Storage.WRAPPED && findings.contains(Finding.OUTERMOST_COMPONENT));
      String outcome = "accepted";
      if (findings.contains(Finding.MISREAD)) {
        outcome = "misread";
      } else if (storage != Storage.DURABLE && findings.contains(Finding.UNSUPPORTED_VALUE)) {
        outcome = "unsupported";
      } else if (storage != Storage.DURABLE && losesComponents) {
        outcome = discards ? "discarded" : "refused";
      }
      countOutcome(outcome);
      if (discards) {
        cluster.discardNewComponents();
        isStoredStateCovered = true;
      }

      String obstacle = tryRestartNode(0, next);
      obstacle = obstacle == null ? tryRestartNode(1, next) : obstacle;

      if (outcome.equals("accepted") || outcome.equals("discarded")) {
        assertThat(obstacle).as(describeRun()).isNull();
        release = next;
        if (storage != Storage.DURABLE) {
          expected = discardComponents(types.root, expected, next, storage == Storage.TYPED);
        }
      } else {
        assertThat(obstacle)
            .as(describeRun())
            .containsPattern(
                outcome.equals("refused") ? "would lose state\\S*\\.c\\d" : "misread|c\\d|bits");
        assertThat(tryRestartNode(0, release)).as(describeRun()).isNull();
        assertThat(tryRestartNode(1, release)).as(describeRun()).isNull();
      }
    }

    /** Returns why the drain has failed or the new process is refused, or null. */
    private String tryRestartNode(int node, int next) {
      if (cluster.isRunning(node)) {
        cluster
            .leave(node)
            .runUntil(
                "the drain",
                TIMEOUT,
                () -> !cluster.isRunning(node) || cluster.findDrainFailure(node).isPresent());
      }
      if (cluster.isRunning(node)) {
        String failure = cluster.findDrainFailure(node).orElseThrow().toString();
        cluster.runFor(Duration.ofSeconds(3));
        return failure;
      }
      releasesByNode[node] = next;
      cluster.restart(node).runFor(Duration.ofSeconds(3));
      var process = cluster.getProcess(node);
      if (process.getClusterState().isMember()) {
        return null;
      }
      long localNanos = process.getClock().toLocalNanos(cluster.getNowNanos());
      String blocker = process.getControlLoop().getStatus(localNanos).blocker().describe();
      cluster.crash(node);
      return blocker;
    }

    private void writeState() {
      Map<String, Object> written = types.createRecord(types.root, release);
      steps.add("write " + written);
      Set<Finding> findings = listFindings(release);
      String answer = exchangeState(types.createInstance(types.root, written, release));
      if (findings.contains(Finding.UNSUPPORTED_VALUE)) {
        assertThat(answer).as(describeRun()).contains("START_FAILED");
        return;
      }
      if (findings.contains(Finding.NESTED_COMPONENT)) {
        countOutcome(isStoredStateCovered ? "discarded" : "refused");
        if (!isStoredStateCovered) {
          assertThat(answer).as(describeRun()).containsPattern("would lose state\\S*\\.c\\d");
          return;
        }
      }
      for (Component part : types.root.children) {
        if (part.addedRelease > release && expected.containsKey(part.id)) {
          written.put(part.id, expected.get(part.id));
          countOutcome("kept");
        }
      }
      expected = written;
      isStoredStateCovered = false;
    }

    private void checkState() {
      String answer = exchangeState(null);
      if (listFindings(release).contains(Finding.UNSUPPORTED_VALUE)) {
        countOutcome("unsupported");
        assertThat(answer).as(describeRun()).contains("START_FAILED");
      } else {
        assertThat(answer)
            .as(describeRun())
            .isEqualTo(types.createInstance(types.root, expected, release).toString());
      }
    }

    private String exchangeState(Object state) {
      nextState = state;
      Outcome<String> outcome = cluster.ask(0, createKind(release).getRef("a"), true);
      cluster.runFor(Duration.ofSeconds(1));
      return outcome instanceof Outcome.Ok<String> ok ? ok.value() : outcome.toString();
    }

    @SuppressWarnings("unchecked")
    private ActorKind<Boolean, String> createKind(int kindRelease) {
      Codec<Object> codec =
          Codecs.forType((Class<Object>) types.loadClass(types.root, kindRelease));
      if (storage != Storage.DURABLE) {
        return ActorKind.of("state", Codecs.BOOLEAN, Codecs.STRING, () -> new MovingActor(codec))
            .withActivationOnDemand();
      }
      return DurableKind.<Object, Boolean, String>of(
              "state",
              codec,
              () -> types.createInstance(types.root, Map.of(), kindRelease),
              Codecs.BOOLEAN,
              Codecs.STRING,
              () ->
                  (context, message, reply) -> {
                    if (nextState != null) {
                      context.persist(nextState);
                    }
                    reply.send(context.getState().toString());
                  })
          .toKind();
    }

    private final class MovingActor implements Actor<Boolean, String> {
      private final Codec<Object> codec;
      private Object state;

      MovingActor(Codec<Object> codec) {
        this.codec = codec;
      }

      @Override
      public void onMessage(
          ActorContext<Boolean, String> context, Boolean message, Reply<String> reply) {
        state = nextState == null ? state : nextState;
        reply.send(String.valueOf(state));
      }

      @Override
      public byte[] saveState() {
        byte[] bytes = Codecs.toBytes(codec, state);
        return storage == Storage.WRAPPED ? Base64.getEncoder().encode(bytes) : bytes;
      }

      @Override
      public void restoreState(byte[] bytes) {
        state =
            Codecs.fromBytes(
                codec, storage == Storage.WRAPPED ? Base64.getDecoder().decode(bytes) : bytes);
      }
    }
  }
}
