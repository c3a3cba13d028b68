package io.kinetra.core.data.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.LoopFixture;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages.Bounce;
import io.kinetra.core.wire.RoutingMessages.Flush;
import io.kinetra.core.wire.RoutingMessages.Flushed;
import io.kinetra.core.wire.RoutingMessages.Sync;
import io.kinetra.core.wire.RoutingMessages.Synced;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The router of slot 0, as the caller of a name whose host is slot 2. */
class RouterTest {
  private static final int PRIMARY = 1;
  private static final int HOST = 2;
  private static final ActorKind<Long, Long> KIND =
      ActorKind.of("kind", Codecs.LONG, Codecs.LONG, () -> (context, message, reply) -> {});

  private static final ActorKey SOURCE = ActorKey.of("kind", "source");

  private final LoopFixture fixture = new LoopFixture(4);
  private final Router router = new Router(fixture.context);
  private final List<Outcome<?>> rejections = new ArrayList<>();
  private ActorRef<Long, Long> target;
  private boolean isAccepted;

  @BeforeEach
  void installFirstView() {
    router.handleView(fixture.installView(1, slot -> true, 1, ClusterState.NO_FENCE));
    fixture.pollTask = router::poll;
    fixture.runForMillis(1);
    target = KIND.getRef(fixture.findName(PRIMARY, 0));
  }

  private void tell(int value) {
    assertThat(router.sendOneWay(target, new byte[] {(byte) value}, null, null, 0)).isNull();
  }

  private void ask() {
    Call<?> call = new Call<>(Call.Type.ASK, target, 2_000_000_000L);
    call.payload = new byte[] {0};
    call.listener =
        ended -> {
          if (!(ended.outcome instanceof Outcome.Ok)) {
            rejections.add(ended.outcome);
          }
        };
    router.sendRequest(call);
  }

  private <T> List<T> take(int slot, Class<T> type) {
    return fixture.takeMessages(slot).stream().filter(type::isInstance).map(type::cast).toList();
  }

