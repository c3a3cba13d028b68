package io.kinetra.core.data.registry;

import io.kinetra.core.config.Config;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.link.AckFence;
import io.kinetra.core.data.link.LinkStatus;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Paces the registry traffic that follows a view change, and reports the view complete once all of
 * that traffic is acknowledged.
 */
public final class TransferQueue {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long MIN_BYTES_PER_SECOND = 32 * 1024;
  private static final long BURST_NANOS = 20_000_000;
  private static final int MAX_TRANSFERS_PER_POLL = 4_096;

  /** A late pass of the loop sends what was due in this much time, so that it keeps the rate. */
  private static final long MAX_CATCH_UP_NANOS = 500_000_000;

  /** The number of moved shards from which every member counts as a sender, as after a split. */
  private static final int MASS_MOVE_COUNT = ShardTable.SHARD_COUNT / 4;

  /** A mass move gets half the rate, because denials, bounces and snapshots share its links. */
  private static final int MASS_MOVE_WEIGHT = 2;

  /** The senders of a mass move start within the time that this takes at the paced rate. */
  private static final long START_SPREAD_BYTES = 12 * 1024;

  private final ClusterContext cluster;
  private final LoopTime time;
  private final DataSender sender;
  private final DataOutput output;
  private final long clusterBytesPerSecond;
  private final ArrayDeque<IntSupplier> queue = new ArrayDeque<>();

  /** The time by which the bytes sent so far would have left at the paced rate. */
  private long busyUntilNanos;

  /** An estimate of the members that share the rate: each moved shard has about one sender. */
  private int senderCount = 1;

  private final TransferGovernor governor = new TransferGovernor();
  private int fencedView;
  private @Nullable AckFence fence;

  public TransferQueue(
      Config config, ClusterContext cluster, LoopTime time, DataSender sender, DataOutput output) {
    this.cluster = cluster;
    this.time = time;
    this.sender = sender;
    this.output = output;
    clusterBytesPerSecond = config.get(DataConfig.TRANSFER_RATE);
  }

  /** Queues a transfer, which sends its messages and returns their size in bytes. */
  void add(IntSupplier transfer) {
    queue.add(transfer);
  }

  /** Queues a transfer that callers wait for ahead of all others. */
  void addFirst(IntSupplier transfer) {
    queue.addFirst(transfer);
  }

  /** Sets the rate for the transfers of a new view; call it before they are added. */
  public void handleView(ShardTable previous) {
    if (queue.isEmpty()) {
      LinkStatus links = sender.getLinks().getStatus();
      governor.reset(time.getNowNanos(), links.sentMessageCount(), countTimeouts(links));
      busyUntilNanos = Math.max(busyUntilNanos, time.getNowNanos());
    }
    int movedCount = 0;
    for (int shard = 0; shard < ShardTable.SHARD_COUNT && movedCount < MASS_MOVE_COUNT; shard++) {
      movedCount += cluster.getShards().hasSamePrimary(shard, previous) ? 0 : 1;
    }
    int memberCount = cluster.getView().getMemberCount();
    boolean isMassMove = movedCount == MASS_MOVE_COUNT;
    senderCount =
        isMassMove
            ? MASS_MOVE_WEIGHT * memberCount
            : Math.min(memberCount, (queue.isEmpty() ? 1 : senderCount) + movedCount);
    if (isMassMove && previous.getView().getMemberCount() > 0) {
      staggerStart();
    }
  }

  /**
   * Delays this node's first transfer by a pseudo-random time. The nodes of one machine install a
   * view together, and their first messages would otherwise fill its queue.
   */
  private void staggerStart() {
    long spreadNanos = START_SPREAD_BYTES * NANOS_PER_SECOND / getBytesPerSecond();
    long hash = SeededRandom.deriveSeed(cluster.getView().getNumber(), cluster.getSelfSlot());
    busyUntilNanos =
        Math.max(busyUntilNanos, time.getNowNanos() + Math.floorMod(hash, spreadNanos + 1));
  }

  private static long countTimeouts(LinkStatus links) {
    return links.retransmittedDatagramCount() + links.routedTimeoutCount();
  }

  private long getBytesPerSecond() {
    return Math.max(MIN_BYTES_PER_SECOND, clusterBytesPerSecond / senderCount);
  }

  public void handleGenerationEnd() {
    queue.clear();
    fence = null;
    fencedView = 0;
  }

  /** Sends what the rate allows. */
  public void sendDue() {
    if (queue.isEmpty() || !cluster.isLeased()) {
      return;
    }
    long nowNanos = time.getNowNanos();
    if (nowNanos < busyUntilNanos - BURST_NANOS) {
      return;
    }
    LinkStatus links = sender.getLinks().getStatus();
    governor.update(
        nowNanos, nowNanos - busyUntilNanos, links.sentMessageCount(), countTimeouts(links));
    long bytesPerSecond = (long) (governor.getFactor() * getBytesPerSecond());
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos - MAX_CATCH_UP_NANOS);
    for (int i = 0;
        i < MAX_TRANSFERS_PER_POLL && !queue.isEmpty() && busyUntilNanos < nowNanos + BURST_NANOS;
        i++) {
      busyUntilNanos += queue.remove().getAsInt() * NANOS_PER_SECOND / bytesPerSecond;
    }
  }

  /** Reports each view whose transfers have all been acknowledged. */
  public void reportCompletion() {
    while (fence == null || fence.isComplete()) {
      if (fence != null) {
        fence = null;
        output.sendCommand(
            new ControlCommand.CompleteView(cluster.getState().generation(), fencedView));
      }
      if (!queue.isEmpty() || fencedView == cluster.getView().getNumber()) {
        return;
      }
      fencedView = cluster.getView().getNumber();
      fence = sender.getLinks().createFence();
    }
  }

  public long getNextDeadlineNanos() {
    return queue.isEmpty() || !cluster.isLeased() ? Long.MAX_VALUE : busyUntilNanos;
  }
}
