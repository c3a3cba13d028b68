package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Ranking;
import io.kinetra.core.model.View;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneTest {
  private static String getZone(int index) {
    return "zone-" + index % 3;
  }

  private static ControlCluster formCluster(Config config) {
    ControlCluster cluster = new ControlCluster(1, 9, config);
    cluster.lossRate = 0.02;
    cluster.profiles = index -> MemberProfile.EMPTY.withZone(getZone(index));
    return cluster.form();
  }

  private static void assertZones(ControlCluster cluster, IntFunction<String> expectedZones) {
    for (ControlProcess observer : cluster.listRunning()) {
      View view = observer.getState().view();
      for (int index = 0; index < cluster.size(); index++) {
        assertThat(view.getZone(view.findSlot(ControlCluster.getAddress(index))))
            .isEqualTo(expectedZones.apply(index));
      }
    }
  }

  /** Returns a view with 30 members on each machine. */
  private static View createView(int memberCount, IntFunction<String> zones) {
    List<Member> members =
        IntStream.range(0, memberCount)
            .mapToObj(
                slot ->
                    new Member(
                        slot,
                        NodeAddress.ofIpv4(0, slot + 1),
                        1,
                        slot / 30,
                        false,
                        MemberProfile.EMPTY.withZone(zones.apply(slot))))
            .toList();
    return new View(1, 1, memberCount, members);
  }

  @Test
  void recordsTheZoneOfEachMembersCurrentProcess() {
    ControlCluster cluster = formCluster(Config.DEFAULT);
    assertZones(cluster, ZoneTest::getZone);

    cluster.profiles = index -> MemberProfile.EMPTY.withZone("other");
    cluster.start(4, cluster.get(4).hint);
    cluster.waitUntilConverged(10 * SECOND);

    assertZones(cluster, index -> index == 4 ? "other" : getZone(index));
  }

  @Test
  void ranksEachZoneBeforeASecondMemberOfAny() {
    View view = createView(1_200, slot -> slot < 1_140 ? "large" : "small-" + slot / 30);

    int[] slots = Ranking.rankSlots(view);

    assertThat(slots).hasSize(Ranking.MAX_RANK_COUNT).startsWith(0);
    assertThat(IntStream.of(slots).limit(3).mapToObj(view::getZone)).doesNotHaveDuplicates();
    assertThat(IntStream.of(slots).map(view::getMachineId)).doesNotHaveDuplicates();
  }

  @Test
  void selectsEachShardsBackupInAnotherZone() {
    View view = createView(1_200, slot -> "zone-" + slot / 400);
    ShardTable table = ShardTable.EMPTY.advanceTo(view);

    assertThat(
            IntStream.range(0, ShardTable.SHARD_COUNT)
                .filter(
                    shard -> !view.isOtherZone(table.getPrimary(shard), table.findBackup(shard))))
        .isEmpty();
  }

  @Test
  void doesNotMakeTheFirstMemberWithAZoneTheBackupOfAll() {
    ShardTable table = ShardTable.EMPTY.advanceTo(createView(60, slot -> slot == 0 ? "a" : ""));

    assertThat(
            IntStream.range(0, ShardTable.SHARD_COUNT)
                .filter(shard -> table.findBackup(shard) == 0)
                .count())
        .isLessThan(2 * ShardTable.SHARD_COUNT / 60);
  }
}
