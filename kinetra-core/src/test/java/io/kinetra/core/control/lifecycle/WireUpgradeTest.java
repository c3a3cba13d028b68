package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.wire.ControlMessageType;
import io.kinetra.core.wire.RecoveryMessages.DiscoveryReply;
import io.kinetra.core.wire.RecoveryMessages.PeerInfo;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rolling a cluster between a build with wire version 6 and one that also has version 7. */
class WireUpgradeTest {
  private static final Config OLD_BUILD = Config.DEFAULT.with(ControlConfig.MAX_WIRE_VERSION, "6");
  private static final Config NEW_BUILD = Config.DEFAULT;

  private final ControlCluster cluster = new ControlCluster(1, 5, OLD_BUILD).form();

  private void roll(Config build, int... indexes) {
    cluster.config = build;
    for (int index : indexes) {
      cluster.get(index).submit(new ControlCommand.Drain());
      cluster.waitUntil("left", 2 * SECOND, () -> cluster.get(index).hasLeft);
      cluster.runFor(SECOND);
      cluster.start(index, cluster.get(index).hint);
      cluster.waitUntilConverged(2 * SECOND);
    }
  }

  /** A datagram without an incarnation always has version 4. */
  private Set<Integer> collectSentVersions() {
    Set<Integer> versions = new TreeSet<>();
    cluster.rules.add(
        (from, to, datagram) -> {
          versions.add((int) datagram[0]);
          return 0;
        });
    return versions;
  }

  private void upgrade() {
    roll(NEW_BUILD, 0, 1, 2, 3, 4);
    cluster.get(2).submit(new ControlCommand.RaiseWireVersion(7));
    cluster.runFor(2 * SECOND);
  }

  @Test
  void sendsTheOldVersionUntilTheCommandSoThatNodesCanRollBack() {
    Set<Integer> versions = collectSentVersions();
    roll(NEW_BUILD, 0, 1, 2, 3, 4);
    roll(OLD_BUILD, 4, 3, 2, 1, 0);
    assertThat(versions).containsExactly(4, 6);
  }

  @Test
  void foundsAClusterWithTheNewestVersionThatEverySeedSupports() {
    assertThat(ControlCluster.startFormed(1, 5).get(0).getState().view().getWireVersion())
        .isEqualTo(7);
    assertThat(cluster.get(0).getState().view().getWireVersion()).isEqualTo(6);
  }

  @Test
  void dropsTheCommandWhileOneMemberLacksTheVersion() {
    Set<Integer> versions = collectSentVersions();
    roll(NEW_BUILD, 0, 1, 2, 3);
    cluster.get(0).submit(new ControlCommand.RaiseWireVersion(7));
    cluster.runFor(15 * SECOND);
    roll(NEW_BUILD, 4);
    cluster.runFor(15 * SECOND);
    assertThat(versions).containsExactly(4, 6);
  }

  @Test
  void switchesEveryMemberWithoutAnEvictionAndThenRefusesTheOldBuild() {
    upgrade();
    Set<Integer> versions = collectSentVersions();
    cluster.runFor(10 * SECOND);
    assertThat(versions).contains(7);
    assertThat(cluster.monitor.countEvictingViews()).isZero();

    cluster.config = OLD_BUILD;
    cluster.start(4, new byte[0]);
    cluster.runFor(15 * SECOND);

    cluster.waitUntilConverged(0, index -> index < 4);
    assertThat(cluster.get(4).getStatus().blocker().reason())
        .isEqualTo(Blocker.Reason.WIRE_VERSION);
  }

  @Test
  void namesTheUpgradeThatAClusterOfVersion4Lacks() {
    cluster.rules.add(
        (from, to, datagram) -> {
          if (to == 4) {
            cluster.schedule(0, () -> deliverAsVersion4(from, cluster.get(to), datagram));
          }
          return to == 4 ? ControlCluster.NetworkRule.DROP : 0;
        });

    cluster.start(4, cluster.get(4).hint);
    cluster.runFor(15 * SECOND);

    assertThat(cluster.get(4).getStatus().blocker().reason())
        .isEqualTo(Blocker.Reason.NOT_UPGRADED);
  }

  /** Delivers only a discovery reply, with the active wire version replaced by 4. */
  private static void deliverAsVersion4(int from, ControlProcess receiver, byte[] datagram) {
    WireReader reader = new WireReader().wrap(datagram);
    assertThat(new DatagramHeader().tryRead(reader)).isTrue();
    WireWriter writer = new WireWriter().writeRawBytes(datagram, 0, reader.getPosition());
    ControlMessageType type = ControlMessageType.read(reader);
    if (!type.isMembership() && type.readBody(reader) instanceof DiscoveryReply reply) {
      PeerInfo peer = reply.sender();
      new DiscoveryReply(
              new PeerInfo(
                  peer.clusterName(), peer.clusterId(), peer.memberId(), peer.viewNumber(), 4, 6),
              reply.isLeased(),
              reply.coordinator(),
              reply.missingCount(),
              reply.missingAddresses())
          .writeWithType(writer);
      receiver.deliver(ControlCluster.getAddress(from), writer.toByteArray());
    }
  }

  @Test
  void keepsTheVersionInARecoveryThatAnOldBuildCannotCoordinate() {
    upgrade();
    for (int index = 0; index < 5; index++) {
      cluster.config = index == 0 ? OLD_BUILD : NEW_BUILD;
      cluster.start(index, cluster.get(index).hint);
    }

    cluster.waitUntilConverged(10 * SECOND, index -> index > 0);

    assertThat(IntStream.range(1, 5))
        .allMatch(index -> cluster.get(index).getState().view().getWireVersion() == 7);
    assertThat(cluster.get(0).getState().isMember()).isFalse();
  }
}
