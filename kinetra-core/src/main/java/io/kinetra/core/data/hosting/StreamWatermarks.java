package io.kinetra.core.data.hosting;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.wire.HostingMessages;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For each name and stream, the highest epoch that has sent the name a message. Messages of lower
 * epochs are refused.
 *
 * <p>A watermark is true on any node and at any later time, so copies merge by their maximum and
 * need no acknowledgement. The node that first sees an epoch copies it to the primary and the
 * backup of the name's shard, and every holder repeats that when a view changes those. A host sends
 * a name's watermarks ahead of its state, and a primary ahead of its grant, so each successor has
 * them before its first message. The caller gets a copy too, ahead of the reply in the same link,
 * and passes it on, because the first node may crash before its other copies have arrived.
 */
public final class StreamWatermarks extends DataComponent {
  static final Outcome.Refused<?> SUPERSEDED =
      new Outcome.Refused<>(Refusal.UNAVAILABLE, StreamStamp.SUPERSEDED_DETAIL);

  /** Beyond this, the oldest is dropped. */
  private static final int MAX_COUNT = 100_000;

  /** The most watermarks in one message, and in one step of the expiry or of a sweep. */
  private static final int BATCH_COUNT = 256;

  private static final long STEP_INTERVAL_NANOS = 1_000_000;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long NO_MEMBER = -1;

  /** An element of the queue of all watermarks, oldest first. */
  private static final class Watermark {
    final ActorKey key;
    final long streamId;
    final int epoch;
    final long expiryNanos;

    // The members that have been sent a copy.
    long primaryId = NO_MEMBER;
    long backupId = NO_MEMBER;

    /** Stays set after the removal from the queue, so that a sweep can continue. */
    @Nullable Watermark next;

    Watermark(ActorKey key, StreamStamp stamp, long nowNanos) {
      this.key = key;
      streamId = stamp.streamId();
      epoch = stamp.epoch();
      expiryNanos = nowNanos + stamp.retentionSeconds() * SECOND_NANOS;
    }
  }

  private final Object2ObjectOpenHashMap<ActorKey, Long2ObjectLinkedOpenHashMap<Watermark>>
      watermarksByName = new Object2ObjectOpenHashMap<>(0);
  private @Nullable Watermark oldest;
  private @Nullable Watermark newest;

  /** The length of the queue, which includes the watermarks that a higher epoch has replaced. */
  private int count;

  /** The next watermark whose copies a sweep checks, or null if none runs. */
  private @Nullable Watermark sweepCursor;

  StreamWatermarks(DataContext context) {
    super(context);
  }

  /** Returns false if {@code stamp} is below the watermark of {@code key}, and else raises that. */
  boolean tryAdvance(ActorKey key, StreamStamp stamp, int callerSlot) {
    Watermark current = find(key, stamp.streamId());
    if (current != null && stamp.epoch() <= current.epoch) {
      return stamp.epoch() == current.epoch;
    }
    if (stamp.retentionSeconds() > 0) {
      Watermark added = add(key, stamp);
      sendCopies(added);
      if (canSend() && callerSlot != cluster.getPrimary(key) && callerSlot != findBackup(key)) {
        long unused = sendCopy(added, callerSlot, NO_MEMBER);
      }
    }
    return true;
  }

  void handleMessage(HostingMessages.StreamEpochs message) {
    for (StreamStamp stamp : message.stamps()) {
      Watermark current = find(message.key(), stamp.streamId());
      if (current == null || stamp.epoch() > current.epoch) {
        Watermark added = add(message.key(), stamp);
        if (cluster.getPrimary(added.key) == cluster.getSelfSlot()) {
          added.backupId = getMemberId(findBackup(added.key));
        }
        sendCopies(added);
      }
    }
  }

  /** Sends the watermarks of {@code key} to the member in {@code slot}, which may host it next. */
  public void sendWatermarks(ActorKey key, int slot) {
    var watermarks = watermarksByName.isEmpty() ? null : watermarksByName.get(key);
    if (watermarks == null || slot == cluster.getSelfSlot() || !canSend()) {
      return;
    }
    List<StreamStamp> stamps = new ArrayList<>(watermarks.size());
    watermarks.values().forEach(watermark -> stamps.add(toStamp(watermark)));
    for (int start = 0; start < stamps.size(); start += BATCH_COUNT) {
      int end = Math.min(stamps.size(), start + BATCH_COUNT);
      sender.send(slot, new HostingMessages.StreamEpochs(key, stamps.subList(start, end)));
    }
  }

