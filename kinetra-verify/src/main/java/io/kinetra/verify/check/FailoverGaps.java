package io.kinetra.verify.check;

import io.kinetra.trace.RequestResult;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.HostChanges;
import io.kinetra.verify.model.HostChanges.Loss;
import io.kinetra.verify.model.Limits;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The longest time for which any one name of a lost host did not answer, in one shard of names. A
 * gap begins when the host went down, or earlier with an unbroken series of failed calls.
 */
final class FailoverGaps {
  private static final long BUCKET_NANOS = 100 * Limits.MILLISECOND;

  /** A period after the host's eviction in which a fault began, and no call to the name failed. */
  private record BlindPeriod(long startNanos, long onsetNanos) {
    static final BlindPeriod NONE = new BlindPeriod(0, 0);
  }

  /** The failed or slow calls to one name that are in demand, with no answer in between. */
  private static final class Series {
    long startNanos;
    long lastNanos;
    long answerNanos = Limits.NEVER;
    BlindPeriod blindPeriod = BlindPeriod.NONE;
  }

  private record Key(Loss loss, BlindPeriod blindPeriod) {}

  private record Maxima(long gapNanos, long endNanos) {
    Maxima merge(Maxima other) {
      return new Maxima(Math.max(gapNanos, other.gapNanos), Math.max(endNanos, other.endNanos));
    }
  }

  private final GroundTruth truth;
  private final HostChanges changes;
  private final Long2ObjectLinkedOpenHashMap<Series> seriesByName =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Map<Key, Maxima> maxima = new HashMap<>();

  FailoverGaps(GroundTruth truth, HostChanges changes) {
    this.truth = truth;
    this.changes = changes;
  }

  /** Takes a failed or slow call; {@code removalNanos} is when a view removed the name's host. */
  void onCall(NameEvent.Call call, long removalNanos) {
    Series series = seriesByName.get(call.nameId());
    boolean isNew =
        series == null
            || call.startNanos() >= series.answerNanos
            || call.startNanos() - series.lastNanos > FailoverMeter.DEMAND_NANOS;
    if (isNew) {
      series = new Series();
      series.startNanos = call.startNanos();
      series.lastNanos = Limits.LONG_AGO;
    }
    long onsetNanos = truth.findLastOnset(call.timeNanos());
    long knownNanos = Math.max(removalNanos, series.lastNanos + FailoverMeter.RETRY_NANOS);
    if (onsetNanos > knownNanos && call.startNanos() > knownNanos) {
      series.blindPeriod = new BlindPeriod(knownNanos - knownNanos % BUCKET_NANOS, onsetNanos);
    }
    series.lastNanos = call.timeNanos();
    seriesByName.putAndMoveToLast(call.nameId(), series);
    if (call.result() == RequestResult.OK) {
      onAnswer(call.nameId(), call.timeNanos());
    }
  }

  void onAnswer(long nameId, long nowNanos) {
    Series series = seriesByName.get(nameId);
    if (series != null) {
      series.answerNanos = Math.min(series.answerNanos, nowNanos);
    }
  }

  /**
   * Notes that a name of {@code hostKey}, after {@link #onCall}, did not answer at {@code
   * endNanos}.
   */
  void noteUnanswered(long nameId, Loss loss, long hostKey, long endNanos) {
    Series series = Objects.requireNonNull(seriesByName.get(nameId));
    long startNanos =
        Math.max(loss.timeNanos, Math.min(series.startNanos, changes.getDownNanos(hostKey)));
    maxima.merge(
        new Key(loss, series.blindPeriod),
        new Maxima(endNanos - startNanos, endNanos),
        Maxima::merge);
  }

  void expire(long nowNanos) {
    long limitNanos = nowNanos - FailoverMeter.DEMAND_NANOS - Limits.REQUEST_TIMEOUT_NANOS;
    while (!seriesByName.isEmpty()
        && seriesByName.get(seriesByName.firstLongKey()).lastNanos < limitNanos) {
      seriesByName.removeFirst();
    }
  }

  /**
   * Adds the longest gap of each loss to {@code gapsByLoss}. A name might have answered in a blind
   * period, so its later failures count for another loss in that period.
   */
  void addGaps(Map<Loss, Long> gapsByLoss) {
    maxima.forEach(
        (key, found) ->
            changes.getLosses().stream()
                .filter(
                    next ->
                        next.timeNanos > key.blindPeriod().startNanos()
                            && next.timeNanos <= key.blindPeriod().onsetNanos())
                .max(Comparator.comparingLong(next -> next.timeNanos))
                .ifPresentOrElse(
                    next -> gapsByLoss.merge(next, found.endNanos() - next.timeNanos, Math::max),
                    () -> gapsByLoss.merge(key.loss(), found.gapNanos(), Math::max)));
  }
}
