package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Reply;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.replay.actor.ActorReplay;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.Period;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replay of actors passes only for what it has compared. */
class ActorComparisonTest {
  record Tiles(Map<Integer, Long> gold) {}

  /** How the replayed code differs from the recorded one. */
  enum Change {
    NONE,
    MAP_ORDER,
    LATE_STATE_FIELD,
    LATE_REPLY_FIELD,
    SWAPPED_VALUES
  }

  private static final Codec<Tiles> CODEC = Codecs.forType(Tiles.class);
  private static final int TILE_COUNT = 3_000;
  private static final String SCENARIO =
      "{duration: 12s, cluster: {nodes: 1}, config: {recording.actor_kinds: world, recording.segment_duration: 2s}}";

  @TempDir static Path recorded;
  @TempDir Path directory;

  private record World(Change change, Map<Integer, Long> gold) implements Actor<Long, Tiles> {
    @Override
    public void onMessage(ActorContext<Long, Tiles> context, Long amount, Reply<Tiles> reply) {
      Map<Integer, Long> prices = new LinkedHashMap<>();
      for (int index = 0; index < TILE_COUNT; index++) {
        int tile = change == Change.MAP_ORDER ? TILE_COUNT - 1 - index : index;
        boolean isLast = tile == TILE_COUNT - 1;
        gold.merge(tile, isLast && change == Change.LATE_STATE_FIELD ? -amount : amount, Long::sum);
        prices.put(
            change == Change.SWAPPED_VALUES ? tile ^ 1 : tile,
            isLast && change == Change.LATE_REPLY_FIELD ? 0L : tile);
      }
      reply.send(new Tiles(prices));
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(CODEC, new Tiles(gold));
    }

    @Override
    public void restoreState(byte[] state) {
      gold.putAll(Codecs.fromBytes(CODEC, state).gold());
    }

    @Override
    public Object getStateView() {
      return gold.size();
    }
  }

  /** Calls the actor for its first 6 s. */
  private static Application createApplication(Change change) {
    ActorKind<Long, Tiles> kind =
        ActorKind.of("world", Codecs.LONG, CODEC, () -> new World(change, new TreeMap<>()))
            .withActivationOnDemand();
    return builder ->
        builder
            .addKind(kind)
            .addStartTask(
                system -> {
                  for (int millis = 500; millis < 5_500; millis += 500) {
                    system.schedule(
                        Duration.ofMillis(millis),
                        () -> system.ask(kind.getRef("w"), 10L, outcome -> {}));
                  }
                });
  }

  @BeforeAll
  static void recordRun() {
    Recordings.record(recorded, SCENARIO, createApplication(Change.NONE));
  }

