package io.kinetra.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a tracker retains, and where it finds the components of shared and recursive records. */
class RecordTrackerTest implements IdentityMaps {
  private static final int RECORD_COUNT = 1_000;

  interface Old {
    record Tile(int x) {}

    record Item(int count) {}

    record Pet(int age) {}

    record World(List<Tile> tiles, Map<Integer, Item> items, Pet pet) {}

    record Link(int id, Link next) {}
  }

  interface New {
    record Item(int count, int level) {}

    record Pet(int age, int level) {}

    record World(List<Old.Tile> tiles, Map<Integer, Item> items, Pet pet, int stars) {}

    record Link(int id, Link next, int level) {}
  }

  private static final Codec<Old.World> OLD_CODEC = Codecs.forType(Old.World.class);
  private static final Codec<New.World> NEW_CODEC = Codecs.forType(New.World.class);

  private final List<Map<Object, ?>> identityMaps = new ArrayList<>();
  private RecordTracker tracker;

  @Override
  public <V> Map<Object, V> createIdentityMap() {
    Map<Object, V> map = new IdentityHashMap<>();
    identityMaps.add(map);
    return map;
  }

  private <O, N> O decodeValue(Codec<N> newCodec, N value, Codec<O> oldCodec) {
    byte[] bytes = Codecs.toBytes(newCodec, value);
    UnknownComponents components =
        UnknownComponents.extract(
            bytes,
            ((Schema.Provider) newCodec).getSchema(),
            ((Schema.Provider) oldCodec).getSchema());
    O decoded = Codecs.fromBytes(oldCodec, bytes);
    tracker = RecordTracker.create(components, oldCodec, decoded, this);
    return decoded;
  }

  private <O, N> N rewriteValue(Codec<O> oldCodec, O value, Codec<N> newCodec) {
    UnknownComponents located = tracker.locateComponents(oldCodec, value);
    assertThat(located.getRewriteConflict()).isNull();
    return Codecs.fromBytes(newCodec, located.insertInto(Codecs.toBytes(oldCodec, value)));
  }

  private New.World rewriteWorld(Old.World world) {
    return rewriteValue(OLD_CODEC, world, NEW_CODEC);
  }

  /** Only the item with key 0 has a level. */
  private Old.World decodeWorld(int itemLevel) {
    Map<Integer, New.Item> items = new TreeMap<>();
    IntStream.range(0, RECORD_COUNT)
        .forEach(key -> items.put(key, new New.Item(key, key == 0 ? itemLevel : 0)));
    List<Old.Tile> tiles = IntStream.range(0, RECORD_COUNT).mapToObj(Old.Tile::new).toList();
    return decodeValue(NEW_CODEC, new New.World(tiles, items, new New.Pet(1, 7), 9), OLD_CODEC);
  }

  @Test
  void retainsNoRecordIfNoComponentCanBeMisplaced() {
    Old.World world = decodeWorld(0);

    New.World rewritten = rewriteWorld(new Old.World(world.tiles(), world.items(), new Old.Pet(2)));

    assertThat(rewritten.stars()).isEqualTo(9);
    assertThat(rewritten.pet()).isEqualTo(new New.Pet(2, 7));
    assertThat(identityMaps.stream().mapToInt(Map::size).sum()).isZero();
  }

  @Test
  void allocatesEntriesOnlyForRecordsWithComponents() {
    decodeWorld(5);

    Set<Object> entries = Collections.newSetFromMap(new IdentityHashMap<>());
    identityMaps.forEach(map -> entries.addAll(map.values()));
    assertThat(entries.size()).isEqualTo(2);
    assertThat(identityMaps.stream().mapToInt(Map::size).sum()).isEqualTo(RECORD_COUNT + 1);
  }

  @Test
  void followsARecordWithoutComponentsThroughSeveralWrites() {
    Old.World world = decodeWorld(5);
    rewriteWorld(world);
    assertThat(tracker.hasMovedRecord()).isFalse();
    world.items().put(0, world.items().remove(1));

    assertThat(rewriteWorld(world).items()).containsEntry(0, new New.Item(1, 0));
    assertThat(tracker.hasMovedRecord()).isTrue();
  }

  @Test
  void acceptsAConstantThatStaysAtLocationsWithAndWithoutComponents() {
    Old.World world = decodeWorld(5);
    Old.Item constant = new Old.Item(-1);
    world.items().putAll(Map.of(-1, constant, 0, constant, 1, constant));
    rewriteWorld(world);

    assertThat(rewriteWorld(world).items())
        .containsEntry(0, new New.Item(-1, 5))
        .containsEntry(1, new New.Item(-1, 0));
  }

  @Test
  void followsAnOutermostRecordOfARecursiveType() {
    Codec<Old.Link> oldCodec = Codecs.forType(Old.Link.class);
    Codec<New.Link> newCodec = Codecs.forType(New.Link.class);
    New.Link last = new New.Link(2, null, 20);
    Old.Link first = decodeValue(newCodec, new New.Link(1, last, 10), oldCodec);

    assertThat(rewriteValue(oldCodec, first.next(), newCodec)).isEqualTo(last);
  }

  @Test
  @ExpectedToFail(
      value = "F21: a removed record without components is not retained, so it counts as an update",
      withExceptions = AssertionError.class)
  void givesNoComponentsToARecordThatReturnsAfterAWrite() {
    Old.World world = decodeWorld(5);
    Old.Item removed = world.items().remove(1);
    rewriteWorld(world);
    world.items().put(0, removed);

    assertThat(rewriteWorld(world).items().get(0)).isEqualTo(new New.Item(1, 0));
  }

  @Test
  @ExpectedToFail(
      value = "F21: a record whose type has one location is not retained after its removal",
      withExceptions = AssertionError.class)
  void keepsTheComponentsOfAnOnlyRecordThatReturnsAfterAWrite() {
    Old.World world = decodeWorld(0);
    rewriteWorld(new Old.World(world.tiles(), world.items(), null));

    assertThat(rewriteWorld(world).pet()).isEqualTo(new New.Pet(1, 7));
  }
}
