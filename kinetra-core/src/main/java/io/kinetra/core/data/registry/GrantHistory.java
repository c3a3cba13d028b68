package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.registry.OwnedShards.Shard;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.wire.RegistryMessages;
import io.kinetra.core.wire.RegistryMessages.HistorySegment;
import io.kinetra.core.wire.RegistryMessages.Ownership;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The proof that a reclaim needs: for each name that had an owner while an evicted generation may
 * still return, the last view in which it had one. Names are stored as hashes, so a collision can
 * only deny a reclaim. A shard's history follows it to each new primary; it is lost with a primary
 * that crashes, and the shard then proves nothing about earlier views.
 */
final class GrantHistory extends DataComponent {
  private static final int MAX_NAME_COUNT = 1_000_000;
  private static final int HAND_OFF_LENGTH = 8 * 1024;

  private record Eviction(int viewNumber, long expiryNanos) {}

  private final OwnedShards shards;
  private final TransferQueue transfers;
  private final long windowNanos;
  private final Long2IntOpenHashMap lastViews = new Long2IntOpenHashMap();
  private final ArrayDeque<Eviction> evictions = new ArrayDeque<>();

  /** Segments that arrived before the one that joins them to their shard's history. */
  private final List<HistorySegment> detachedSegments = new ArrayList<>();

  private long fenceNanos = ClusterState.NO_FENCE;

  GrantHistory(DataContext context, OwnedShards shards, TransferQueue transfers) {
    super(context);
    this.shards = shards;
    this.transfers = transfers;
    windowNanos = config.get(DataConfig.RECLAIM_WINDOW);
  }

  void clear() {
    lastViews.clear();
    lastViews.trim();
    evictions.clear();
    detachedSegments.clear();
    fenceNanos = ClusterState.NO_FENCE;
  }

  /** Records that {@code key} has an owner in the current view. */
  void addOwnership(ActorKey key) {
    if (isRecording()) {
      lastViews.put(key.getHash(), cluster.getView().getNumber());
      if (lastViews.size() > MAX_NAME_COUNT) {
        discardBefore(cluster.getView().getNumber() + 1);
      }
    }
  }

  boolean hadOwnerSince(ActorKey key, int viewNumber) {
    return lastViews.getOrDefault(key.getHash(), -1) >= viewNumber;
  }

  boolean isCompleteSince(Shard shard, int viewNumber) {
    return isRecording() && shard.historyStartView <= viewNumber;
  }

  /** Hands over the history of {@code lost}, and starts recording if the view evicted a member. */
  void handleView(List<Shard> lost, boolean isFirstView) {
    int viewNumber = cluster.getView().getNumber();
    if (isRecording()) {
      handOver(lost, viewNumber);
    }
    if (cluster.getState().fenceNanos() > fenceNanos) {
      fenceNanos = cluster.getState().fenceNanos();
      if (!isRecording()) {
        discardBefore(viewNumber);
      }
      // The fence of a first view may be that of any earlier eviction.
      evictions.add(new Eviction(isFirstView ? 0 : viewNumber, fenceNanos + windowNanos));
    }
  }

  /** Merges the segments of owned shards, and forwards the others to their current primaries. */
  void handleHandOff(RegistryMessages.HandOff message) {
    List<HistorySegment> forwarded = new ArrayList<>();
    for (HistorySegment segment : isRecording() ? message.segments() : List.<HistorySegment>of()) {
      if (segment.shard() >= ShardTable.SHARD_COUNT) {
        throw new MalformedMessageException(
            "shard=" + segment.shard() + " must be < " + ShardTable.SHARD_COUNT);
      }
      (shards.find(segment.shard()) == null ? forwarded : detachedSegments).add(segment);
    }
    boolean hasMerged = true;
    while (hasMerged) {
      hasMerged = detachedSegments.removeIf(this::tryMerge);
    }
    queueHandOffs(forwarded);
  }

  private boolean tryMerge(HistorySegment segment) {
    Shard shard = shards.find(segment.shard());
    if (shard == null || segment.endView() < shard.historyStartView) {
      return false;
    }
    for (Ownership ownership : segment.ownerships()) {
      lastViews.mergeInt(ownership.keyHash(), ownership.viewNumber(), Math::max);
    }
    shard.historyStartView = Math.min(shard.historyStartView, segment.startView());
    return true;
  }

  /** Returns whether any eviction is within the reclaim window, after dropping expired history. */
  private boolean isRecording() {
    discardExpired();
    return !evictions.isEmpty();
  }

  /** Must precede a change of the owned shards, whose {@code historyStartView} it updates. */
  void discardExpired() {
    while (!evictions.isEmpty() && evictions.element().expiryNanos() <= time.getNowNanos()) {
      evictions.remove();
      discardBefore(
          evictions.isEmpty()
              ? cluster.getView().getNumber() + 1
              : evictions.element().viewNumber());
    }
  }

  private void discardBefore(int viewNumber) {
    lastViews.values().removeIf((int lastView) -> lastView < viewNumber);
    lastViews.trim();
    detachedSegments.removeIf(segment -> segment.endView() < viewNumber);
    for (Shard shard : shards.getAll()) {
      shard.historyStartView = Math.max(shard.historyStartView, viewNumber);
    }
  }

  private void handOver(List<Shard> lost, int viewNumber) {
    if (lost.isEmpty()) {
      return;
    }
    Int2ObjectLinkedOpenHashMap<HistorySegment> segments = new Int2ObjectLinkedOpenHashMap<>();
    for (Shard shard : lost) {
      segments.put(
          shard.index,
          new HistorySegment(shard.index, shard.historyStartView, viewNumber, new ArrayList<>()));
    }
    lastViews
        .long2IntEntrySet()
        .removeIf(
            entry -> {
              HistorySegment segment = segments.get(ShardTable.getShard(entry.getLongKey()));
              if (segment != null) {
                segment.ownerships().add(new Ownership(entry.getLongKey(), entry.getIntValue()));
              }
              return segment != null;
            });
    List<HistorySegment> outgoing = new ArrayList<>(segments.values());
    detachedSegments.removeIf(
        segment -> shards.find(segment.shard()) == null && outgoing.add(segment));
    queueHandOffs(outgoing);
  }

  private void queueHandOffs(List<HistorySegment> segments) {
    ShardBatches.split(segments, cluster.getShards(), HAND_OFF_LENGTH)
        .forEach(batch -> transfers.add(() -> sendHandOff(batch), /* isRequiredByView= */ true));
  }

  /** Sends {@code batch} to its first shard's present primary, which forwards as needed. */
  private int sendHandOff(List<HistorySegment> batch) {
    int primary = cluster.getShards().getPrimary(batch.get(0).shard());
    transfers.awaitPrimary(primary);
    return sender.send(primary, new RegistryMessages.HandOff(batch));
  }
}
