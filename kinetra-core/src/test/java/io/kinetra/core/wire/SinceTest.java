package io.kinetra.core.wire;

import static io.kinetra.core.codec.WireVersions.V4;
import static io.kinetra.core.codec.WireVersions.V6;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class SinceTest {
  public record Inner(int first, @Since(V6) String added) {}

  public record Outer(List<Inner> elements, @Since(V6) List<String> added, int last) {}

  public record Unchanged(int value) {}

  @Since(V6)
  public record Added(int value) {}

  private static final Outer OUTER = new Outer(List.of(new Inner(1, "a")), List.of("b"), 2);

  private static byte[] encode(Object message, int version) {
    WireWriter writer = new WireWriter().setWireVersion(version);
    Layouts.write(message, TypeCode.of(9, message.getClass()).write(writer));
    return writer.toByteArray();
  }

  private static Outer decode(byte[] bytes) {
    WireReader reader = new WireReader().wrap(bytes);
    assertThat(TypeCode.read(reader)).isEqualTo(9);
    return Layouts.read(Outer.class, reader);
  }

  @Test
  void omitsAddedComponentsUnderVersion4() {
    assertThat(encode(OUTER, V4)).containsExactly(9, 1, 1, 2);
    assertThat(decode(encode(OUTER, V4)))
        .isEqualTo(new Outer(List.of(new Inner(1, "")), List.of(), 2));
  }

  @Test
  void keepsAddedComponentsUnderVersion6() {
    assertThat(decode(encode(OUTER, V6))).isEqualTo(OUTER);
  }

  @Test
  void encodesAnUnchangedMessageAlikeInBothVersions() {
    assertThat(encode(new Unchanged(3), V6)).isEqualTo(encode(new Unchanged(3), V4));
  }

  @Test
  void refusesToSendAnAddedMessageUnderVersion4() {
    assertThat(encode(new Added(3), V6)).containsExactly(9 | 0x80, 3);
    assertThatThrownBy(() -> encode(new Added(3), V4)).hasMessageContaining("wire version 6");
  }
}
