package io.kinetra.core.data.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.core.actor.Call;
import io.kinetra.core.data.LoopFixture;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages.Bounce;
import io.kinetra.core.wire.RoutingMessages.Sync;
import io.kinetra.core.wire.RoutingMessages.Synced;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which one-way messages of the node in slot 0 its router reports as possibly lost. */
class OneWayLossTest {
  private static final int HOST = 1;
  private static final int OTHER_HOST = 2;
  private static final ActorKind<Long, Long> KIND =
      ActorKind.of("kind", Codecs.LONG, Codecs.LONG, () -> (context, message, reply) -> {});

  private final LoopFixture fixture = new LoopFixture(4);
  private final Router router = new Router(fixture.context);
  private ActorRef<Long, Long> target;
  private long firstId;

  @BeforeEach
  void sendFirstMessage() {
    router.handleView(fixture.installView(1, slot -> true, 1, ClusterState.NO_FENCE));
    fixture.pollTask = router::poll;
    fixture.runForMillis(1);
    target = KIND.getRef(fixture.findName(HOST, 0));
    firstId = sendOneWay(target);
  }

  private long sendOneWay(ActorRef<Long, Long> ref) {
    long id = router.getOutputs().getNextMessageId();
    assertThat(router.sendOneWay(ref, new byte[] {1}, null, null, 0)).isNull();
    return id;
  }

  private boolean mayBeLost(ActorRef<Long, Long> ref, long id) {
    return router.getOutputs().mayHaveLostOneWayMessage(ref.key(), id);
  }

  private void removeHost() {
    router.handleView(fixture.installView(2, slot -> slot != HOST, 2, ClusterState.NO_FENCE));
  }

  @Test
  void reportsOnlyTheMessagesToARemovedMember() {
    ActorRef<Long, Long> other = KIND.getRef(fixture.findName(OTHER_HOST, 0));
    long otherId = sendOneWay(other);
    assertThat(mayBeLost(target, firstId)).isFalse();

    removeHost();
    long laterId = sendOneWay(target);
    fixture.runForMillis(20_000);

    assertThat(mayBeLost(target, firstId)).isTrue();
    assertThat(mayBeLost(target, laterId)).isFalse();
    assertThat(mayBeLost(other, otherId)).isFalse();
  }

  @Test
  void asksALeavingMemberToConfirmBeforeItMayLeave() {
    fixture.takeMessages(HOST);
    router.handleMessage(HOST, new Sync(7, /* isLeaving= */ true));

    List<DataMessage> messages = fixture.takeMessages(HOST);
    assertThat(messages).hasExactlyElementsOfTypes(Sync.class, Synced.class);
    router.handleMessage(HOST, new Synced(((Sync) messages.get(0)).id()));
    removeHost();

    assertThat(mayBeLost(target, firstId)).isFalse();
  }

  @Test
  void reportsAMessageThatWasDroppedAfterItsBounce() {
    Envelope sent = (Envelope) fixture.takeMessages(HOST).get(0);
    router.handleMessage(HOST, new Bounce(OTHER_HOST, 1, sent));
    assertThat(mayBeLost(target, firstId)).isFalse();

    router.handleGenerationEnd();

    assertThat(mayBeLost(target, firstId)).isTrue();
  }

  @Test
  void reportsAMessageThatALookupHasOvertakenAlsoAfterItsMemberHasRecovered() {
    fixture.unreachableSlots.set(HOST);
    sendOneWay(target);
    fixture.runForMillis(3_000);
    Call<?> lookup = new Call<>(Call.Type.LOOKUP, target, 20_000_000_000L);
    lookup.listener = ended -> {};
    router.sendRequest(lookup);
    fixture.runForMillis(11_000);
    router.handleStall(HOST);

    fixture.unreachableSlots.clear();
    fixture.runForMillis(10_000);

    assertThat(mayBeLost(target, firstId)).isTrue();
  }
}
