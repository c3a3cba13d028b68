package io.kinetra.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.ShardTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoreTest {
  /** Returns a view of one machine, with a process for each of {@code coreCounts}. */
  private static View createView(int... coreCounts) {
    List<Member> members = new ArrayList<>();
    for (int coreCount : coreCounts) {
      NodeAddress processAddress = NodeAddress.ofIpv4(1, 7_400 + Core.PORT_COUNT * members.size());
      for (int index = 0; index < coreCount; index++) {
        Core core = new Core(index, coreCount);
        members.add(
            new Member(
                members.size(),
                core.getMemberAddress(processAddress),
                1,
                0,
                false,
                MemberProfile.EMPTY.withCore(core)));
      }
    }
    return new View(1, 1, members.size(), members);
  }

  @Test
  void encodesTheCoreInAProfileThatRequiresWireVersion6() {
    MemberProfile profile = MemberProfile.EMPTY.withCore(new Core(2, 3));

    byte[] bytes = profile.write(new WireWriter()).toByteArray();

    assertThat(MemberProfile.read(new WireReader().wrap(bytes))).isEqualTo(profile);
    assertThat(profile.minWireVersion()).isEqualTo(WireVersions.V6);
    assertThat(MemberProfile.EMPTY.withCore(Core.SINGLE)).isEqualTo(MemberProfile.EMPTY);
  }

  @Test
  void identifiesAdjacentProcessesWhichShareTheirProfiles() {
    View view = createView(3, 3, 1);

    assertThat(IntStream.range(0, 7).map(slot -> view.getProcessAddress(slot).port()))
        .containsExactly(7_400, 7_400, 7_400, 7_406, 7_406, 7_406, 7_412);
    assertThat(IntStream.range(0, 7).filter(slot -> view.isSameProcess(4, slot)))
        .containsExactly(3, 4, 5);
    assertThat(view.getProfiles()).hasSize(4);
  }

  @Test
  void selectsEachShardsBackupInAnotherProcess() {
    View view = createView(8, 8);
    ShardTable table = ShardTable.EMPTY.advanceTo(view);

    assertThat(
            IntStream.range(0, ShardTable.SHARD_COUNT)
                .filter(
                    shard -> view.isSameProcess(table.getPrimary(shard), table.findBackup(shard))))
        .isEmpty();
  }
}
