package io.kinetra.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewDelta.Admission;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardTableTest {
  private static ShardTable createTable(int slotCount, IntPredicate isOccupied) {
    return ShardTable.EMPTY.advanceTo(
        new View(
            1,
            1,
            slotCount,
            IntStream.range(0, slotCount)
                .filter(isOccupied)
                .mapToObj(
                    slot -> new Member(slot, NodeAddress.ofIpv4(0, slot + 1), 1, slot / 30, false))
                .toList()));
  }

  private static IntStream streamShards() {
    return IntStream.range(0, ShardTable.SHARD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 12, 1_200, 5_000, 8_192})
  void balancesShardsWithinOne(int memberCount) {
    ShardTable table = createTable(memberCount, slot -> true);
    int[] counts = new int[memberCount];
    streamShards().forEach(shard -> counts[table.getPrimary(shard)]++);

    IntSummaryStatistics statistics = IntStream.of(counts).summaryStatistics();
    assertThat(statistics.getMax() - statistics.getMin()).isLessThanOrEqualTo(1);
  }

  @Test
  void movesOnlyTheShardsOfAJoiner() {
    ShardTable before = createTable(100, slot -> slot != 40);
    ShardTable after = createTable(101, slot -> slot != 40);

    assertThat(
            streamShards()
                .filter(shard -> before.getPrimary(shard) != after.getPrimary(shard))
                .map(after::getPrimary)
                .distinct())
        .containsExactly(100);
  }

  @Test
  void movesOnlyTheShardsOfARemovedMember() {
    ShardTable before = createTable(100, slot -> true);
    ShardTable after = createTable(100, slot -> slot != 40);

    assertThat(
            streamShards()
                .filter(shard -> before.getPrimary(shard) != after.getPrimary(shard))
                .map(before::getPrimary)
                .distinct())
        .containsExactly(40);
  }

  @Test
  void givesAStartingMemberAQuarterThenHalfThenAllOfItsShards() {
    IntList none = IntList.of();
    List<MemberProfile> profiles =
        List.of(MemberProfile.of(List.of("kind"), "", List.of(MemberProfile.HOST_ROLE), false));
    List<Admission> admissions =
        IntStream.range(0, 4)
            .mapToObj(slot -> new Admission(slot, NodeAddress.ofIpv4(0, slot + 1), slot, 1, 1, 1))
            .toList();
    View view =
        new ViewDelta(1, none, none, none, admissions, profiles, 9, IntList.of(3), none, 0, 0)
            .applyTo(View.EMPTY);

    for (int expectedCount : new int[] {0, 1_024, 2_048}) {
      ShardTable table = ShardTable.EMPTY.advanceTo(view);
      assertThat(streamShards().filter(shard -> table.getPrimary(shard) == 3).count())
          .isBetween(expectedCount * 9L / 10, expectedCount * 11L / 10);
      view =
          new ViewDelta(
                  view.getNumber() + 1,
                  none,
                  none,
                  none,
                  List.of(),
                  List.of(),
                  9,
                  none,
                  IntList.of(3),
                  0,
                  0)
              .applyTo(view);
    }
    ShardTable table = ShardTable.EMPTY.advanceTo(view);
    assertThat(streamShards().filter(shard -> table.getPrimary(shard) == 3)).hasSize(4_096);
  }

  @Test
  void selectsABackupOnAnotherMachine() {
    ShardTable table = createTable(120, slot -> true);

    assertThat(
            streamShards()
                .filter(shard -> table.findBackup(shard) / 30 == table.getPrimary(shard) / 30))
        .isEmpty();
  }

  @Test
  void servesAllShardsFromTheLastMember() {
    ShardTable table = createTable(1_200, slot -> slot == 777);

    assertThat(streamShards().map(table::getPrimary).distinct()).containsExactly(777);
    assertThat(table.findBackup(0)).isEqualTo(-1);
  }
}
