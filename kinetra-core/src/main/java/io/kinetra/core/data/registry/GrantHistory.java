package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.registry.OwnedShards.Shard;
import io.kinetra.core.data.registry.ShardBatches.Item;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.wire.RegistryMessages;
import io.kinetra.core.wire.RegistryMessages.HistorySegment;
import io.kinetra.core.wire.RegistryMessages.Ownership;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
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
  private static final int SEGMENT_HEADER_LENGTH = 8;
  private static final int OWNERSHIP_LENGTH = 10;

  private record Eviction(int viewNumber, long expiryNanos) {}

  private final OwnedShards shards;
  private final TransferQueue transfers;
  private final long windowNanos;
  private final ShardSweep expirySweep;

  /** By shard and name hash. Views before a shard's {@code historyStartView} await the sweep. */
  private final Int2ObjectOpenHashMap<Long2IntMap> lastViews = new Int2ObjectOpenHashMap<>(0);

  private final ArrayDeque<Eviction> evictions = new ArrayDeque<>();

  /** Segments that arrived before the one that joins them to their shard's history. */
  private final List<HistorySegment> detachedSegments = new ArrayList<>();

  private int nameCount;
  private long fenceNanos = ClusterState.NO_FENCE;

  GrantHistory(DataContext context, OwnedShards shards, TransferQueue transfers) {
    super(context);
    this.shards = shards;
    this.transfers = transfers;
    windowNanos = config.get(DataConfig.RECLAIM_WINDOW);
    expirySweep = new ShardSweep(time, this::removeExpiredNames);
  }

  void clear() {
    clearNames();
    evictions.clear();
    detachedSegments.clear();
    fenceNanos = ClusterState.NO_FENCE;
  }

  /** Records that {@code key} has an owner in the current view. */
  void addOwnership(ActorKey key) {
    addHash(key.getHash());
  }

  /** Records that heirs may continue the replicated actor of {@code key} without the store. */
  void addTakeover(ActorKey key) {
    addHash(getTakeoverHash(key));
  }

  /** Differs from the name's hash in the lowest bit, and so belongs to the same shard. */
  private static long getTakeoverHash(ActorKey key) {
    return key.getHash() ^ 1;
  }

  private void addHash(long hash) {
    if (isRecording()) {
      putLastView(hash, cluster.getView().getNumber());
      if (nameCount > MAX_NAME_COUNT) {
        discardBefore(cluster.getView().getNumber() + 1);
      }
    }
  }

  boolean hadOwnerSince(ActorKey key, int viewNumber) {
    return hasHashSince(key.getHash(), viewNumber);
  }

  boolean hadTakeoverSince(ActorKey key, int viewNumber) {
    return hasHashSince(getTakeoverHash(key), viewNumber);
  }

  private boolean hasHashSince(long hash, int viewNumber) {
    Long2IntMap names = lastViews.get(ShardTable.getShard(hash));
    return names != null && names.getOrDefault(hash, -1) >= viewNumber;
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
    List<Item<HistorySegment>> forwarded = new ArrayList<>();
    for (HistorySegment segment : isRecording() ? message.segments() : List.<HistorySegment>of()) {
      if (segment.shard() >= ShardTable.SHARD_COUNT) {
        throw new MalformedMessageException(
            "shard=" + segment.shard() + " must be < " + ShardTable.SHARD_COUNT);
      }
      if (shards.find(segment.shard()) == null) {
        forwarded.add(toItem(segment));
      } else {
        detachedSegments.add(segment);
      }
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
      putLastView(ownership.keyHash(), ownership.viewNumber());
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
    detachedSegments.removeIf(segment -> segment.endView() < viewNumber);
    for (Shard shard : shards.getAll()) {
      shard.historyStartView = Math.max(shard.historyStartView, viewNumber);
    }
    if (viewNumber > cluster.getView().getNumber()) {
      clearNames();
    } else {
      expirySweep.addShards(lastViews.keySet().toIntArray());
    }
  }

  private void putLastView(long keyHash, int viewNumber) {
    Long2IntMap names =
        lastViews.computeIfAbsent(
            ShardTable.getShard(keyHash), (int unused) -> new Long2IntOpenHashMap(1));
    nameCount -= names.size();
    names.mergeInt(keyHash, viewNumber, Math::max);
    nameCount += names.size();
  }

  private void clearNames() {
    lastViews.clear();
    lastViews.trim();
    nameCount = 0;
  }

  /** Uses the shard's present start, which a segment may have lowered since the sweep began. */
  private int removeExpiredNames(int index) {
    Shard shard = shards.find(index);
    Long2IntMap names = lastViews.get(index);
    if (shard == null || names == null) {
      return 0;
    }
    int testedCount = names.size();
    names.values().removeIf((int lastView) -> lastView < shard.historyStartView);
    nameCount -= testedCount - names.size();
    return testedCount;
  }

  private void handOver(List<Shard> lost, int viewNumber) {
    List<Item<HistorySegment>> outgoing = new ArrayList<>();
    for (Shard shard : lost) {
      Long2IntMap names = lastViews.getOrDefault(shard.index, Long2IntMaps.EMPTY_MAP);
      lastViews.remove(shard.index);
      nameCount -= names.size();
      outgoing.add(
          new Item<>(
              shard.index,
              estimateLength(names.size()),
              () ->
                  new HistorySegment(
                      shard.index, shard.historyStartView, viewNumber, listOwnerships(names))));
    }
    detachedSegments.removeIf(
        segment -> shards.find(segment.shard()) == null && outgoing.add(toItem(segment)));
    queueHandOffs(outgoing);
  }

  private static List<Ownership> listOwnerships(Long2IntMap names) {
    List<Ownership> ownerships = new ArrayList<>(names.size());
    Long2IntMaps.fastForEach(
        names, entry -> ownerships.add(new Ownership(entry.getLongKey(), entry.getIntValue())));
    return ownerships;
  }

  private static Item<HistorySegment> toItem(HistorySegment segment) {
    return new Item<>(segment.shard(), estimateLength(segment.ownerships().size()), () -> segment);
  }

  private static int estimateLength(int ownershipCount) {
    return SEGMENT_HEADER_LENGTH + OWNERSHIP_LENGTH * ownershipCount;
  }

  private void queueHandOffs(List<Item<HistorySegment>> segments) {
    ShardBatches.split(segments, cluster.getShards(), HAND_OFF_LENGTH)
        .forEach(batch -> transfers.add(() -> sendHandOff(batch), /* isRequiredByView= */ true));
  }

  /** Sends {@code batch} to its first shard's present primary, which forwards as needed. */
  private int sendHandOff(List<Item<HistorySegment>> batch) {
    int primary = cluster.getShards().getPrimary(batch.get(0).shard());
    transfers.awaitPrimary(primary);
    return sender.send(primary, new RegistryMessages.HandOff(ShardBatches.buildRecords(batch)));
  }
}
