package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.config.JvmCodecSupport;
import io.kinetra.core.codec.RecordTracker;
import io.kinetra.core.codec.SavedState;
import io.kinetra.core.codec.StateRestorer;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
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
    restorer = StateRestorer.createForDescriptions(saved.getDescriptions());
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
}
