package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codecs;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A durable actor's state and reminder, as release 0.3.0 encoded them. */
class ReleasedStateTest {
  record Wallet(String owner, long coins) {}

  @Test
  void readsTheStateAndWritesTheSameBytes() throws IOException {
    try (InputStream input = getClass().getResourceAsStream("durable-state-0.3.0.bin")) {
      byte[] bytes = input.readAllBytes();

      DurableState<Wallet> state =
          new DurableState<>(Codecs.forType(Wallet.class), () -> new Wallet("", 0), bytes);

      assertThat(state.getValue()).isEqualTo(new Wallet("ann", 42));
      assertThat(state.reminders.copyDueTimes())
          .isEqualTo(Map.of("bonus", Instant.ofEpochMilli(1_800_000_000_000L)));
      assertThat(state.encode().toBytes()).isEqualTo(bytes);
    }
  }
}
