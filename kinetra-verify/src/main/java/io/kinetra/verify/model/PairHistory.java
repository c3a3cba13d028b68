package io.kinetra.verify.model;

import io.kinetra.trace.PairRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The latest pair of each generation. Once that generation is removed, these are its heirs. */
public final class PairHistory {
  private final Long2ObjectOpenHashMap<PairRecord> pairsByHost = new Long2ObjectOpenHashMap<>();

  private final Map<Long, NavigableSet<Long>> fullNanosByHost = new TreeMap<>();

  /** Notes that the host with {@code hostKey} plans to have no holder, because one was full. */
  public void onBackupsFull(long nowNanos, long hostKey) {
    fullNanosByHost.computeIfAbsent(hostKey, unused -> new TreeSet<>()).add(nowNanos);
  }

  /** Returns the latest such time up to {@code timeNanos}, or {@link Limits#LONG_AGO}. */
  public long findLastFullNanos(long hostKey, long timeNanos) {
    NavigableSet<Long> times = fullNanosByHost.get(hostKey);
    Long fullNanos = times == null ? null : times.floor(timeNanos);
    return fullNanos == null ? Limits.LONG_AGO : fullNanos;
  }

  public void addPair(PairRecord pair) {
    pairsByHost.merge(
        ViewHistory.toKey(pair.host().node(), pair.host().generation()),
        pair,
        (known, other) -> other.revision() > known.revision() ? other : known);
  }

  /** Returns whether the trace has no pair, as that of a replay or of release 0.4.0. */
  public boolean isEmpty() {
    return pairsByHost.isEmpty();
  }

  /** Returns the holders of the generation with the {@link ViewHistory#toKey} {@code hostKey}. */
  public List<PairRecord.Incarnation> listHolders(long hostKey) {
    PairRecord pair = pairsByHost.get(hostKey);
    return pair == null ? List.of() : pair.holders();
  }
}
