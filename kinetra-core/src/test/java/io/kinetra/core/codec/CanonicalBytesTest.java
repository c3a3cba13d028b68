package io.kinetra.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Field;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.CanonicalBytes.Form;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CanonicalBytesTest {
  record Item(long count) {}

  record Order(Map<String, Item> items) {}

  record NewItem(long count, int level) {}

  record NewOrder(Map<String, NewItem> items, List<String> tags, Optional<Long> tip, String note) {}

  private static <T> byte[] encodeValue(Class<T> type, T value) {
    return Codecs.toBytes(Codecs.forType(type), value);
  }

  private static <T> String convertValue(Class<T> type, T value, Form form) {
    return HexFormat.of()
        .formatHex(
            CanonicalBytes.convertValue(encodeValue(type, value), Codecs.forType(type), form));
  }

  private static NewOrder createOrder(int level, List<String> tags, Long tip, String note) {
    var items = new TreeMap<>(Map.of("a", new NewItem(0, level), "b", new NewItem(2, 0)));
    return new NewOrder(items.descendingMap(), tags, Optional.ofNullable(tip), note);
  }

  @Test
  void omitsAppendedUnsetComponentsAndTheOrderOfAMap() {
    Order order = new Order(new TreeMap<>(Map.of("a", new Item(0), "b", new Item(2))));
    byte[] newItem = encodeValue(NewItem.class, new NewItem(2, 0));

    assertThat(convertValue(NewOrder.class, createOrder(0, List.of(), null, null), Form.MINIMAL))
        .isEqualTo(convertValue(Order.class, order, Form.MINIMAL));
    assertThat(CanonicalBytes.convertValue(newItem, Codecs.forType(Item.class), Form.MINIMAL))
        .isEqualTo(encodeValue(Item.class, new Item(2)));
  }

  @Test
  void keepsDifferentValuesDistinct() {
    assertThat(
            Stream.of(
                    createOrder(0, List.of(), null, null),
                    createOrder(1, List.of(), null, null),
                    createOrder(0, null, null, null),
                    createOrder(0, List.of("a", "b"), null, null),
                    createOrder(0, List.of("b", "a"), null, null),
                    createOrder(0, List.of(), 0L, null),
                    createOrder(0, List.of(), null, ""))
                .map(order -> convertValue(NewOrder.class, order, Form.MINIMAL)))
        .doesNotHaveDuplicates();
  }

  @Test
  void returnsTheBytesOfRelease040AsThePlainForm() {
    NewOrder order = createOrder(0, Arrays.asList("a", null), null, null);
    Field field = Field.newBuilder().setKind(Field.Kind.TYPE_BOOL).build();

    assertThat(convertValue(NewOrder.class, order, Form.PLAIN))
        .isEqualTo(HexFormat.of().formatHex(encodeValue(NewOrder.class, order)));
    assertThat(convertValue(Field.class, field, Form.PLAIN)).isEqualTo("03000000020808");
  }
}
