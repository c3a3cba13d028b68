package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.PreparedExitNotice;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.BackupPair;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.Contract;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.DataReach;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.PairChange;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.ControlMessageType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Damaged datagrams of every message type, against the decoders and against running nodes. */
class MalformedDatagramTest {
  /** Takes a cluster through founding, joins, an eviction, a missed view and two recoveries. */
  private static void runEveryProtocol(ControlCluster cluster) {
    cluster.contracts = index -> List.of(new Contract(index == 4 ? "a" : "b", false, new byte[1]));
    cluster.startAll();
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.runFor(4 * SECOND);
    cluster.get(3).submit(new ControlCommand.RaiseTokenFloor(1L << 50));
    cluster.get(2).crash();
    cluster.runFor(2 * SECOND);
    cluster.get(1).pause(1_900 * MILLISECOND);
    cluster.runFor(3 * SECOND);
    for (int index = 1; index < cluster.size(); index++) {
      cluster.start(index, cluster.get(index).hint);
    }
    cluster.runFor(8 * SECOND);
    // Node 0 has no view, so it passes the command on.
    cluster.get(2).crash();
    for (int index : IntStream.range(0, cluster.size()).filter(index -> index != 2).toArray()) {
      cluster.start(index, index == 0 ? new byte[0] : cluster.get(index).hint);
    }
    cluster.runFor(5 * SECOND);
    cluster.get(0).confirmRecovery();
    // The recovery and the 198 joins can take over 10 s.
    cluster.runFor(20 * SECOND);
    // The recipients of a witness's notice pass it on to their leader.
    byte[] notice = PreparedExitNotice.of(List.of(cluster.get(4).getState())).encode();
    cluster.get(4).crash();
    cluster.monitor.recordWitnessedExit(cluster.get(4));
    for (int index : List.of(0, 1, 3)) {
      cluster.get(index).deliver(ControlCluster.getAddress(4), notice);
    }
    cluster.runFor(SECOND);
  }

  /**
   * Blocks the data loops of all nodes but the last two, whose tests of the data port then fail.
   */
  private static void stallDataLoops(ControlCluster cluster) {
    for (int round = 0; round < 6; round++) {
      for (ControlProcess process : cluster.listRunning(index -> index < cluster.size() - 2)) {
        process.isDataLoopStuck = true;
        process.submit(new ControlCommand.ReportBlockedLoop());
      }
      for (ControlProcess process : cluster.listRunning(index -> index >= cluster.size() - 2)) {
        process.submit(new ControlCommand.ReportDataPaths(DataReach.NONE, -1));
      }
      cluster.runFor(ControlCommand.ReportDataPaths.ROUND_NANOS);
    }
  }

  /** Restarts three of five members, while the other two may still hold copies. */
  private static void recoverWithCopies(ControlCluster cluster) {
    ClusterState host = cluster.get(3).getState();
    MemberRef holder = MemberRef.of(host.view(), cluster.get(4).getState().selfSlot());
    PairChange change =
        new PairChange(
            MemberRef.of(host.view(), host.selfSlot()), new BackupPair(1, List.of(holder)));
    cluster.get(3).submit(new ControlCommand.RequestPair(change));
    cluster.runFor(3 * SECOND);
    for (int index = 0; index < 3; index++) {
      cluster.start(index, cluster.get(index).hint);
    }
    cluster.runFor(20 * SECOND);
  }

  private static byte[] mutate(byte[] datagram, SeededRandom random) {
    int length = random.nextInt(4) == 0 ? random.nextInt(datagram.length + 8) : datagram.length;
    byte[] mutant = Arrays.copyOf(datagram, length);
    for (int count = 1 + random.nextInt(3); count > 0 && length > 0; count--) {
      int index = random.nextInt(Math.min(length, random.nextInt(2) == 0 ? 64 : length));
      mutant[index] =
          (byte)
              (random.nextInt(2) == 0 ? random.nextLong() : mutant[index] ^ 1 << random.nextInt(8));
    }
    return mutant;
  }

