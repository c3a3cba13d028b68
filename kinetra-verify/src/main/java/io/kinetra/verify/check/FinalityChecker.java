package io.kinetra.verify.check;

import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.transport.Channel;
import io.kinetra.trace.Records;
import io.kinetra.trace.StoredHeader;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;

/**
 * P3, for one node: it never revives an incarnation that it has marked dead, accepts no datagram
 * from one, and takes a higher generation after each restart or eviction.
 */
final class FinalityChecker {
  /** A recent rise of a member's floor, which the data loop may not have seen yet. */
  private record Rise(long timeNanos, int member, long previousFloor) {}

  /** A delivery from a dead incarnation, which a later record may still mark as rejected. */
  private record Delivery(int sender, Violation violation) {}

  private final int node;
  private final long[] highestFloors;
  private final long handoffNanos;
  private final boolean isExclusive;
  private final Violations violations;
  private final Map<Channel, Delivery> openDeliveries = new EnumMap<>(Channel.class);
  private final ArrayDeque<Rise> recentRises = new ArrayDeque<>();

  /** For each member, the lowest incarnation that is not known to be dead. */
  private long[] floors = new long[0];

  private final BitSet liveMembers = new BitSet();

  private ProcessLife process;
  private final IntSet usedGenerations = new IntOpenHashSet(2);
  private int earlierGeneration;
  private int ownGeneration;
  private long mergeEndNanos = Limits.LONG_AGO;

  /**
   * Creates the checker of one node.
   *
   * @param highestFloors for each member, its highest floor at any node of the partition. This
   *     shared array stays in the cache, and spares nearly every datagram a miss in the node's own.
   */
  FinalityChecker(
      ProcessLife process, long[] highestFloors, CheckContext context, Violations violations) {
    this.process = process;
    this.highestFloors = highestFloors;
    this.violations = violations;
    node = process.getNode();
    handoffNanos = context.getLimits().handoffNanos();
    isExclusive = context.getManifest().isExclusive();
  }

  void onStart(ProcessLife newProcess) {
    confirmDeliveries();
    process = newProcess;
    floors = new long[0];
    recentRises.clear();
    liveMembers.clear();
    earlierGeneration = Math.max(earlierGeneration, ownGeneration);
    ownGeneration = 0;
    mergeEndNanos = Limits.LONG_AGO;
  }

  /**
   * Reports a repeated generation, and a lower one if the node or its side knew the earlier one.
   */
  static void checkRestart(
      ClusterEvent.ReusedGeneration reuse, boolean isEarlierKnown, Violations violations) {
    if (reuse.isRepeated() || isEarlierKnown) {
      violations.add(
          "P3",
          reuse.timeNanos(),
          reuse.node(),
          "node=%d restarted with generation=%d; expected more than its earlier generation=%d",
          reuse.node(),
          reuse.generation(),
          reuse.earlierGeneration());
    }
  }

  void onMember(long nowNanos, Records.MemberChange change, Outbox outbox) {
    if (floors.length == 0) {
      floors = new long[highestFloors.length];
    }
    int member = change.member();
    long incarnation = toIncarnation(change.generation(), change.refutation());
    if (isMerging(nowNanos) && change.isLive() && change.cause() == MemberCause.VIEW) {
      floors[member] = 0;
    }
    if (change.isLive() && incarnation < floors[member]) {
      violations.add(
          "P3",
          nowNanos,
          node,
          "observer=%d set member=%d incarnation=(%d, %d) to %s after %s",
          node,
          member,
          change.generation(),
          change.refutation(),
          Records.formatConstant(change.status()),
          describeFloor(member));
    }
    liveMembers.set(member, change.isLive() && incarnation >= floors[member]);
    raiseFloor(
        nowNanos,
        member,
        change.isLive() ? toIncarnation(change.generation(), 0) : incarnation + 1);
    if (member == node) {
      onOwnEntry(nowNanos, change, outbox);
    }
  }

  private void onOwnEntry(long nowNanos, Records.MemberChange change, Outbox outbox) {
    if (!change.isLive()) {
      mergeEndNanos =
          !isExclusive && change.cause() == MemberCause.VIEW ? Limits.NEVER : mergeEndNanos;
    } else if (change.generation() != ownGeneration) {
      mergeEndNanos = Math.min(mergeEndNanos, nowNanos);
      ownGeneration = change.generation();
      boolean isRepeated = !usedGenerations.add(ownGeneration);
      if (isRepeated || ownGeneration <= earlierGeneration) {
        // One nanosecond later, so that the cluster stage has seen the admitting view.
        outbox.add(
            new ClusterEvent.ReusedGeneration(
                nowNanos + 1, node, ownGeneration, earlierGeneration, isRepeated));
      }
    }
  }

