package io.kinetra.core.data.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RouteMapTest {
  @ParameterizedTest(name = "nameCount={0}")
  @ValueSource(ints = {10, 3_000})
  void randomOperationsMatchAGeneralMap(int nameCount) {
    SeededRandom random = new SeededRandom(nameCount);
    RouteMap map = new RouteMap();
    Object2LongOpenHashMap<ActorKey> expected = new Object2LongOpenHashMap<>();
    for (int step = 1; step < 100_000; step++) {
      ActorKey key = ActorKey.of("session", "name-" + random.nextInt(nameCount));
      switch (random.nextInt(4)) {
        case 0 -> {
          map.put(key, step);
          expected.put(key, step);
        }
        case 1 -> assertThat(map.removeLong(key)).isEqualTo(expected.removeLong(key));
        default -> assertThat(map.getLong(key)).isEqualTo(expected.getLong(key));
      }
      assertThat(map.size()).isEqualTo(expected.size());
    }
  }
}