  @Test
  void reencodesEveryMessageTypeAndDecodesOrRejectsItsMutants() {
    ControlCluster cluster = new ControlCluster(1, 200, Config.DEFAULT).withCompleteSeedList();
    cluster.lossRate = 0.05;
    Set<ControlMessageType> seenTypes = EnumSet.noneOf(ControlMessageType.class);
    cluster.rules.add(
        (from, to, datagram) -> {
          WireReader reader = new WireReader().wrap(datagram);
          assertThat(new DatagramHeader().tryRead(reader)).isTrue();
          ControlMessageType type = ControlMessageType.read(reader);
          if (!type.isMembership()) {
            WireWriter writer = new WireWriter().writeRawBytes(datagram, 0, reader.getPosition());
            writer.setWireVersion(reader.getWireVersion());
            ControlMessage message = type.readBody(reader);
            message.write(writer);
            assertThat(Arrays.equals(writer.toByteArray(), datagram)).as("%s", message).isTrue();
            seenTypes.add(message.getType());
            byte[] mutant = mutate(datagram, cluster.random);
            assertThatNoException().isThrownBy(() -> ControlCluster.describeType(mutant));
          }
          return 0;
        });
    runEveryProtocol(cluster);
    stallDataLoops(cluster);
    ControlCluster survivors = new ControlCluster(1, 5, Config.DEFAULT);
    survivors.profiles =
        index ->
            MemberProfile.of(List.of("a"), "", MemberProfile.DEFAULT_ROLES, /* hasStore= */ false);
    survivors.form();
    survivors.rules.addAll(cluster.rules);
    recoverWithCopies(survivors);
    assertThat(seenTypes)
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(ControlMessageType.values())
                .filter(type -> !type.isMembership())
                .toList());
  }

  /**
   * A well-formed mutant is a lie, which authentication excludes; it still must not stop a loop.
   */
  @Test
  void survivesMutatedDatagrams() {
    List<RejectReason> rejections = new ArrayList<>();
    for (int seed = 1; seed <= Integer.getInteger("kinetra.seedCount", 300); seed++) {
      ControlCluster cluster = new ControlCluster(seed, 5, Config.DEFAULT).withCompleteSeedList();
      cluster.monitor.isEnabled = false;
      cluster.rules.add(
          (from, to, datagram) -> {
            if (to >= 0 && to < cluster.size() && cluster.random.nextInt(8) == 0) {
              byte[] mutant = mutate(datagram, cluster.random);
              cluster.schedule(
                  100_000, () -> cluster.get(to).deliver(ControlCluster.getAddress(from), mutant));
            }
            return 0;
          });
      runEveryProtocol(cluster);
      rejections.addAll(cluster.get(0).rejections);
    }
    assertThat(rejections)
        .contains(
            RejectReason.MALFORMED,
            RejectReason.INCOMPATIBLE_VERSION,
            RejectReason.FOREIGN_CLUSTER);
  }

  @Test
  void dropsAndCountsTruncatedDatagrams() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    long viewId = cluster.get(0).getState().view().getId();
    long countBefore = cluster.get(0).getStatus().rejectedDatagramCount();
    long[] truncatedCount = new long[1];
    cluster.rules.add(
        (from, to, datagram) -> {
          for (int length = 0;
              to == 0
                  && length < datagram.length
                  && ControlCluster.describeType(datagram).equals("renewal");
              length++) {
            byte[] prefix = Arrays.copyOf(datagram, length);
            cluster.schedule(
                0, () -> cluster.get(0).deliver(ControlCluster.getAddress(from), prefix));
            truncatedCount[0]++;
          }
          return 0;
        });
    cluster.runFor(5 * SECOND);
    assertThat(cluster.get(0).getStatus().rejectedDatagramCount() - countBefore)
        .isPositive()
        .isEqualTo(truncatedCount[0]);
    assertThat(cluster.listRunning())
        .allMatch(process -> process.isLeased() && process.getState().view().getId() == viewId);
  }
}