  /** Starts a sweep, which sends copies to the new primaries and backups. */
  void handleView() {
    if (sweepCursor == null && oldest != null) {
      time.defer(this::continueSweep);
    }
    sweepCursor = oldest;
  }

  private @Nullable Watermark find(ActorKey key, long streamId) {
    var watermarks = watermarksByName.isEmpty() ? null : watermarksByName.get(key);
    return watermarks == null ? null : watermarks.get(streamId);
  }

  private Watermark add(ActorKey key, StreamStamp stamp) {
    if (count == MAX_COUNT) {
      removeOldest();
    }
    Watermark watermark = new Watermark(key, stamp, time.getNowNanos());
    watermarksByName
        .computeIfAbsent(key, unused -> new Long2ObjectLinkedOpenHashMap<>(1))
        .put(watermark.streamId, watermark);
    if (newest == null) {
      oldest = watermark;
      time.scheduleAfter(SECOND_NANOS, this::removeExpired);
    } else {
      newest.next = watermark;
    }
    newest = watermark;
    count++;
    return watermark;
  }

  private void removeOldest() {
    Watermark removed = Objects.requireNonNull(oldest);
    oldest = removed.next;
    newest = oldest == null ? null : newest;
    count--;
    var watermarks = watermarksByName.get(removed.key);
    if (watermarks != null
        && watermarks.remove(removed.streamId, removed)
        && watermarks.isEmpty()) {
      watermarksByName.remove(removed.key);
    }
  }

  private void removeExpired() {
    int removedCount = 0;
    while (oldest != null
        && oldest.expiryNanos <= time.getNowNanos()
        && removedCount++ < BATCH_COUNT) {
      removeOldest();
    }
    if (oldest != null) {
      time.scheduleAfter(
          removedCount > BATCH_COUNT ? STEP_INTERVAL_NANOS : SECOND_NANOS, this::removeExpired);
    }
  }

  private void continueSweep() {
    for (int index = 0; index < BATCH_COUNT && sweepCursor != null; index++) {
      Watermark watermark = sweepCursor;
      sweepCursor = watermark.next;
      if (watermark.expiryNanos > time.getNowNanos()) {
        sendCopies(watermark);
      }
    }
    if (sweepCursor != null) {
      time.scheduleAfter(STEP_INTERVAL_NANOS, this::continueSweep);
    }
  }

  private boolean canSend() {
    return cluster.getState().isMember();
  }

  private void sendCopies(Watermark watermark) {
    if (!canSend()) {
      return;
    }
    watermark.primaryId =
        sendCopy(watermark, cluster.getPrimary(watermark.key), watermark.primaryId);
    watermark.backupId = sendCopy(watermark, findBackup(watermark.key), watermark.backupId);
  }

  /** Returns the id of the member in {@code slot}, which gets a copy unless it is the holder. */
  private long sendCopy(Watermark watermark, int slot, long holderId) {
    long memberId = getMemberId(slot);
    if (slot >= 0 && slot != cluster.getSelfSlot() && memberId != holderId) {
      sender.send(
          slot, new HostingMessages.StreamEpochs(watermark.key, List.of(toStamp(watermark))));
    }
    return memberId;
  }

  private StreamStamp toStamp(Watermark watermark) {
    long remainingNanos = Math.max(0, watermark.expiryNanos - time.getNowNanos());
    return new StreamStamp(
        watermark.streamId, watermark.epoch, (int) (remainingNanos / SECOND_NANOS));
  }

  private int findBackup(ActorKey key) {
    return cluster.getShards().findBackup(ShardTable.getShard(key));
  }

  private long getMemberId(int slot) {
    return slot < 0
        ? NO_MEMBER
        : (long) slot << Integer.SIZE | cluster.getView().getGeneration(slot);
  }
}
