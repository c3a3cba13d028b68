package io.kinetra.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
  void limitsNamesByEncodedLength() {
    assertThat(ActorKey.of("kind", "x".repeat(255)).getName()).hasSize(255);
    assertThatThrownBy(() -> ActorKey.of("kind", "\u00e9".repeat(128)))
        .hasMessageContaining("length=256");
    assertThatThrownBy(() -> ActorKey.of("kind", "")).hasMessageContaining("length=0");
    assertThatThrownBy(() -> ActorKey.of("kind", "a\ud800")).hasMessageContaining("surrogate");
  }

  @Test
  void keepsTheHashOfANameAcrossReleases() {
    assertThat(ActorKey.of("match", "m-1").getHash()).isEqualTo(-8114176690999233624L);
  }
}
