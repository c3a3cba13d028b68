package io.kinetra.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MapOrderTest {
  record Scores(Map<Integer, Integer> values) {}

  private static List<Integer> listDecodedKeys(Map<Integer, Integer> values) {
    Codec<Scores> codec = Codecs.forType(Scores.class);
    return List.copyOf(
        Codecs.fromBytes(codec, Codecs.toBytes(codec, new Scores(values))).values().keySet());
  }

  @Test
  void sortsOnlyMapsWhoseOrderChangesWithEachJvm() {
    Map<Integer, Integer> values = new LinkedHashMap<>();
    for (int key = 60; key > 0; key -= 1 + key % 11) {
      values.put(key, 0);
    }
    assertThat(listDecodedKeys(Map.copyOf(values))).isSorted();
    assertThat(listDecodedKeys(values)).isSortedAccordingTo(Comparator.reverseOrder());
  }
}
