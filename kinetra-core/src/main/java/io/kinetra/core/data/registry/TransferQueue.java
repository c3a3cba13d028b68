package io.kinetra.core.data.registry;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;

/**
 * Paces the registry traffic that follows a view change. The view waits only for the transfers that
 * new primaries need before they grant names, and the others wait until it has settled.
 */
public final class TransferQueue extends DataComponent {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long MIN_BYTES_PER_SECOND = 32 * 1024;
  private static final long BURST_NANOS = 20_000_000;
  private static final int MAX_TRANSFERS_PER_POLL = 1_024;
  private static final int MAX_BYTES_PER_POLL = 64 * 1024;

  /** A late pass of the loop sends what was due in this much time, so that it keeps the rate. */
  private static final long MAX_CATCH_UP_NANOS = 500_000_000;

  /** The number of moved shards from which every member counts as a sender, as after a split. */
  private static final int MASS_MOVE_COUNT = ShardTable.SHARD_COUNT / 4;

  /** A mass join gets half the rate, because denials, bounces and snapshots share its links. */
  private static final int MASS_JOIN_WEIGHT = 2;

  /** The senders of a mass move start within the time that this takes at the paced rate. */
  private static final long START_SPREAD_BYTES = 12 * 1024;

  /** How long the optional transfers wait for a view that does not settle. */
  private static final long SETTLE_TIMEOUT_NANOS = 5 * NANOS_PER_SECOND;

  private final long clusterBytesPerSecond;
  private final ArrayDeque<IntSupplier> required = new ArrayDeque<>();
  private final ArrayDeque<IntSupplier> optional = new ArrayDeque<>();

  /** The time by which the bytes sent so far would have left at the paced rate. */
  private long busyUntilNanos;

  /** An estimate of the members that share the rate: each moved shard has about one sender. */
  private int senderCount = 1;

  private boolean isSending;

  /** Whether a scan may still add transfers for the current view. */
  private boolean isScanning;

  private long settleDeadlineNanos;
  private CompletionReporter completions;

  public TransferQueue(DataContext context) {
    super(context);
    clusterBytesPerSecond = config.get(DataConfig.TRANSFER_RATE);
    completions = new CompletionReporter(context);
  }

  /** Queues a transfer, which sends its messages and returns their size in bytes. */
  void add(IntSupplier transfer, boolean isRequiredByView) {
    (isRequiredByView ? required : optional).add(transfer);
  }

  /** Queues a transfer that callers wait for ahead of all others. */
  void addFirst(IntSupplier transfer) {
    required.addFirst(transfer);
  }

  /** While {@code newIsScanning} is set, the current view is not reported complete. */
  void setScanning(boolean newIsScanning) {
    isScanning = newIsScanning;
  }

  /** Keeps the view from settling for {@code primary} until it has acknowledged the transfers. */
  void awaitPrimary(int primary) {
    completions.addPrimary(primary);
  }

  /** Sets the rate for the transfers of a new view; call it before they are added. */
  public void handleView(ShardTable previous) {
    if (optional.isEmpty()) {
      settleDeadlineNanos = time.getNowNanos() + SETTLE_TIMEOUT_NANOS;
    }
    int movedCount = cluster.getShards().listMovedShards(previous).length;
    int memberCount = cluster.getView().getMemberCount();
    boolean isMassMove = movedCount >= MASS_MOVE_COUNT;
    boolean isMassJoin = memberCount >= previous.getView().getMemberCount();
    senderCount =
        isMassMove
            ? (isMassJoin ? MASS_JOIN_WEIGHT : 1) * memberCount
            : Math.min(memberCount, (isEmpty() && !isScanning ? 1 : senderCount) + movedCount);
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

  private boolean hasSendableTransfer() {
    return !required.isEmpty()
        || (!optional.isEmpty()
            && (cluster.getState().settledViewNumber() >= cluster.getView().getNumber()
                || time.getNowNanos() >= settleDeadlineNanos));
  }

  private boolean isEmpty() {
    return required.isEmpty() && optional.isEmpty();
  }

  private long getBytesPerSecond() {
    return Math.max(MIN_BYTES_PER_SECOND, clusterBytesPerSecond / senderCount);
  }

  public void handleGenerationEnd() {
    required.clear();
    optional.clear();
    completions = new CompletionReporter(context);
  }

  /** Sends what the rate allows. */
  public void sendDue() {
    boolean wasSending = isSending;
    isSending = hasSendableTransfer() && cluster.isLeased();
    if (!isSending) {
      return;
    }
    long nowNanos = time.getNowNanos();
    if (nowNanos < busyUntilNanos - BURST_NANOS) {
      return;
    }
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos - (wasSending ? MAX_CATCH_UP_NANOS : 0));
    for (int i = 0, byteCount = 0;
        i < MAX_TRANSFERS_PER_POLL
            && byteCount < MAX_BYTES_PER_POLL
            && hasSendableTransfer()
            && busyUntilNanos < nowNanos + BURST_NANOS;
        i++) {
      IntSupplier transfer = (required.isEmpty() ? optional : required).remove();
      int length = transfer.getAsInt();
      byteCount += length;
      busyUntilNanos += length * NANOS_PER_SECOND / getBytesPerSecond();
    }
    isSending = hasSendableTransfer();
  }

  public void reportCompletion() {
    if (required.isEmpty() && !isScanning) {
      completions.createBarriers(time.getNowNanos());
    }
    completions.poll(time.getNowNanos());
  }

  public long getNextDeadlineNanos() {
    long sendNanos = hasSendableTransfer() ? busyUntilNanos : settleDeadlineNanos;
    return Math.min(
        completions.getNextDeadlineNanos(),
        isEmpty() || !cluster.isLeased() ? Long.MAX_VALUE : sendNanos);
  }
}
