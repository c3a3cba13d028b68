package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemberProfileTest {
  /** Returns a profile of about 5 kB, which spans several datagrams. */
  private static MemberProfile createProfile(int version) {
    return MemberProfile.of(
        IntStream.range(0, 500 + version).mapToObj(index -> "kind-" + index).toList(),
        "v" + version,
        MemberProfile.DEFAULT_ROLES,
        false);
  }

  @Test
  void advertisesTheProfileOfEachMembersCurrentProcess() {
    ControlCluster cluster = new ControlCluster(1, 12, Config.DEFAULT);
    cluster.lossRate = 0.02;
    cluster.profiles = index -> createProfile(index % 6);
    cluster.form();
    cluster.profiles = index -> createProfile(index == 4 ? 9 : index % 6);
    cluster.start(4, cluster.get(4).hint);
    cluster.waitUntilConverged(10 * SECOND);

    for (ControlProcess observer : cluster.listRunning()) {
      View view = observer.getState().view();
      assertThat(view.getProfiles()).hasSize(7);
      for (int index = 0; index < cluster.size(); index++) {
        assertThat(view.getProfile(view.findSlot(ControlCluster.getAddress(index))))
            .isEqualTo(cluster.profiles.apply(index));
      }
    }
  }
}
