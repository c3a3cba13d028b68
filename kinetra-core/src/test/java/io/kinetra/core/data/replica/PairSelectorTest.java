package io.kinetra.core.data.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.model.Core;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PairSelectorTest {
  private static final List<String> KINDS = List.of("lobby", "match");

  private final List<Member> members = new ArrayList<>();

  private void addProcess(String zone, int machineId, int coreCount, List<String> kinds) {
    NodeAddress address = NodeAddress.ofIpv4(1, 7_400 + Core.PORT_COUNT * members.size());
    MemberProfile profile = MemberProfile.of(kinds, "", MemberProfile.DEFAULT_ROLES, true);
    for (int index = 0; index < coreCount; index++) {
      Core core = new Core(index, coreCount);
      members.add(
          new Member(
              members.size(),
              core.getMemberAddress(address),
              1,
              machineId,
              false,
              profile.withZone(zone).withCore(core)));
    }
  }

  private PairSelector createSelector() {
    return new PairSelector(new View(1, 1, members.size(), members), 0, KINDS);
  }

  private static List<Integer> selectSlots(PairSelector selector) {
    return selector.complete(List.of(), slot -> true).stream().map(MemberRef::slot).toList();
  }

  @Test
  void selectsNoCoreOfItsOwnProcess() {
    addProcess("", 0, 4, KINDS);

    assertThat(selectSlots(createSelector())).isEmpty();
  }

  @Test
  void selectsOneCoreOfEachOtherProcess() {
    addProcess("", 0, 4, KINDS);
    addProcess("", 0, 4, KINDS);
    assertThat(selectSlots(createSelector())).singleElement().isIn(4, 5, 6, 7);

    addProcess("", 0, 1, KINDS);
    assertThat(selectSlots(createSelector())).hasSize(2).contains(8);
  }

  @Test
  void takesOneHolderInAnotherZoneAndNoneInItsOwn() {
    addProcess("a", 0, 1, KINDS);
    addProcess("a", 1, 1, KINDS);
    addProcess("b", 2, 1, KINDS);

    assertThat(selectSlots(createSelector())).containsExactly(2);
  }

  @Test
  void prefersAnotherZoneAndThenAHostOfAllItsKinds() {
    addProcess("a", 0, 1, KINDS);
    addProcess("b", 1, 1, List.of("other"));
    assertThat(selectSlots(createSelector())).isEmpty();

    addProcess("b", 2, 1, List.of("match"));
    assertThat(selectSlots(createSelector())).containsExactly(2);

    addProcess("a", 3, 1, KINDS);
    assertThat(selectSlots(createSelector())).containsExactly(2);

    addProcess("b", 4, 1, KINDS);
    assertThat(selectSlots(createSelector())).contains(4).doesNotContain(3);
  }

  @Test
  void prefersASharedZoneToAnOverloadedHolder() {
    addProcess("a", 0, 1, KINDS);
    addProcess("b", 1, 1, KINDS);
    addProcess("b", 2, 1, KINDS);
    addProcess("c", 3, 1, KINDS);
    PairSelector selector = createSelector();
    assertThat(selectSlots(selector)).contains(3);

    selector.raiseHostCount(3, PairSelector.FAIR_HOST_COUNT);
    assertThat(selectSlots(selector)).containsExactlyInAnyOrder(1, 2);
  }
}
