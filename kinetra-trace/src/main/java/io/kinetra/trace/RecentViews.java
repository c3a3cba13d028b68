package io.kinetra.trace;

import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.ShardTransitions;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/** The views by which one node may route. Its control loop adds them, and its data loop reads. */
public final class RecentViews implements EventSink {
  /** A failed member keeps a view from settling until its eviction, and so prolongs transitions. */
  private static final long SETTLE_NANOS = 15_000_000_000L;

  private record FormerView(View view, long expiryNanos) {}

  private volatile View latest = View.EMPTY;
  private volatile List<FormerView> formerViews = List.of();

  @Override
  public void onView(long nowNanos, View previous, View view) {
    List<FormerView> views = new ArrayList<>(formerViews);
    views.removeIf(former -> former.expiryNanos() < nowNanos);
    if (previous.getMemberCount() > 0) {
      long periodNanos = Math.max(SETTLE_NANOS, ShardTransitions.getPeriodNanos(view));
      views.add(new FormerView(previous, nowNanos + periodNanos));
    }
    formerViews = views;
    latest = view;
  }

  View getLatest() {
    return latest;
  }

  /** Adds to {@code slots} the members of {@code shards} that lately had {@code shard}. */
  void addFormerPrimaries(long nowNanos, ShardTable shards, int shard, IntList slots) {
    for (FormerView former : formerViews) {
      if (nowNanos <= former.expiryNanos()) {
        ShardTable formerShards = shards.advanceTo(former.view());
        if (shards.hasSameMember(formerShards.getPrimary(shard), formerShards)) {
          slots.add(formerShards.getPrimary(shard));
        }
      }
    }
  }
}
