package io.kinetra.core.data.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WatermarksTest {
  private static final View VIEW = createView(1);

  private final Watermarks watermarks = new Watermarks();

  private static View createView(int generationOfSlot0) {
    return new View(
        2,
        1,
        2,
        List.of(
            new Member(0, NodeAddress.ofIpv4(0, 1_000), generationOfSlot0, 0, false),
            new Member(1, NodeAddress.ofIpv4(0, 1_002), 1, 0, false)));
  }

  private static Envelope createTell(long id, int flags) {
    return new Envelope(
        DataMessageType.TELL, id, 0, id, 0, flags, 0, ActorKey.of("k", "a"), new byte[0]);
  }

  @BeforeEach
  void acceptAnOvertakingMessage() {
    assertThat(watermarks.tryAccept(VIEW, 0, createTell(10, Envelope.OVERTAKING))).isTrue();
  }

  @Test
  void refusesOnlyEarlierMessagesOfTheSameCaller() {
    assertThat(watermarks.tryAccept(VIEW, 0, createTell(9, 0))).isFalse();
    assertThat(watermarks.tryAccept(VIEW, 1, createTell(9, 0))).isTrue();
    assertThat(watermarks.tryAccept(createView(2), 0, createTell(9, 0))).isTrue();
    assertThat(watermarks.tryAccept(VIEW, 0, createTell(11, 0))).isTrue();
    assertThat(watermarks.isEmpty()).isTrue();
  }

  @Test
  void survivesAMoveWhileTheCallerIsAMember() {
    Watermarks moved = Watermarks.decode(Watermarks.encode(watermarks, VIEW));

    assertThat(moved.tryAccept(VIEW, 0, createTell(9, 0))).isFalse();
    assertThat(Watermarks.encode(watermarks, createView(2))).isEmpty();
  }
}