  private static ActorReport replay(Path input, Application application, Period period)
      throws IOException {
    return new ActorReplay(List.of(application), new ActorSelector("w"))
        .run(List.of(input), period);
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, PASS, 0 differences",
    "MAP_ORDER, PASS, in another order",
    "LATE_STATE_FIELD, FAIL, gold[2999]: ",
    "LATE_REPLY_FIELD, FAIL, gold[2999]: 2999 -> 0",
    "SWAPPED_VALUES, FAIL, gold[0]: 0 -> 1"
  })
  void comparesWholeValuesExceptForTheOrderOfMaps(
      Change change, Verdict expected, String expectedText) throws IOException {
    ActorReport report = replay(recorded, createApplication(change), Period.WHOLE);
    assertThat(report.getVerdict()).isEqualTo(expected);
    assertThat(report.toText()).contains(expectedText);
  }

  @Test
  void gapAfterTheLastRecordedInputIsInconclusive() throws IOException {
    Path input = directory.resolve("input");
    FileTrees.copy(recorded, input);
    Files.delete(input.resolve("node-0000/0000000002-actors.kact"));
    Application application = createApplication(Change.NONE);
    ActorReport report = replay(input, application, Period.WHOLE);
    assertThat(report.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.warnings()).singleElement().asString().startsWith("gap");
    assertThat(replay(input, application, new Period(null, "1500ms")).getVerdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  void otherStoreCallIsInconclusiveUnlessThisBuildRecordedIt() throws IOException {
    Recordings.record(directory, SCENARIO, createStoreCaller(1, 1, 1));
    Application changed = createStoreCaller(2, 1, 1);
    assertThat(replay(directory, changed, Period.WHOLE).getVerdict()).isEqualTo(Verdict.FAIL);
    deleteBuildIds();
    ActorReport report = replay(directory, changed, Period.WHOLE);
    assertThat(report.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.toText()).contains("other build of Kinetra", "Step #1, value: 1 -> 2");
  }

  @ParameterizedTest
  @CsvSource({
    "2, 1, 1, INCONCLUSIVE",
    "1, 2, 1, INCONCLUSIVE",
    "1, 1, 2, FAIL",
    "2, 1, 2, FAIL",
    "1, 1, 1, PASS"
  })
  void otherBuildExplainsStoreCallsAndTimersButNoReply(
      long input, long delaySeconds, long gold, Verdict expected) throws IOException {
    Recordings.record(directory, SCENARIO, createStoreCaller(1, 1, 1));
    deleteBuildIds();
    assertThat(
            replay(directory, createStoreCaller(input, delaySeconds, gold), Period.WHOLE)
                .getVerdict())
        .isEqualTo(expected);
  }

  private static Application createThrower(String text) {
    ActorKind<Long, Tiles> kind =
        ActorKind.<Long, Tiles>of(
                "world",
                Codecs.LONG,
                CODEC,
                () ->
                    (context, amount, reply) -> {
                      throw new IllegalStateException(text + " of " + new Object());
                    })
            .withActivationOnDemand();
    return builder ->
        builder
            .addKind(kind)
            .addStartTask(
                system ->
                    system.schedule(
                        Duration.ofSeconds(1), () -> system.tell(kind.getRef("w"), 1L)));
  }

  @Test
  void anotherExceptionOfTheRecordedClassIsInconclusive() throws IOException {
    Recordings.record(directory, SCENARIO, createThrower("negative stock"));
    for (String text : List.of("negative stock", "stock negative")) {
      assertThat(replay(directory, createThrower(text), Period.WHOLE).getVerdict())
          .isEqualTo(Verdict.PASS);
    }

    ActorReport report = replay(directory, createThrower("missing price"), Period.WHOLE);

    assertThat(report.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.toText()).contains("negative stock", "missing price");
  }

  private void deleteBuildIds() throws IOException {
    for (Path path : FileTrees.listFiles(directory)) {
      if (path.toString().endsWith(".krec")) {
        Files.delete(path);
      }
    }
  }

  private static Application createStoreCaller(long input, long delaySeconds, long gold) {
    Effect<Long, Long> effect = new Effect<>("kinetra.example", Codecs.LONG, Codecs.LONG);
    ActorKind<Long, Tiles> kind =
        ActorKind.<Long, Tiles>of(
                "world",
                Codecs.LONG,
                CODEC,
                () ->
                    (context, amount, reply) -> {
                      context.runEffect(effect, input, outcome -> {});
                      context.schedule(Duration.ofSeconds(delaySeconds), () -> {});
                      reply.send(new Tiles(Map.of(0, gold)));
                    })
            .withActivationOnDemand();
    return builder ->
        builder
            .addKind(kind)
            .addEffect(effect, value -> value)
            .addStartTask(
                system ->
                    system.schedule(
                        Duration.ofMillis(500),
                        () -> system.ask(kind.getRef("w"), 1L, outcome -> {})));
  }

  /** A recording of a handler that never replied equals that of one that hung. */
  @Test
  void outputAfterTheEndOfTheRecordingIsInconclusive() throws IOException {
    ActorKind<Long, Tiles> silent =
        ActorKind.<Long, Tiles>of("world", Codecs.LONG, CODEC, () -> (context, amount, reply) -> {})
            .withActivationOnDemand();
    Recordings.record(
        directory,
        SCENARIO.replace("12s", "1s"),
        builder ->
            builder
                .addKind(silent)
                .addStartTask(
                    system ->
                        system.schedule(
                            Duration.ofMillis(300),
                            () -> system.ask(silent.getRef("w"), 1L, outcome -> {}))));
    ActorReport report = replay(directory, createApplication(Change.NONE), Period.WHOLE);
    assertThat(report.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.toText()).containsPattern("reply .* \\[not in the recording]");
  }
}