  /**
   * Returns whether the node is on its way to another side under the available policy. That side
   * numbers its generations by itself, so the node's knowledge of the old side does not carry over.
   */
  private boolean isMerging(long nowNanos) {
    if (mergeEndNanos != Limits.LONG_AGO && nowNanos > mergeEndNanos) {
      mergeEndNanos = Limits.LONG_AGO;
      Arrays.setAll(floors, member -> liveMembers.get(member) ? floors[member] : 0);
    }
    return nowNanos <= mergeEndNanos;
  }

  /** Returns whether the table holds this generation of the member as alive or suspect. */
  boolean isLive(int member, int generation) {
    return liveMembers.get(member) && floors[member] >>> Integer.SIZE == generation;
  }

  void onDelivered(long nowNanos, Records.Datagram datagram, StoredHeader header) {
    int sender = datagram.from();
    boolean isData = datagram.channel() == Channel.DATA;
    if (header.getGeneration() != 0
        && isKnownDead(nowNanos, sender, header.getGeneration(), header.getRefutation(), isData)) {
      String message =
          String.format(
              Locale.ROOT,
              "node=%d accepted a %s datagram from node=%d incarnation=(%d, %d) after %s",
              node,
              Records.formatConstant(datagram.channel()),
              sender,
              header.getGeneration(),
              header.getRefutation(),
              describeFloor(sender));
      openDeliveries.put(
          datagram.channel(),
          new Delivery(sender, new Violation("P3", nowNanos, message, node, null)));
    }
  }

  /**
   * A rejection normally replaces the record of its delivery. If the stream's block ends between
   * the two, it follows as a record without a payload.
   */
  void onRejected(Records.Datagram datagram) {
    Delivery delivery = openDeliveries.get(datagram.channel());
    Enum<?> reason = datagram.getReason();
    if (delivery != null
        && delivery.sender() == datagram.from()
        && datagram.size() == 0
        && reason != RejectReason.UNAUTHENTICATED
        && reason != RejectReason.REPLAYED) {
      openDeliveries.remove(datagram.channel());
    }
  }

  /** A real process can be killed between the record of a delivery and its rejection. */
  void onCrash() {
    if (handoffNanos > 0) {
      openDeliveries
          .values()
          .removeIf(
              delivery ->
                  !process.hasRunFor(
                      handoffNanos, delivery.violation().timeNanos(), process.getEndNanos()));
    }
  }

  /**
   * Reports the channel's latest delivery from a dead incarnation, which no rejection can follow.
   */
  void confirmDelivery(Channel channel) {
    Delivery delivery = openDeliveries.isEmpty() ? null : openDeliveries.remove(channel);
    if (delivery != null) {
      violations.add(delivery.violation());
    }
  }

  void confirmDeliveries() {
    EnumSet.allOf(Channel.class).forEach(this::confirmDelivery);
  }

  /** Returns whether the control loop, or else the data loop, must know the incarnation as dead. */
  boolean isKnownDead(
      long nowNanos, int member, int generation, int refutation, boolean isDataLoop) {
    long incarnation = toIncarnation(generation, refutation);
    if (member < 0 || incarnation >= highestFloors[member] || floors.length == 0) {
      return false;
    }
    if (isMerging(nowNanos) || incarnation >= floors[member]) {
      return false;
    }
    expireRises(nowNanos);
    return !isDataLoop
        || recentRises.stream()
            .noneMatch(rise -> rise.member() == member && incarnation >= rise.previousFloor());
  }

  private void raiseFloor(long nowNanos, int member, long floor) {
    if (floor > floors[member]) {
      if (handoffNanos > 0) {
        expireRises(nowNanos);
        recentRises.add(new Rise(nowNanos, member, floors[member]));
      }
      floors[member] = floor;
      highestFloors[member] = Math.max(highestFloors[member], floor);
    }
  }

  private void expireRises(long nowNanos) {
    while (!recentRises.isEmpty()
        && process.hasRunFor(handoffNanos, recentRises.getFirst().timeNanos(), nowNanos)) {
      recentRises.removeFirst();
    }
  }

  private String describeFloor(int member) {
    int generation = (int) (floors[member] >>> Integer.SIZE);
    int refutation = (int) floors[member];
    return refutation == 0
        ? "it had seen generation=" + generation
        : "it had marked incarnation=(" + generation + ", " + (refutation - 1) + ") dead";
  }

  private static long toIncarnation(int generation, int refutation) {
    return (long) generation << Integer.SIZE | refutation;
  }
}
