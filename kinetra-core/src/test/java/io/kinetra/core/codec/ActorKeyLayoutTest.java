package io.kinetra.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ActorKeyLayoutTest {
  @Test
  void keepsNamesOfEveryLengthThroughEncoding() {
    StringBuilder name = new StringBuilder();
    for (int length = 1; length <= ActorKey.MAX_NAME_LENGTH; length++) {
      String prefix = name.toString();
      name.append((char) ('!' + length % 90));
      ActorKey key = ActorKey.of("kind", name.toString());
      WireWriter writer = new WireWriter(0);
      key.write(writer);
      assertThat(writer.getLength()).isEqualTo(Integer.BYTES + 1 + length);
      WireReader reader = new WireReader().wrap(writer.writeLong(-1).toByteArray());

      ActorKey decoded = ActorKey.read(reader);

      assertThat(decoded).isEqualTo(key).isNotEqualTo(ActorKey.of("kind", prefix + "\0"));
      assertThat(decoded.getName()).isEqualTo(name.toString());
      assertThat(reader.readLong()).isEqualTo(-1);
    }
  }
}
