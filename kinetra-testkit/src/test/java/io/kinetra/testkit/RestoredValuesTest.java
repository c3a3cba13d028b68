package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.config.JvmCodecSupport;
import io.kinetra.core.codec.RecordTracker;
import io.kinetra.core.codec.SavedState;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaComparison;
import io.kinetra.core.codec.SchemaPool;
import io.kinetra.core.codec.StateRestorer;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An old release restores a state of separately encoded values, each with an appended component.
 */
class RestoredValuesTest {
  record OldTile(int x) {}

  record NewTile(int x, int level) {}

  private static final Codec<OldTile> OLD_CODEC = Codecs.forType(OldTile.class);
  private static final Codec<NewTile> NEW_CODEC = Codecs.forType(NewTile.class);

  private final List<OldTile> tiles = new ArrayList<>();
  private final SchemaPool schemaPool = new SchemaPool();
  private StateRestorer restorer;

  private static <T> byte[] encodeAll(Codec<T> codec, List<T> values) {
    WireWriter writer = new WireWriter();
    values.forEach(value -> codec.encode(value, writer));
    return writer.toByteArray();
  }

  private static <T> List<T> decodeAll(Codec<T> codec, byte[] bytes) {
    List<T> values = new ArrayList<>();
    for (WireReader reader = new WireReader().wrap(bytes); reader.getRemaining() > 0; ) {
      values.add(codec.decode(reader));
    }
    return values;
  }

  private List<NewTile> restoreTiles(int tileCount) {
    List<NewTile> sent =
        IntStream.range(0, tileCount).mapToObj(x -> new NewTile(x, x + 1)).toList();
    SavedState saved =
        SavedState.saveState(
            () -> encodeAll(NEW_CODEC, sent), null, null, JvmCodecSupport.INSTANCE);
    restorer = StateRestorer.createForDescriptions(saved.getDescriptions(), schemaPool);
    restorer.restoreState(
        saved.getState(),
        bytes -> tiles.addAll(decodeAll(OLD_CODEC, bytes)),
        JvmCodecSupport.INSTANCE);
    return sent;
  }

  private List<NewTile> saveTiles() {
    return decodeAll(NEW_CODEC, saveState().getMergedState());
  }

  /** Returns the objects that the restorer references strongly, through maps and codec classes. */
  private Set<Object> findRetainedObjects() throws IllegalAccessException {
    Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
    addReachableObjects(restorer, objects);
    return objects;
  }

