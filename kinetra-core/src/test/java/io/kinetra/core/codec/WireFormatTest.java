package io.kinetra.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WireFormatTest {
  @Property(seed = "1", tries = 500)
  void roundTripsValues(@ForAll long number, @ForAll int small, @ForAll byte[] bytes) {
    WireWriter writer =
        new WireWriter(1)
            .writeVarLong(number)
            .writeSignedVarLong(number)
            .writeLong(number)
            .writeInt(small)
            .writeBytes(bytes);
    WireReader reader = new WireReader().wrap(writer.toByteArray());

    assertThat(reader.readVarLong()).isEqualTo(number);
    assertThat(reader.readSignedVarLong()).isEqualTo(number);
    assertThat(reader.readLong()).isEqualTo(number);
    assertThat(reader.readInt()).isEqualTo(small);
    assertThat(reader.readBytes()).isEqualTo(bytes);
    assertThat(reader.getRemaining()).isZero();
  }

  @Test
  void rejectsALengthBeyondTheBufferBeforeAllocating() {
    byte[] bytes = new WireWriter().writeVarLong(Integer.MAX_VALUE).toByteArray();

    assertThatThrownBy(() -> new WireReader().wrap(bytes).readBytes())
        .isInstanceOf(MalformedMessageException.class);
  }

  @Test
  void limitsNamesTo255Characters() {
    assertThat(ActorKey.of("kind", "x".repeat(255)).getName()).hasSize(255);
    for (String name : new String[] {"\u00e9".repeat(128), "語".repeat(255)}) {
      WireWriter writer = new WireWriter();
      ActorKey.of("kind", name).write(writer);
      assertThat(ActorKey.read(new WireReader().wrap(writer.toByteArray())).getName())
          .isEqualTo(name);
    }
    assertThatThrownBy(() -> ActorKey.of("kind", "x".repeat(256)))
        .hasMessageContaining("length=256");
    assertThatThrownBy(() -> ActorKey.of("kind", "")).hasMessageContaining("length=0");
    assertThatThrownBy(() -> ActorKey.of("kind", "a\ud800")).hasMessageContaining("surrogate");
  }

  @Test
  void keepsTheHashOfANameAcrossReleases() {
    assertThat(ActorKey.of("match", "m-1").getHash()).isEqualTo(-8114176690999233624L);
  }

  @Test
  void encodesEveryBitLengthAsLeb128AtEveryDistanceFromTheEnd() {
    for (int bitCount = 1; bitCount <= Long.SIZE; bitCount++) {
      long value = 0xD5A3_96C7_1E2B_48F9L >>> Long.SIZE - bitCount;
      WireWriter expected = new WireWriter();
      for (long rest = value; rest != 0; rest >>>= 7) {
        expected.writeByte((int) rest & 0x7F | (rest >>> 7 == 0 ? 0 : 0x80));
      }
      byte[] bytes = new WireWriter(0).writeVarLong(value).toByteArray();
      assertThat(bytes).isEqualTo(expected.toByteArray());
      for (int spareLength = 0; spareLength <= Long.BYTES; spareLength++) {
        byte[] padded = Arrays.copyOf(bytes, bytes.length + spareLength);
        WireReader reader = new WireReader().wrap(padded);
        assertThat(reader.readVarLong()).isEqualTo(value);
        assertThat(reader.getRemaining()).isEqualTo(spareLength);
        assertThatThrownBy(reader.wrap(padded, 0, bytes.length - 1)::readVarLong)
            .isInstanceOf(MalformedMessageException.class);
      }
    }
  }
}
