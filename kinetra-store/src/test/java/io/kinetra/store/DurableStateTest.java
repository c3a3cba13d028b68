package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codecs;
import io.kinetra.core.codec.MessageSchema;
import io.kinetra.core.codec.StreamStamp;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DurableStateTest {
  private static final long NOW_SECONDS = 1_800_000_000;

  private final DurableState<Long> state = new DurableState<>(Codecs.LONG, () -> 0L, null);
  private final OutboxStream stream = new OutboxStream("wallet", "a", 1, 0);

  @BeforeEach
  void addStreams() {
    state.setValue(1L);
    state.tryAdvanceEpoch(new StreamStamp(1, 1, 10), NOW_SECONDS);
    state.tryAdvanceEpoch(new StreamStamp(2, 1, 100), NOW_SECONDS);
    state.getOutbox().addStream(stream);
    addMessage();
  }

  private void addMessage() {
    stream.addMessage(new byte[] {1}, MessageSchema.of(Codecs.LONG, 1L), 1, null);
  }

  @Test
  void encodesNeitherSessionsNorOutboxAgainForANewValue() {
    StoredStreams before = state.encode().streams();

    state.tryAdvanceEpoch(new StreamStamp(2, 1, 100), NOW_SECONDS + 1);
    state.setValue(2L);

    assertThat(state.encode().streams().sessions()).isSameAs(before.sessions());
    assertThat(state.encode().streams().outbox()).isSameAs(before.outbox());
  }

  @Test
  void encodesEachChangeOfTheSessionsOrTheOutbox() {
    List<Runnable> changes =
        List.of(
            () -> state.tryAdvanceEpoch(new StreamStamp(2, 2, 100), NOW_SECONDS),
            () -> state.tryAdvanceEpoch(new StreamStamp(2, 2, 100), NOW_SECONDS + 11),
            () -> state.markSendersInDoubt(NOW_SECONDS, 1),
            () -> state.removeExpired(NOW_SECONDS + 101),
            this::addMessage,
            stream::removeFirstMessage,
            () -> stream.sessionId = 5,
            () -> stream.isIdle = true,
            () -> state.getOutbox().wakeMillis = 7,
            () -> state.getOutbox().beginClose(stream),
            () -> state.getOutbox().addStream(new OutboxStream("wallet", "b", 2, 0)),
            () -> state.getOutbox().removeClosedStream(stream));
    for (int index = 0; index < changes.size(); index++) {
      byte[] before = state.encode().toBytes();

      changes.get(index).run();

      assertThat(state.encode().toBytes()).as("change index=" + index).isNotEqualTo(before);
    }
  }
}
