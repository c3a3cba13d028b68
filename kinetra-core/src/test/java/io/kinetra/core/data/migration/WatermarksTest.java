package io.kinetra.core.data.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Owner;
import io.kinetra.core.actor.HandOverRequest;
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

  private final MovableActor actor = new IdleActor();

  private static final class IdleActor extends MovableActor {
    IdleActor() {
      super(ActorKey.of("k", "a"));
    }

    @Override
    public String getKindName() {
      return "k";
    }

    @Override
    public boolean isRunning() {
      return true;
    }

    @Override
    protected void releaseHandOver() {}

    @Override
    protected Cancellable requestHandOver(HandOverRequest request) {
      return () -> {};
    }

    @Override
    protected List<BufferedMessage> takeBacklog() {
      return List.of();
    }

    @Override
    protected void deliverBuffered(BufferedMessage message) {}

    @Override
    protected void onGranted() {}

    @Override
    protected void onDenied(Owner winner) {}
  }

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
    assertThat(actor.tryAcceptInOrder(VIEW, 0, createTell(10, Envelope.OVERTAKING))).isTrue();
  }

  @Test
  void refusesOnlyEarlierMessagesOfTheSameCaller() {
    assertThat(actor.tryAcceptInOrder(VIEW, 0, createTell(9, 0))).isFalse();
    assertThat(actor.tryAcceptInOrder(VIEW, 1, createTell(9, 0))).isTrue();
    assertThat(actor.tryAcceptInOrder(createView(2), 0, createTell(9, 0))).isTrue();
    assertThat(actor.tryAcceptInOrder(VIEW, 0, createTell(11, 0))).isTrue();
    assertThat(actor.listWatermarks()).isEmpty();
  }

  @Test
  void survivesAMove() {
    MovableActor successor = new IdleActor();
    actor.listWatermarks().forEach(successor::addWatermark);

    assertThat(successor.tryAcceptInOrder(VIEW, 0, createTell(9, 0))).isFalse();
  }
}
