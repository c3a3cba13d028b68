package io.kinetra.core.data.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.MessageType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnvelopeTest {
  @ParameterizedTest(name = "attempt={0}")
  @ValueSource(ints = {0, 3})
  void readsTheHashOfTheWrittenKey(int attempt) {
    ActorKey key = ActorKey.of("match", "eu-west/12345");
    WireWriter writer = new WireWriter();
    new Envelope(
            MessageType.ASK, 70_000, attempt, 60_000, attempt * 5_000, attempt > 0, 1L << 40, key)
        .write(writer);

    assertThat(Envelope.readKeyHash(new WireReader().wrap(writer.toByteArray())))
        .isEqualTo(key.getHash());
  }
}
