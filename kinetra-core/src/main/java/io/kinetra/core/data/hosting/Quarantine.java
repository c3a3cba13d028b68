package io.kinetra.core.data.hosting;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.wire.HostingMessages;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;

/**
 * The names that no member starts, because one of their activations has harmed its host. The host
 * tells every member, and a name's primary and backup tell those that join later. A crash is no
 * evidence against any name.
 */
final class Quarantine extends DataComponent {
  private static final int MAX_NAME_COUNT = 4_096;
  private static final int MAX_BACKOFF_SHIFT = 8;

  /** A name whose last quarantine ended this many durations ago starts again with the shortest. */
  private static final int MEMORY_FACTOR = 4;

  private record Penalty(int strikeCount, long endNanos) {}

  private final long durationNanos;
  private final Object2ObjectLinkedOpenHashMap<ActorKey, Penalty> entries =
      new Object2ObjectLinkedOpenHashMap<>(0);

  Quarantine(DataContext context) {
    super(context);
    durationNanos = config.get(ExecutorConfig.QUARANTINE_DURATION);
  }

  boolean contains(ActorKey key) {
    Penalty entry = entries.isEmpty() ? null : entries.get(key);
    return entry != null && time.getNowNanos() < entry.endNanos();
  }

  /** Returns the number of names that are refused now. */
  int getCount() {
    return (int) entries.keySet().stream().filter(this::contains).count();
  }

  /** Quarantines {@code key} on every member. */
  void add(ActorKey key) {
    Penalty previous = entries.get(key);
    int strikeCount =
        previous != null
                && (time.getNowNanos() - previous.endNanos()) / MEMORY_FACTOR
                    < getDurationNanos(previous.strikeCount())
            ? previous.strikeCount() + 1
            : 1;
    Penalty entry = new Penalty(strikeCount, time.getNowNanos() + getDurationNanos(strikeCount));
    store(key, entry);
    for (int slot = 0; slot < cluster.getView().getSlotCount(); slot++) {
      send(slot, key, entry);
    }
  }

  /**
   * Quarantines {@code key} on the other members, or withdraws that. It precedes a failure that
   * would leave this node no time to tell them, and does not affect the running activation.
   */
  void setSuspected(ActorKey key, boolean isSuspected) {
    int remainingMillis = isSuspected ? (int) (durationNanos / 1_000_000) : 0;
    for (int slot = 0; slot < cluster.getView().getSlotCount() && !contains(key); slot++) {
      sendToPeer(slot, new HostingMessages.Quarantine(key, 1, remainingMillis));
    }
  }

  void handleMessage(HostingMessages.Quarantine message) {
    ActorKey key = message.key();
    Penalty previous = entries.get(key);
    long endNanos = time.getNowNanos() + message.remainingMillis() * 1_000_000L;
    if (message.remainingMillis() == 0) {
      entries.remove(key);
    } else if (previous == null || endNanos > previous.endNanos()) {
      store(key, new Penalty(message.strikeCount(), endNanos));
    }
  }

  /** Tells the members that {@code previous} lacked. */
  void handleView(ShardTable previous) {
    ShardTable shards = cluster.getShards();
    entries.forEach(
        (key, entry) -> {
          int shard = ShardTable.getShard(key);
          boolean isNewMember = previous.getView().getMemberCount() == 0;
          if (isNewMember || isResponsible(shards, shard) || isResponsible(previous, shard)) {
            for (int slot = 0; slot < cluster.getView().getSlotCount(); slot++) {
              if (!shards.hasSameMember(slot, previous)) {
                send(slot, key, entry);
              }
            }
          }
        });
  }

  private boolean isResponsible(ShardTable shards, int shard) {
    return shards.getPrimary(shard) == cluster.getSelfSlot()
        || shards.findBackup(shard) == cluster.getSelfSlot();
  }

  private long getDurationNanos(int strikeCount) {
    return durationNanos << Math.min(strikeCount - 1, MAX_BACKOFF_SHIFT);
  }

  private void store(ActorKey key, Penalty entry) {
    entries.putAndMoveToLast(key, entry);
    if (entries.size() > MAX_NAME_COUNT) {
      entries.removeFirst();
    }
  }

  private void send(int slot, ActorKey key, Penalty entry) {
    long remainingMillis = (entry.endNanos() - time.getNowNanos()) / 1_000_000;
    if (remainingMillis > 0) {
      sendToPeer(
          slot,
          new HostingMessages.Quarantine(
              key, entry.strikeCount(), (int) Math.min(remainingMillis, Integer.MAX_VALUE)));
    }
  }

  private void sendToPeer(int slot, HostingMessages.Quarantine message) {
    if (slot != cluster.getSelfSlot() && cluster.getView().isOccupied(slot)) {
      sender.send(slot, message);
    }
  }
}
