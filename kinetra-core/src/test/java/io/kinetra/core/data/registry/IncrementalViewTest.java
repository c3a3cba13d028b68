package io.kinetra.core.data.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.LoopFixture;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand.CompleteView;
import io.kinetra.core.model.ViewCompletion;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.RegistryMessages.Grant;
import io.kinetra.core.wire.RegistryMessages.Publish;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slot 0 hosts so many names that the scan of each view takes more than ten turns. */
class IncrementalViewTest {
  private final LoopFixture fixture = new LoopFixture(4);
  private final TransferQueue transfers = new TransferQueue(fixture.context);
  private final Registrar<TestRegistration> registrar = new Registrar<>(fixture.context, transfers);
  private final List<TestRegistration> names =
      IntStream.range(0, 40_000)
          .mapToObj(i -> new TestRegistration(ActorKey.of("kind", "n" + i)))
          .toList();

  @BeforeEach
  void installFirstView() {
    fixture.installView(1, slot -> true, 1, ClusterState.NO_FENCE);
    fixture.pollTask =
        () -> {
          transfers.sendDue();
          transfers.reportCompletion();
        };
  }

  private void installView(int number, IntPredicate isMember) {
    ShardTable previous = fixture.installView(number, isMember, 1, ClusterState.NO_FENCE);
    transfers.handleView(previous);
    registrar.handleView(previous, /* hasLostShards= */ true);
  }

  /** Slot 2 loses its shards and regains them, so the first and the last table are equal. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void reportsAViewOnlyAfterThePublicationsOfAllEarlierViews(int gapMillis) {
    names.forEach(name -> registrar.addGranted(name, 5));

    installView(2, slot -> slot != 2);
    fixture.runForMillis(gapMillis);
    installView(3, slot -> true);
    for (int millis = 0; fixture.commands.isEmpty() && millis < 5_000; millis++) {
      fixture.runForMillis(1);
    }
    fixture.unreachableSlots.set(1, 4);

    assertThat(fixture.commands).containsExactly(new CompleteView(1, new ViewCompletion(3)));
    Set<ActorKey> unpublishedKeys = new HashSet<>();
    names.stream()
        .map(TestRegistration::getKey)
        .filter(key -> fixture.cluster.getPrimary(key) == 2)
        .forEach(unpublishedKeys::add);
    assertThat(unpublishedKeys).isNotEmpty();
    for (DataMessage message : fixture.takeMessages(2)) {
      unpublishedKeys.remove(((Publish) message).key());
    }
    assertThat(unpublishedKeys).isEmpty();
  }

  @Test
  void ignoresTheGrantOfAnEarlierPrimaryBeforeTheScanReachesItsRecord() {
    names.forEach(name -> registrar.claim(name, null));

    installView(2, slot -> slot != 2);
    installView(3, slot -> true);
    for (TestRegistration name : names) {
      registrar.handleGrant(fixture.cluster.getPrimary(name.key), new Grant(name.key, 5, 1));
    }

    assertThat(names)
        .allMatch(name -> name.isRegistered() == (fixture.cluster.getPrimary(name.key) != 2));
  }
}