  private static void addReachableObjects(Object object, Set<Object> objects)
      throws IllegalAccessException {
    if (object == null || object instanceof Reference<?> || !objects.add(object)) {
      return;
    }
    if (object instanceof Map<?, ?> map) {
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        addReachableObjects(entry.getKey(), objects);
        addReachableObjects(entry.getValue(), objects);
      }
    } else if (object instanceof List<?> list) {
      for (Object element : list) {
        addReachableObjects(element, objects);
      }
    } else if (object.getClass().getPackage() == StateRestorer.class.getPackage()) {
      for (Field field : object.getClass().getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
          addReachableObjects(field.get(object), objects);
        }
      }
    }
  }

  @Test
  void keepsTheComponentsOfManyValuesWithOneTracker() throws IllegalAccessException {
    List<NewTile> sent = restoreTiles(1_000);
    Collections.reverse(tiles);

    assertThat(findRetainedObjects().stream().filter(RecordTracker.class::isInstance).count())
        .isEqualTo(1);
    List<NewTile> saved = saveTiles();
    Collections.reverse(saved);
    assertThat(saved).isEqualTo(sent);
  }

  @Test
  void tracksNothingAmongTooManyValues() throws IllegalAccessException {
    restoreTiles(5_000);

    assertThat(findRetainedObjects()).hasSizeLessThan(1_000);
    assertThat(decodeAll(OLD_CODEC, saveState().getState())).isEqualTo(tiles);
  }

  @Test
  @ExpectedToFail(
      value = "F25: over 4,096 separately encoded values lose their appended components",
      withExceptions = AssertionError.class)
  void keepsTheComponentsOfAnyNumberOfValues() {
    restoreTiles(5_000);

    assertThat(saveState().getMergedState()).isNotNull();
  }

  private SavedState saveState() {
    return SavedState.saveState(
        () -> encodeAll(OLD_CODEC, tiles), restorer, null, JvmCodecSupport.INSTANCE);
  }

  @Test
  void findsAnOnlyValueWithoutRetainingIt() throws IllegalAccessException {
    restoreTiles(1);
    tiles.add(0, new OldTile(7));

    assertThat(findRetainedObjects().contains(tiles.get(1))).isFalse();
    assertThat(saveTiles()).containsExactly(new NewTile(7, 0), new NewTile(0, 1));
  }

  @Test
  @ExpectedToFail(
      value = "F25: a reconstructed value has no location among several of its type",
      withExceptions = AssertionError.class)
  void keepsTheComponentsOfAReconstructedValue() {
    List<NewTile> sent = restoreTiles(2);
    tiles.set(1, new OldTile(1));

    assertThat(saveTiles()).isEqualTo(sent);
  }

  @Test
  void sharesTheSchemasOfAnUndecodedStateBetweenActors() throws IllegalAccessException {
    SavedState saved =
        SavedState.saveState(
            () -> Codecs.toBytes(NEW_CODEC, new NewTile(1, 2)),
            null,
            null,
            JvmCodecSupport.INSTANCE);
    List<Set<Object>> retainedObjects = new ArrayList<>();
    for (int actorIndex = 0; actorIndex < 2; actorIndex++) {
      restorer = StateRestorer.createForDescriptions(saved.getDescriptions(), schemaPool);
      restorer.restoreState(saved.getState(), bytes -> {}, JvmCodecSupport.INSTANCE);
      retainedObjects.add(findRetainedObjects());
    }

    retainedObjects.get(1).removeIf(retainedObjects.get(0)::contains);
    assertThat(retainedObjects.get(1).stream().filter(byte[].class::isInstance))
        .allMatch(bytes -> ((byte[]) bytes).length == 0);
  }

  record OldBoard(List<OldTile> tiles) {}

  record NewBoard(List<NewTile> tiles) {}

  record OldMap(List<OldTile> tiles, Map<String, OldTile> seats) {}

  record NewMap(List<NewTile> tiles, Map<String, NewTile> seats, int jackpot) {}

  private static NewMap createMap(int tileCount) {
    return new NewMap(
        IntStream.range(0, tileCount).mapToObj(x -> new NewTile(x, 1)).toList(),
        Map.of("a", new NewTile(1, 900), "b", new NewTile(2, 5)),
        777);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsTheOtherRecordsBesideALongList(boolean hasKnownLayout) {
    Codec<NewMap> sentCodec = Codecs.forType(NewMap.class);
    Codec<OldMap> codec = Codecs.forType(OldMap.class);
    NewMap sent = createMap(50_000);
    SavedState arrived =
        SavedState.saveState(
            () -> Codecs.toBytes(sentCodec, sent), null, null, JvmCodecSupport.INSTANCE);
    restorer =
        hasKnownLayout
            ? createLayoutRestorer(arrived.getState(), sentCodec, codec)
            : StateRestorer.createForDescriptions(arrived.getDescriptions(), schemaPool);
    List<OldMap> restored = new ArrayList<>();
    restorer.restoreState(
        arrived.getState(),
        bytes -> restored.add(Codecs.fromBytes(codec, bytes)),
        JvmCodecSupport.INSTANCE);
    Map<String, OldTile> seats = restored.get(0).seats();
    OldMap changed =
        new OldMap(restored.get(0).tiles(), Map.of("a", seats.get("b"), "b", seats.get("a")));

    SavedState saved =
        SavedState.saveState(
            () -> Codecs.toBytes(codec, changed), restorer, null, JvmCodecSupport.INSTANCE);

    NewMap returned =
        Codecs.fromBytes(
            sentCodec,
            hasKnownLayout
                ? saved.getLayoutComponents().insertInto(saved.getState())
                : saved.getMergedState());
    assertThat(!hasKnownLayout || returned.tiles().equals(sent.tiles())).isTrue();
    assertThat(returned.jackpot()).isEqualTo(777);
    assertThat(returned.seats())
        .isEqualTo(Map.of("a", new NewTile(2, 5), "b", new NewTile(1, 900)));
  }

  private StateRestorer createLayoutRestorer(byte[] state, Codec<?> sentCodec, Codec<?> codec) {
    Schema schema = ((Schema.Provider) codec).getSchema();
    UnknownComponents components =
        UnknownComponents.extract(state, ((Schema.Provider) sentCodec).getSchema(), schema);
    return StateRestorer.createForLayout(schema.toBytes(), components, new byte[0], schemaPool);
  }

  /** Returns the bytes that this thread allocates in a restore of {@code value} as {@code type}. */
  private <T> long measureRestore(Class<T> sentType, T value, Class<?> type) {
    Codec<T> sentCodec = Codecs.forType(sentType);
    Codec<?> codec = Codecs.forType(type);
    SavedState saved =
        SavedState.saveState(
            () -> Codecs.toBytes(sentCodec, value), null, null, JvmCodecSupport.INSTANCE);
    restorer = StateRestorer.createForDescriptions(saved.getDescriptions(), schemaPool);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startByteCount = threads.getCurrentThreadAllocatedBytes();
    restorer.restoreState(
        saved.getState(), bytes -> Codecs.fromBytes(codec, bytes), JvmCodecSupport.INSTANCE);
    return threads.getCurrentThreadAllocatedBytes() - startByteCount;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresALongListOfAnotherReleaseWithoutACostForEachElement(boolean isRollback) {
    int tileCount = 600_000;
    IntStream indexes = IntStream.range(0, tileCount);
    long byteCount =
        isRollback
            ? measureRestore(
                NewBoard.class,
                new NewBoard(indexes.mapToObj(x -> new NewTile(x, 1)).toList()),
                OldBoard.class)
            : measureRestore(
                OldBoard.class,
                new OldBoard(indexes.mapToObj(OldTile::new).toList()),
                NewBoard.class);

    assertThat(byteCount / tileCount).as("allocated bytes per tile").isLessThan(200);
  }

  @Test
  @ExpectedToFail(
      value = "F25: the elements of a wrapped value of over 256 KiB lose their appended components",
      withExceptions = AssertionError.class)
  void keepsTheComponentsOfAnyNumberOfElements() {
    List<NewTile> sent = IntStream.range(0, 50_000).mapToObj(x -> new NewTile(x, 1)).toList();
    measureRestore(NewBoard.class, new NewBoard(sent), OldBoard.class);

    assertThat(restorer.isNeededForSave()).isTrue();
  }

  @Test
  void tracksNoLongListOfAKnownLayout() throws IllegalAccessException {
    Codec<NewMap> sentCodec = Codecs.forType(NewMap.class);
    Codec<OldMap> codec = Codecs.forType(OldMap.class);
    byte[] state = Codecs.toBytes(sentCodec, createMap(1_000));
    restorer = createLayoutRestorer(state, sentCodec, codec);

    restorer.restoreState(state, bytes -> Codecs.fromBytes(codec, bytes), JvmCodecSupport.INSTANCE);

    assertThat(findRetainedObjects().stream().filter(OldTile.class::isInstance).count())
        .isEqualTo(2);
  }

  @Test
  void comparesTwoSchemasOnceForAllActors() throws IllegalAccessException {
    List<Object> comparisons = new ArrayList<>();
    for (int actorIndex = 0; actorIndex < 2; actorIndex++) {
      restoreTiles(1);
      findRetainedObjects().stream()
          .filter(SchemaComparison.class::isInstance)
          .forEach(comparisons::add);
    }

    assertThat(comparisons).hasSize(2).containsOnly(comparisons.get(0));
  }
}
