package io.kinetra.viewer.server;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.verify.history.TraceIndex;
import io.kinetra.verify.trace.Records;
import io.kinetra.verify.trace.TraceEvent;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Suggests names for a search text. A full name is always found; a part of one, in a sample of the
 * names.
 */
final class NameSearch {
  private static final int MAX_RESULT_COUNT = 8;
  private static final int MAX_SCANNED_EVENT_COUNT = 300_000;

  record Match(String name, long activationCount) {}

  private NameSearch() {}

  /** Returns the exact match first, then those with the most activations. */
  static List<Match> find(TraceIndex index, String text) {
    Map<String, Long> counts = new TreeMap<>();
    int scannedCount = 0;
    for (int bucket = 0;
        bucket < index.getBucketCount() && scannedCount < MAX_SCANNED_EVENT_COUNT;
        bucket++) {
      List<TraceEvent> events = index.readBucket(bucket);
      scannedCount += events.size();
      countActivations(events, text, counts);
    }
    counts.remove(text);
    countActivations(index.readActor(text), text, counts);
    return counts.entrySet().stream()
        .map(entry -> new Match(entry.getKey(), entry.getValue()))
        .sorted(
            Comparator.comparing((Match match) -> !match.name().equals(text))
                .thenComparing(match -> -match.activationCount()))
        .limit(MAX_RESULT_COUNT)
        .toList();
  }

  private static void countActivations(
      List<TraceEvent> events, String text, Map<String, Long> counts) {
    for (TraceEvent event : events) {
      Records.ActorChange change = Records.ActorChange.read(event);
      String name = change.name().format();
      if (name.contains(text)) {
        counts.merge(name, change.event() == ActorEvent.STARTED ? 1L : 0L, Long::sum);
      }
    }
  }
}
