package io.kinetra.core.data.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.LoopFixture;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand.CompleteView;
import io.kinetra.core.model.ViewCompletion;
import io.kinetra.core.wire.Predecessor;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Slot 0 hosts names whose primary in slot 2 is evicted, and slot 1 acknowledges nothing. */
class RegistrarTest {
  /** When the actors claim their names as their own successors, as after a failed move. */
  enum Restart {
    NEVER,
    BEFORE_THE_VIEW,
    WHILE_ENTRIES_ARE_QUEUED
  }

  private final LoopFixture fixture = new LoopFixture(3);
  private final TransferQueue transfers = new TransferQueue(fixture.context);
  private final Registrar<TestRegistration> registrar = new Registrar<>(fixture.context, transfers);

  @ParameterizedTest
  @EnumSource
  void listsANewPrimaryAsPendingUntilItKnowsThatItsNamesAreTaken(Restart restart) {
    fixture.installView(1, slot -> true, 1, ClusterState.NO_FENCE);
    List<ActorKey> keys =
        IntStream.range(0, 20)
            .mapToObj(index -> ActorKey.of("kind", fixture.findName(2, index)))
            .toList();
    keys.forEach(key -> registrar.addGranted(new TestRegistration(key), 5));
    fixture.unreachableSlots.set(1);
    fixture.pollTask =
        () -> {
          transfers.sendDue();
          transfers.reportCompletion();
        };

    claimAsSuccessors(restart == Restart.BEFORE_THE_VIEW ? keys : List.of());
    ShardTable previous = fixture.installView(2, slot -> slot != 2, 1, ClusterState.NO_FENCE);
    transfers.handleView(previous);
    registrar.handleView(previous, /* hasLostShards= */ true);
    claimAsSuccessors(restart == Restart.WHILE_ENTRIES_ARE_QUEUED ? keys : List.of());
    fixture.runForMillis(300);

    assertThat(fixture.commands)
        .containsOnly(new CompleteView(1, new ViewCompletion(2, IntList.of(1))));
    fixture.unreachableSlots.clear();
    fixture.runForMillis(1_000);
    assertThat(fixture.commands).endsWith(new CompleteView(1, new ViewCompletion(2)));
  }

  private void claimAsSuccessors(List<ActorKey> keys) {
    keys.forEach(key -> registrar.claim(new TestRegistration(key), new Predecessor(0, 1, 5, 0)));
  }
}
