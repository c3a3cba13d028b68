package io.kinetra.core.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class StateLayoutTest {
  record Current(String name) {}

  record Former(long id) {}

  private record VersionedActor(Class<?> firstVersion) implements Actor<Long, Long> {
    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {}

    @Override
    public void restoreState(byte[] state) {
      Class<?> type = state[0] == 1 ? firstVersion : Current.class;
      Codecs.fromBytes(Codecs.forType(type), Arrays.copyOfRange(state, 1, state.length));
    }
  }

  @Test
  void usesAnInventedPrefixOnlyIfEveryVersionHasOneType() {
    assertThat(probeLayout(Current.class).prefix()).containsExactly(0);
    assertThat(probeLayout(Former.class)).isNull();
  }

  private record LengthPrefixedActor(List<Integer> lengths) implements Actor<Long, Long> {
    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {}

    @Override
    public void restoreState(byte[] state) {
      ByteBuffer buffer = ByteBuffer.wrap(state);
      int length = buffer.getInt();
      lengths.add(length);
      buffer.limit(Integer.BYTES + length);
      Codecs.fromBytes(Codecs.forType(Current.class), new byte[length]);
    }
  }

  @Test
  void inventsNoLargeLength() {
    List<Integer> lengths = new ArrayList<>();
    StateLayout.probeKind(
        ActorKind.of("sized", Codecs.LONG, Codecs.LONG, () -> new LengthPrefixedActor(lengths)));

    assertThat(lengths).allMatch(length -> length < 1 << 16);
  }

  private static StateLayout probeLayout(Class<?> firstVersion) {
    return StateLayout.probeKind(
        ActorKind.of(
            "versioned", Codecs.LONG, Codecs.LONG, () -> new VersionedActor(firstVersion)));
  }
}
