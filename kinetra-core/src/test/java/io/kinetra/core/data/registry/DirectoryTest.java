package io.kinetra.core.data.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.LoopFixture;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Predecessor;
import io.kinetra.core.wire.RegistryMessages.Claim;
import io.kinetra.core.wire.RegistryMessages.Deny;
import io.kinetra.core.wire.RegistryMessages.Grant;
import io.kinetra.core.wire.RegistryMessages.Publish;
import io.kinetra.core.wire.RegistryMessages.Release;
import io.kinetra.core.wire.RegistryMessages.ShardHashes;
import io.kinetra.core.wire.RegistryMessages.TakenHashes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The directory of slot 0, with hosts in slots 1 and 2. */
class DirectoryTest {
  private static final long FENCE_MILLIS = 100;

  private final LoopFixture fixture = new LoopFixture(4);
  private final TransferQueue transfers = new TransferQueue(fixture.context);
  private final Directory directory = new Directory(fixture.context, transfers);
  private ActorKey key;

  @BeforeEach
  void installFirstView() {
    directory.handleView(fixture.installView(1, slot -> true, 1, ClusterState.NO_FENCE));
    directory.handleSettledView();
    key = ActorKey.of("kind", fixture.findName(0, 0));
  }

  /** Installs view 2, which has not settled. */
  private ShardTable evict(int evictedSlot) {
    ShardTable previous =
        fixture.installView(
            2,
            slot -> slot != evictedSlot,
            1,
            fixture.time.getNowNanos() + FENCE_MILLIS * 1_000_000);
    directory.handleView(previous);
    return previous;
  }

  /** Evicts slot 3, and selects a name of a shard that this node inherits. */
  private void inheritShard() {
    ShardTable previous = evict(3);
    for (int index = 0; previous.getPrimary(ShardTable.getShard(key)) != 3; index++) {
      key = ActorKey.of("kind", fixture.findName(0, index));
    }
  }

  private List<DataMessage> claim(int slot, Predecessor predecessor) {
    directory.handleMessage(
        slot, fixture.cluster.getView().getNumber(), new Claim(key, 0, 0, predecessor));
    return fixture.takeMessages(slot);
  }

  private long claimToken(int slot, Predecessor predecessor) {
    return ((Grant) claim(slot, predecessor).get(0)).token();
  }

  @Test
  void grantsANameOnceUntilItIsReleased() {
    long token = claimToken(1, null);
    assertThat(claim(2, null)).containsExactly(new Deny(key, 0, 1, 1, token));
    assertThat(directory.resolve(key).slot()).isEqualTo(1);

    directory.handleMessage(1, 1, new Release(key, token));
    assertThat(claimToken(2, null)).isGreaterThan(token);
  }

  @Test
  void keepsTheNameOfAnEvictedHostUntilItsLeaseHasExpired() {
    claimToken(1, null);

    evict(1);
    assertThat(directory.resolve(key).status()).isEqualTo(Resolution.Status.UNAVAILABLE);

    fixture.runForMillis((int) FENCE_MILLIS);
    assertThat(directory.resolve(key).status()).isEqualTo(Resolution.Status.FREE);
  }

  @Test
  void grantsInAnUnsettledShardOnlyWhatItsFormerPrimaryReportedFree() {
    inheritShard();
    int shard = ShardTable.getShard(key);
    assertThat(claim(1, null)).isEmpty();

    directory.handleMessage(
        2, 2, new TakenHashes(2, List.of(new ShardHashes(shard, List.of((int) key.getHash())))));
    assertThat(fixture.takeMessages(1)).isEmpty();

    directory.handleMessage(2, 2, new TakenHashes(2, List.of(new ShardHashes(shard, List.of()))));
    assertThat(fixture.takeMessages(1)).singleElement().isInstanceOf(Grant.class);
  }

  @Test
  void transfersANameOnceFromEachActivation() {
    long token = claimToken(1, null);
    Predecessor predecessor = new Predecessor(1, 1, token, 0);

    assertThat(claimToken(2, predecessor)).isGreaterThan(token);
    assertThat(claim(3, predecessor)).singleElement().isInstanceOf(Deny.class);

    directory.handleMessage(1, 1, new Release(key, token));
    assertThat(directory.resolve(key).slot()).isEqualTo(2);
  }

  @Test
  void returnsANameToItsSourceIfTheEvictedTargetNeverClaimedIt() {
    long token = claimToken(1, null);
    evict(2);

    assertThat(claimToken(1, new Predecessor(1, 1, token, 1))).isGreaterThan(token);
  }

  @Test
  void doesNotTakeALateEntryAsProofThatTheTargetNeverRan() {
    inheritShard();
    long targetToken = claimToken(2, new Predecessor(1, 1, 5, 0));
    directory.handleMessage(2, 2, new Release(key, targetToken));
    directory.handleMessage(1, 2, new Publish(key, 5));

    assertThat(claim(1, new Predecessor(1, 1, 5, 2))).singleElement().isInstanceOf(Deny.class);
  }
}
