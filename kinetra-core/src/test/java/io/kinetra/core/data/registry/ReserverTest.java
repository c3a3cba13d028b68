package io.kinetra.core.data.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.LoopFixture;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.RegistryMessages.Reserve;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Passes the messages of a {@link Reserver} one at a time to a primary's {@link Directory}. */
class ReserverTest {
  private static final long TOKEN = 5;
  private static final int HOLDER_SLOT = 2;

  private final LoopFixture holder = new LoopFixture(4);
  private final LoopFixture primary = new LoopFixture(4);
  private final Reserver reserver = new Reserver(holder.context, new TransferQueue(holder.context));
  private final Directory directory =
      new Directory(primary.context, new TransferQueue(primary.context));
  private ActorKey key;

  /** Selects a name whose primary is slot 1 for the holder, and slot 0 for the directory. */
  @BeforeEach
  void installViews() {
    holder.wireVersion = WireVersions.V7;
    primary.wireVersion = WireVersions.V7;
    holder.installView(1, slot -> true, 1, ClusterState.NO_FENCE);
    directory.handleView(primary.installView(1, slot -> slot != 1, 1, ClusterState.NO_FENCE));
    directory.handleSettledView();
    int index = 0;
    do {
      key = ActorKey.of("kind", holder.findName(1, index++));
    } while (primary.cluster.getShards().getPrimary(ShardTable.getShard(key)) != 0);
  }

  private void deliverMessages() {
    holder.takeMessages(1).forEach(message -> directory.handleMessage(HOLDER_SLOT, 1, message));
  }

  /** A datagram can end after any message, and another member's claim can follow it. */
  @Test
  void keepsANameReservedAfterEachMessageThatLowersItsRank() {
    Reserve higher = new Reserve(key, TOKEN, /* isTakeover= */ false, 9);
    Reserve lower = new Reserve(key, TOKEN, /* isTakeover= */ false, 8);
    reserver.add(higher);
    reserver.add(lower);
    deliverMessages();

    reserver.remove(higher);

    List<DataMessage> messages = holder.takeMessages(1);
    assertThat(messages).isNotEmpty();
    for (DataMessage message : messages) {
      directory.handleMessage(HOLDER_SLOT, 1, message);
      assertThat(directory.resolve(key).status())
          .as("after %s", message)
          .isEqualTo(Resolution.Status.UNAVAILABLE);
    }
    reserver.remove(lower);
    deliverMessages();
    assertThat(directory.resolve(key).status()).isEqualTo(Resolution.Status.FREE);
  }

  @Test
  void removesOnlyTheRanksAboveTheMaximum() {
    ReservedNames names = new ReservedNames(primary.cluster);
    Entry entry = new Entry(HOLDER_SLOT, 1, TOKEN);
    names.add(key, entry, 9);
    names.add(key, entry, 8);

    names.removeAbove(key, entry, 8);

    assertThat(names.findHolderAbove(key, TOKEN, 8)).isNull();
    assertThat(names.findHolderAbove(key, TOKEN, 7)).isEqualTo(entry);
  }
}
