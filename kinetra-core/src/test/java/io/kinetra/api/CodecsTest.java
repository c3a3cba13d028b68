package io.kinetra.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.random.SeededRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CodecsTest {
  enum Team {
    RED,
    BLUE
  }

  sealed interface Command {}

  record Move(
      int x, long y, float speed, double angle, char key, byte mask, short level, boolean isRunning)
      implements Command {}

  record Join(String player, Team team, Optional<String> clan, Map<String, Integer> scores)
      implements Command {}

  record Batch(List<Command> commands) implements Command {}

  enum Signal implements Command {
    PAUSE
  }

  record OldState(int tick) {}

  record NewState(int tick, long seed, List<String> players, String mode) {}

  record Unsupported(Set<String> tags) {}

  private static final Codec<Command> CODEC = Codecs.forType(Command.class);
  private static final Command SAMPLE =
      new Batch(
          List.of(
              new Move(-5, Long.MIN_VALUE, 1.5f, -0.25, '\u20ac', (byte) -1, Short.MAX_VALUE, true),
              new Join("J\u00fcrgen", Team.BLUE, Optional.of("x"), Map.of("round", 3)),
              new Join(null, null, Optional.empty(), Map.of()),
              new Batch(List.of(Signal.PAUSE))));

  @Test
  void roundTripsEverySupportedType() {
    assertThat(Codecs.fromBytes(CODEC, Codecs.toBytes(CODEC, SAMPLE))).isEqualTo(SAMPLE);
  }

  @Test
  void readsRecordsOfOlderAndNewerReleases() {
    Codec<OldState> oldCodec = Codecs.forType(OldState.class);
    Codec<NewState> newCodec = Codecs.forType(NewState.class);

    assertThat(Codecs.fromBytes(newCodec, Codecs.toBytes(oldCodec, new OldState(7))))
        .isEqualTo(new NewState(7, 0, List.of(), null));
    assertThat(
            Codecs.fromBytes(
                oldCodec, Codecs.toBytes(newCodec, new NewState(7, 1, List.of("a"), "b"))))
        .isEqualTo(new OldState(7));
  }

  @Test
  void namesAnUnsupportedComponent() {
    assertThatThrownBy(() -> Codecs.forType(Unsupported.class))
        .hasMessageContaining("Unsupported.tags")
        .hasMessageContaining("java.util.Set");
  }

  @Test
  void refusesNestingBeyondTheLimit() {
    Command nested = Signal.PAUSE;
    for (int depth = 0; depth < 64; depth++) {
      nested = new Batch(List.of(nested));
    }
    Command tooDeep = new Batch(List.of(nested));

    assertThat(Codecs.fromBytes(CODEC, Codecs.toBytes(CODEC, nested))).isEqualTo(nested);
    assertThatThrownBy(() -> Codecs.toBytes(CODEC, tooDeep)).hasMessageContaining("deeper than 64");
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] bytes = Codecs.toBytes(CODEC, SAMPLE);
    for (int length = 0; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> Codecs.fromBytes(CODEC, prefix))
          .isInstanceOf(MalformedMessageException.class);
    }
  }

  @Test
  void throwsOnlyMalformedMessageExceptionForAlteredBytes() {
    SeededRandom random = new SeededRandom(1);
    int rejectedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = Codecs.toBytes(CODEC, SAMPLE);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextLong();
      try {
        Codecs.fromBytes(CODEC, bytes);
      } catch (MalformedMessageException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(1_000, 19_000);
  }
}
