package io.kinetra.core.data.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegistrationMapTest {
  @Test
  void keepsNamesWithEqualHashCodesApart() {
    List<ActorKey> keys = findCollidingKeys(4);
    RegistrationMap<TestRegistration> map = new RegistrationMap<>();
    Map<ActorKey, TestRegistration> expected = new HashMap<>();
    List<TestRegistration> added = new ArrayList<>();
    SeededRandom random = new SeededRandom(1);

    for (int step = 0; step < 2_000; step++) {
      if (added.isEmpty() || random.nextBoolean()) {
        TestRegistration record = new TestRegistration(keys.get(random.nextInt(keys.size())));
        added.add(record);
        assertThat(map.put(record)).isSameAs(expected.put(record.key, record));
      } else {
        // The record may have been replaced or removed already.
        TestRegistration record = added.get(Math.max(0, added.size() - 1 - random.nextInt(8)));
        assertThat(map.remove(record)).isEqualTo(expected.remove(record.key, record));
      }
      keys.forEach(key -> assertThat(map.get(key)).isSameAs(expected.get(key)));
      assertThat(map.listSome(0, map.getCount()))
          .containsExactlyInAnyOrderElementsOf(expected.values());
      assertThat(map.listSome(random.nextInt(), 5))
          .doesNotHaveDuplicates()
          .hasSize(Math.min(5, expected.size()));
    }
  }

  @Test
  void scansEachRecordOnceWhileSegmentsSplit() {
    List<TestRegistration> records =
        IntStream.range(0, 60_000)
            .mapToObj(index -> new TestRegistration(ActorKey.of("session", "name-" + index)))
            .toList();
    RegistrationMap<TestRegistration> map = new RegistrationMap<>();
    records.subList(0, 20_000).forEach(map::put);
    RegistrationScan<TestRegistration> scan = new RegistrationScan<>(map);
    scan.restart();
    scan.takeNext();
    Map<TestRegistration, Integer> visitCounts = new HashMap<>();

    for (scan.restart(); !scan.isComplete(); ) {
      List<TestRegistration> segment = scan.takeNext();
      assertThat(segment).hasSizeLessThanOrEqualTo(RegistrationMap.MAX_SEGMENT_SIZE);
      segment.forEach(record -> visitCounts.merge(record, 1, Integer::sum));
      records.stream().skip(map.getCount()).limit(10_000).forEach(map::put);
    }

    assertThat(records.subList(0, 20_000)).allMatch(visitCounts::containsKey);
    assertThat(visitCounts.values()).containsOnly(1);
    assertThat(records).allMatch(record -> record.equals(map.get(record.key)));
    assertThat(new RegistrationScan<>(map).startIterator()).toIterable().hasSize(records.size());
    assertThat(map.listSome(-7, 10_000)).hasSize(10_000).doesNotHaveDuplicates();
  }

  private static List<ActorKey> findCollidingKeys(int pairCount) {
    Map<Integer, ActorKey> keysByHashCode = new HashMap<>();
    List<ActorKey> keys = new ArrayList<>();
    for (int index = 0; keys.size() < 2 * pairCount; index++) {
      ActorKey key = ActorKey.of("session", "name-" + index);
      ActorKey earlier = keysByHashCode.put(key.hashCode(), key);
      if (earlier != null) {
        keys.addAll(List.of(earlier, key));
      }
    }
    return keys;
  }
}