  private void bounce(int from, Envelope envelope, int suggestedSlot) {
    router.handleMessage(from, new Bounce(suggestedSlot, 1, envelope));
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
  void dropsOnlyTheOneWayMessagesThatHaveThemselvesWaitedTooLong() {
    tell(1);
    bounceAllFor(18_000);
    tell(2);
    bounceAllFor(8_000);

    assertThat(router.getDeadLetters().getCounts())
        .containsExactly(new DeadLetterCount("unknown", Refusal.UNAVAILABLE, 1));

    bounceAllFor(25_000);

    assertThat(router.getDeadLetters().getCounts())
        .containsExactly(new DeadLetterCount("unknown", Refusal.UNAVAILABLE, 2));
  }

  /** Lets the primary return every message, as while a name waits for its previous host's lease. */
  private void bounceAllFor(int millis) {
    for (int step = 0; step < millis / 5; step++) {
      for (Object message : fixture.takeMessages(PRIMARY)) {
        if (message instanceof Envelope envelope) {
          bounce(PRIMARY, envelope, PRIMARY);
        } else if (message instanceof Flush flush && flush.expectsAnswer()) {
          router.handleMessage(PRIMARY, new Flushed(flush.id(), flush.key()));
        }
      }
    }
  }

  @Test
  void passesOnTheRestOfTheTimeoutWithARedirect() {
    ask();
    Envelope sent = take(PRIMARY, Envelope.class).get(0);
    fixture.runForMillis(600);

    bounce(PRIMARY, sent, HOST);

    assertThat(take(HOST, Envelope.class).get(0).computeElapsedShare(400_000_000, 2_000_000_000))
        .isBetween(0.5, 0.6);
  }

  private int findBackup() {
    return fixture.cluster.getShards().findBackup(ShardTable.getShard(target.key()));
  }

  private void answerSync(int slot) {
    router.handleMessage(slot, new Synced(take(slot, Sync.class).get(0).id()));
    fixture.runForMillis(10);
  }

  @Test
  void asksABusyPrimaryWhenTheHintOfItsBackupIsStale() {
    int backup = findBackup();
    int formerHost = backup == HOST ? 3 : HOST;
    router.getRoutes().reroute(KIND.getRef(fixture.findName(PRIMARY, 1)).key(), HOST, PRIMARY);
    Envelope refused =
        new Envelope(DataMessageType.TELL, 1, 0, 1, 0, 0, 0, target.key(), new byte[0]);
    router.getRoutes().tryDivert(refused, PRIMARY, /* isNewRequest= */ false);
    tell(1);

    bounce(backup, take(backup, Envelope.class).get(0), formerHost);
    router.handleMessage(formerHost, new Bounce(-1, 0, take(formerHost, Envelope.class).get(0)));

    assertThat(take(PRIMARY, Envelope.class)).hasSize(1);
  }

  @Test
  void flagsRequestsUntilAnAbandonedMemberHasAnswered() {
    fixture.unreachableSlots.set(PRIMARY);
    ask();
    fixture.runForMillis(3_000);
    ask();
    assertThat(take(findBackup(), Envelope.class))
        .singleElement()
        .matches(envelope -> envelope.hasFlag(Envelope.OVERTAKING));

    fixture.unreachableSlots.clear();
    fixture.runForMillis(3_000);
    assertThat(router.getRoutes().getFlags(target.key())).isEqualTo(Envelope.OVERTAKING);
    answerSync(PRIMARY);
    assertThat(router.getRoutes().getFlags(target.key())).isZero();
  }

  @Test
  void waitsForALiveMemberThatMayReturnAOneWayMessage() {
    Envelope first = stallPrimaryWithAOneWayMessage();
    tell(2);
    int shard = ShardTable.getShard(target.key());
    target =
        IntStream.range(0, 1_000_000)
            .mapToObj(index -> KIND.getRef("neighbor-" + index))
            .filter(ref -> ShardTable.getShard(ref.key()) == shard)
            .findFirst()
            .orElseThrow();
    ask();
    fixture.runForMillis(30_000);
    router.handleStall(PRIMARY);
    fixture.unreachableSlots.clear();
    fixture.runForMillis(10_000);
    Flush flush = take(PRIMARY, Flush.class).get(0);

    bounce(PRIMARY, first, HOST);
    router.handleMessage(PRIMARY, new Flushed(flush.id(), flush.key()));

    assertThat(take(HOST, Envelope.class))
        .extracting(envelope -> (int) envelope.payload()[0])
        .containsExactly(1, 2);
  }

  private Envelope stallPrimaryWithAOneWayMessage() {
    tell(1);
    Envelope first = take(PRIMARY, Envelope.class).get(0);
    fixture.unreachableSlots.set(PRIMARY);
    ask();
    fixture.runForMillis(3_000);
    return first;
  }

  @Test
  void overtakesAOneWayMessageOnlyForLongDelayedRequestsAndThenCountsIt() {
    Envelope first = stallPrimaryWithAOneWayMessage();
    tell(2);
    ask();
    fixture.runForMillis(9_000);
    router.handleStall(PRIMARY);
    assertThat(take(findBackup(), Envelope.class)).isEmpty();

    fixture.runForMillis(1_000);
    router.handleStall(PRIMARY);
    assertThat(take(findBackup(), Envelope.class)).hasSize(1);
    bounce(PRIMARY, first, HOST);
    assertThat(router.getDeadLetters().getCounts())
        .containsExactly(new DeadLetterCount("unknown", Refusal.UNAVAILABLE, 1));
  }

  @Test
  void waitsOnlyForThePeersOfOneActorAndFollowsItsBounces() {
    router.sendOneWay(KIND.getRef(fixture.findName(3, 0)), new byte[0], null, target.key(), 0);
    router.sendOneWay(target, new byte[0], null, SOURCE, 0);
    Envelope sent = take(PRIMARY, Envelope.class).get(0);
    router.getOutputs().awaitAllOutput(SOURCE, () -> isAccepted = true);
    Sync sync = take(PRIMARY, Sync.class).get(0);

    bounce(PRIMARY, sent, HOST);
    router.handleMessage(PRIMARY, new Synced(sync.id()));
    fixture.runForMillis(10);
    assertThat(isAccepted).isFalse();

    answerSync(HOST);
    assertThat(isAccepted).isTrue();
    assertThat(take(3, Sync.class)).isEmpty();
  }

  @Test
  void needsNoSyncForAnAcknowledgedReply() {
    router.getOutputs().addAnswer(SOURCE, HOST);
    fixture.runForMillis(1_500);
    router.getOutputs().awaitAllOutput(SOURCE, () -> isAccepted = true);

    assertThat(fixture.takeMessages(HOST)).isEmpty();
    assertThat(isAccepted).isTrue();
  }

  @Test
  void waitsForTheLeaseOfAPeerThatWasEvictedWithUnconfirmedOutput() {
    router.getOutputs().addAnswer(SOURCE, HOST);
    router.handleView(
        fixture.installView(2, slot -> slot != HOST, 1, fixture.time.getNowNanos() + 100_000_000));
    router.getOutputs().awaitAllOutput(SOURCE, () -> isAccepted = true);

    fixture.runForMillis(90);
    assertThat(isAccepted).isFalse();
    fixture.runForMillis(20);
    assertThat(isAccepted).isTrue();
  }

  @Test
  void leavesOnlyAfterEveryMemberHasAnswered() {
    router.getOutputs().startLeaving(() -> isAccepted = true);
    answerSync(PRIMARY);
    answerSync(HOST);

    fixture.runForMillis(3_000);
    assertThat(isAccepted).isFalse();
    answerSync(3);
    assertThat(isAccepted).isTrue();
  }

  @Test
  void sendsNothingToALeavingMemberWhoseEarlierDrainIsCancelled() {
    router.handleView(
        fixture.installView(2, slot -> true, slot -> slot == PRIMARY, 2, ClusterState.NO_FENCE));
    router.handleMessage(PRIMARY, new Sync(1, /* isLeaving= */ true));
    router.handleView(fixture.installView(3, slot -> true, 3, ClusterState.NO_FENCE));

    tell(7);

    assertThat(router.isLeaving(PRIMARY)).isTrue();
    assertThat(take(PRIMARY, Envelope.class)).isEmpty();
  }

  @Test
  void forgetsARouteThatWasReplacedAsTheCacheRotated() {
    RouteCache cache = new RouteCache(fixture.context);
    cache.put(SOURCE, PRIMARY, false, 1);
    for (int count = Config.DEFAULT.get(DataConfig.ROUTE_CACHE_SIZE) / 2; count > 1; count--) {
      cache.put(ActorKey.of("kind", "other-" + count), PRIMARY, false, 1);
    }
    fixture.runForMillis(11_000);
    cache.put(SOURCE, HOST, false, 1);
    fixture.installView(2, slot -> slot != HOST, 1, ClusterState.NO_FENCE);

    assertThat(List.of(cache.findSlot(SOURCE, 1), cache.findSlot(SOURCE, 2))).containsOnly(-1);
  }
}
