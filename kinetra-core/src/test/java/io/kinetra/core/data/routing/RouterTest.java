package io.kinetra.core.data.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.LoopFixture;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import io.kinetra.core.wire.RoutingMessages.Bounce;
import io.kinetra.core.wire.RoutingMessages.Flush;
import io.kinetra.core.wire.RoutingMessages.Flushed;
import io.kinetra.core.wire.RoutingMessages.Forward;
import io.kinetra.core.wire.RoutingMessages.Reply;
import io.kinetra.core.wire.RoutingMessages.Sync;
import io.kinetra.core.wire.RoutingMessages.Synced;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The router of slot 0, as a caller and as the primary of a name whose host is slot 2. */
class RouterTest {
  private static final int PRIMARY = 1;
  private static final int HOST = 2;
  private static final ActorKind<Long, Long> KIND =
      ActorKind.of("kind", Codecs.LONG, Codecs.LONG, () -> (context, message, reply) -> {});

  private final LoopFixture fixture = new LoopFixture(4);
  private final Router router =
      new Router(Config.DEFAULT, fixture.cluster, fixture.time, fixture.sender, EventSink.NONE);
  private final List<Outcome<?>> rejections = new ArrayList<>();
  private ActorRef<Long, Long> target;

  @BeforeEach
  void installFirstView() {
    router.handleView(fixture.installView(1, slot -> true, 1, ClusterState.NO_FENCE));
    fixture.pollTask = router::poll;
    target = KIND.getRef(fixture.findName(PRIMARY, 0));
  }

  private void tell(int value) {
    assertThat(router.sendOneWay(target, new byte[] {(byte) value}, null)).isNull();
  }

  private void ask() {
    router.sendRequest(
        new Request(DataMessageType.ASK, target, 2_000_000_000L) {
          @Override
          protected void onReply(int hostSlot, int hostRefutation, long token, byte[] payload) {}

          @Override
          protected void onRejection(Outcome<?> outcome) {
            rejections.add(outcome);
          }
        },
        new byte[] {0},
        null);
  }

  private <T> List<T> take(int slot, Class<T> type) {
    return fixture.takeMessages(slot).stream().filter(type::isInstance).map(type::cast).toList();
  }

  private void bounce(int from, Envelope envelope, int suggestedSlot) {
    router.handleMessage(from, new Bounce(suggestedSlot, 1, false, envelope));
  }

  private Envelope createRequest(long id) {
    return new Envelope(
        DataMessageType.ASK, id, 0, id, 0, Envelope.FORWARDABLE, 0, target.key(), new byte[0]);
  }

  @Test
  void holdsNewMessagesUntilTheOldRouteIsFlushed() {
    tell(1);
    tell(2);
    List<Envelope> sent = take(PRIMARY, Envelope.class);

    bounce(PRIMARY, sent.get(0), HOST);
    tell(3);
    Flush flush = take(PRIMARY, Flush.class).get(0);
    assertThat(fixture.takeMessages(HOST)).isEmpty();

    bounce(PRIMARY, sent.get(1), HOST);
    router.handleMessage(PRIMARY, new Flushed(flush.id(), flush.key()));
    assertThat(take(HOST, Envelope.class))
        .extracting(envelope -> (int) envelope.payload()[0])
        .containsExactly(1, 2, 3);
  }

  @Test
  void cachesTheHostThatAnswersAForwardedRequest() {
    ask();
    Envelope request = take(PRIMARY, Envelope.class).get(0);
    assertThat(request.hasFlag(Envelope.FORWARDABLE)).isTrue();

    router.handleReply(HOST, 0, new Reply(request.id(), 1, new byte[0]));
    ask();

    assertThat(take(HOST, Envelope.class)).singleElement().matches(next -> next.flags() == 0);
  }

  @Test
  void sendsAForwardedRequestAgainOnlyIfNothingHasFollowedIt() {
    ask();
    bounce(HOST, take(PRIMARY, Envelope.class).get(0).withFlags(Envelope.FORWARDED), 3);
    assertThat(take(3, Envelope.class)).hasSize(1);

    target = KIND.getRef(fixture.findName(PRIMARY, 1));
    ask();
    tell(1);
    bounce(HOST, take(PRIMARY, Envelope.class).get(0).withFlags(Envelope.FORWARDED), 3);
    assertThat(take(3, Envelope.class)).isEmpty();
    assertThat(rejections).containsExactly(new Outcome.Refused<>(Refusal.UNAVAILABLE));
  }

