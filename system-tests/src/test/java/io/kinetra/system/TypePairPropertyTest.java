package io.kinetra.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.system.PairRelease.Storage;
import io.kinetra.system.TypePair.Leaf;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One release writes a value, another reads and rewrites it, and the first one returns. Whatever
 * their types and the storage, the value is read as it was meant, or is refused, and it is kept.
 */
class TypePairPropertyTest {
  private static final long FIRST_SEED = Long.getLong("kinetra.first_pair", 0);

  /** Each round has every change once as a deploy, and once as a rollback. */
  private static final int ROUND_COUNT = Integer.getInteger("kinetra.pair_round_count", 1);

  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final List<TypePair> PAIRS = new ArrayList<>();
  private static URLClassLoader loader;

  private static long[] listSeeds(int changeCount) {
    return LongStream.range(FIRST_SEED, FIRST_SEED + 2L * ROUND_COUNT * changeCount).toArray();
  }

  @BeforeAll
  static void generatePairs(@TempDir Path directory) throws Exception {
    List<RecordPairs> generators =
        LongStream.of(listSeeds(RecordPairs.Change.values().length))
            .mapToObj(RecordPairs::new)
            .toList();
    loader = RecordPairs.compileAll(generators, directory);
    for (RecordPairs generator : generators) {
      PAIRS.add(generator.createPair(loader));
    }
    for (long seed : listSeeds(ProtobufPairs.Change.values().length)) {
      PAIRS.add(new ProtobufPairs(seed).createPair());
    }
  }

  @AfterAll
  static void closeLoader() throws Exception {
    PAIRS.clear();
    loader.close();
  }

  @ParameterizedTest
  @EnumSource
  void readsAValueAsItWasMeantOrRefusesAndKeepsIt(Storage storage) {
    SoftAssertions assertions = new SoftAssertions();
    for (TypePair pair : PAIRS) {
      assertions.check(() -> new Run(pair, storage).runDeployAndRollback());
    }
    assertions.assertAll();
  }

  private static final class Run {
    private final TypePair pair;
    private final Storage storage;
    private final PairRelease[] releasesByNode;
    private final SimulatedCluster cluster;

    Run(TypePair pair, Storage storage) {
      this.pair = pair;
      this.storage = storage;
      PairRelease first = new PairRelease(storage, pair.writerCodec(), pair.value(), false);
      releasesByNode = new PairRelease[] {first, first};
      cluster =
          SimulatedCluster.builder(FIRST_SEED, 2)
              .addApplication(new InMemoryCheckpointStore())
              .addNodeApplication(node -> builder -> releasesByNode[node].configure(builder))
              .start();
    }

    void runDeployAndRollback() {
      try (cluster) {
        cluster.runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(2));
        assertThat(releasesByNode[0].writeValue(cluster))
            .as("%s", pair)
            .isInstanceOf(Outcome.Ok.class);
        PairRelease reader = new PairRelease(storage, pair.readerCodec(), null, true);
        Optional<Object> read =
            storage.isInMemory() ? readAfterMove(reader) : readAfterFullStop(reader);
        assertThat(read.isPresent() || !pair.isCompatible()).as("%s is accepted", pair).isTrue();
        read.ifPresent(this::checkMeaning);
        if (storage == Storage.LIVE_REPLY
            || (storage == Storage.DURABLE_MESSAGE && read.isPresent())) {
          return; // The value has reached its receiver, and nothing keeps it.
        }
        PairRelease writer = new PairRelease(storage, pair.writerCodec(), null, true);
        Optional<Object> kept =
            storage.isInMemory() ? readAfterReturn(writer) : readAfterFullStop(writer);
        // docs/upgrades.md lets a release forget a reply.
        if (storage != Storage.KEYED_REPLY || kept.isPresent()) {
          assertThat(kept.map(pair.leafGetter()))
              .as("%s is kept", pair)
              .contains(pair.leafGetter().apply(pair.value()));
        }
      }
    }

    /** The reader may lack what the writer has, but must not see anything else. */
    private void checkMeaning(Object read) {
      Map<String, Leaf> meant = pair.leafGetter().apply(pair.value());
      pair.leafGetter()
          .apply(read)
          .forEach(
              (path, leaf) -> {
                if (meant.containsKey(path)) {
                  assertThat(leaf.text())
                      .as("%s: %s", pair, path)
                      .isEqualTo(meant.get(path).text());
                } else {
                  assertThat(leaf.isSet()).as("%s: %s is set", pair, path).isFalse();
                }
              });
    }

    private Optional<Object> readAfterFullStop(PairRelease release) {
      cluster.forceLeave(0, 1);
      cluster.runUntil("the stop", TIMEOUT, () -> !cluster.isRunning(0) && !cluster.isRunning(1));
      releasesByNode[0] = release;
      releasesByNode[1] = release;
      cluster.restart(0, 1).runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(3));
      return release.readValue(cluster, 0);
    }

    /** A reply comes from the writer on node 0, and a state moves from there to node 1. */
    private Optional<Object> readAfterMove(PairRelease reader) {
      assertThat(tryDrainNode(1)).as("%s drains to its own release", pair).isTrue();
      if (storage == Storage.LIVE_REPLY) {
        releasesByNode[0].writeValue(cluster);
      }
      return tryStartNode(1, reader) && (storage == Storage.LIVE_REPLY || tryDrainNode(0))
          ? reader.readValue(cluster, 1)
          : Optional.empty();
    }

    private Optional<Object> readAfterReturn(PairRelease writer) {
      if (cluster.isRunning(0)) {
        return releasesByNode[0].readValue(cluster, 0);
      }
      assertThat(tryStartNode(0, writer) && tryDrainNode(1)).as("%s rolls back", pair).isTrue();
      return writer.readValue(cluster, 0);
    }

    private boolean tryDrainNode(int node) {
      cluster
          .leave(node)
          .runUntil(
              "the drain",
              TIMEOUT,
              () -> !cluster.isRunning(node) || cluster.findDrainFailure(node).isPresent());
      return !cluster.runFor(Duration.ofSeconds(1)).isRunning(node);
    }

    private boolean tryStartNode(int node, PairRelease release) {
      releasesByNode[node] = release;
      cluster.restart(node).runFor(Duration.ofSeconds(3));
      boolean isMember = cluster.getProcess(node).getClusterState().isMember();
      if (!isMember) {
        cluster.crash(node);
      }
      return isMember;
    }
  }
}
