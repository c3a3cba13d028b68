package io.kinetra.core.control;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Ranking;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.wire.ExitNotice;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the witness of a process sends once that has ended. It stays true however old it is, because
 * it names generations.
 *
 * @param recipients the best ranked members of other processes; none if there is no such member
 */
public record PreparedExitNotice(long clusterId, ExitNotice notice, List<NodeAddress> recipients) {
  /** How often the witness sends the notice to each recipient. */
  public static final int ROUND_COUNT = 3;

  public static final long ROUND_INTERVAL_NANOS = 40 * Durations.MILLISECOND;

  /** The notice of a process without a member. */
  public static final PreparedExitNotice NONE =
      new PreparedExitNotice(0, new ExitNotice(List.of()), List.of());

  /** One of them must outlive the processes that are killed at the same time. */
  private static final int RECIPIENT_COUNT = 6;

  /** Returns the notice of the process whose cores have last published {@code states}. */
  public static PreparedExitNotice of(List<ClusterState> states) {
    List<ClusterState> members =
        states.stream()
            .filter(ClusterState::isMember)
            .sorted(Comparator.comparingInt(state -> -state.view().getNumber()))
            .toList();
    if (members.isEmpty()) {
      return NONE;
    }
    ClusterState latest = members.get(0);
    View view = latest.view();
    return new PreparedExitNotice(
        latest.clusterId(),
        new ExitNotice(
            members.stream()
                .map(state -> ExitNotice.EndedMember.of(state.view(), state.selfSlot()))
                .toList()),
        IntStream.of(Ranking.rankSlots(view))
            .filter(slot -> !view.isSameProcess(slot, latest.selfSlot()))
            .limit(RECIPIENT_COUNT)
            .mapToObj(view::getAddress)
            .toList());
  }

  /** Returns the control datagram, which carries no incarnation. */
  public byte[] encode() {
    WireWriter writer = new WireWriter();
    DatagramHeader.write(writer, clusterId, 0, 0);
    notice.writeWithType(writer.setWireVersion(WireVersions.V6));
    return writer.toByteArray();
  }
}