  @Test
  void letsNoMessageOvertakeItsForward() {
    Responder responder = router.getResponder();
    fixture.unreachableSlots.set(HOST);

    responder.redirect(3, createRequest(1), HOST);
    responder.redirect(3, createRequest(2), HOST);
    assertThat(take(3, Bounce.class)).singleElement().matches(Bounce::needsFlush);

    router.handleMessage(3, new Flush(3, target.key(), true));
    assertThat(take(3, Flushed.class)).isEmpty();

    fixture.unreachableSlots.clear();
    fixture.runForMillis(1_000);
    assertThat(take(HOST, Forward.class))
        .singleElement()
        .matches(forward -> forward.envelope().id() == 1);
    assertThat(take(3, Flushed.class)).hasSize(1);
  }

  @Test
  void redirectsWhileTheActorIsAboutToMove() {
    router.handleMessage(HOST, new RoutingMessages.Departing(target.key()));

    router.getResponder().redirect(3, createRequest(1), HOST);

    assertThat(take(3, Bounce.class)).hasSize(1);
    assertThat(fixture.takeMessages(HOST)).isEmpty();
  }

  @Test
  void flagsMessagesUntilAnAbandonedMemberHasAnswered() {
    int backup = fixture.cluster.getShards().findBackup(ShardTable.getShard(target.key()));
    fixture.unreachableSlots.set(PRIMARY);
    tell(1);
    fixture.runForMillis(3_000);

    tell(2);
    assertThat(take(backup, Envelope.class))
        .singleElement()
        .matches(envelope -> envelope.hasFlag(Envelope.OVERTAKING));

    fixture.unreachableSlots.clear();
    fixture.runForMillis(3_000);
    List<DataMessage> late = fixture.takeMessages(PRIMARY);
    bounce(PRIMARY, (Envelope) late.get(0), HOST);
    assertThat(router.getDeadLetters().getCounts())
        .extracting(DeadLetterCount::count)
        .containsExactly(1L);
    assertThat(router.getRoutes().getFlags(target.key())).isEqualTo(Envelope.OVERTAKING);

    router.handleMessage(PRIMARY, new Synced(((Sync) late.get(1)).id()));
    assertThat(router.getRoutes().getFlags(target.key())).isZero();
  }

  @Test
  void waitsOnlyForThePeersOfOneActorAndFollowsItsBounces() {
    router.sendOneWay(KIND.getRef(fixture.findName(3, 0)), new byte[0], null);
    OutputLog log = router.createOutputLog();
    log.addName(target.key());
    tell(1);
    Envelope sent = take(PRIMARY, Envelope.class).get(0);

    SendBarrier barrier = router.startBarrier(log);
    assertThat(barrier.pollCompletion()).isFalse();
    bounce(PRIMARY, sent, HOST);
    router.handleMessage(PRIMARY, new Synced(take(PRIMARY, Sync.class).get(0).id()));
    assertThat(barrier.pollCompletion()).isFalse();
    router.handleMessage(HOST, new Synced(take(HOST, Sync.class).get(0).id()));

    assertThat(barrier.pollCompletion()).isTrue();
    assertThat(take(3, Sync.class)).isEmpty();
  }

  @Test
  void waitsForTheLeaseOfAPeerThatIsEvictedDuringABarrier() {
    OutputLog log = router.createOutputLog();
    log.addSlot(HOST);
    SendBarrier barrier = router.startBarrier(log);
    assertThat(barrier.pollCompletion()).isFalse();

    router.handleView(
        fixture.installView(2, slot -> slot != HOST, 1, fixture.time.getNowNanos() + 100_000_000));
    assertThat(barrier.pollCompletion()).isFalse();

    fixture.runForMillis(100);
    assertThat(barrier.pollCompletion()).isTrue();
  }
}
