package io.kinetra.viewer.server;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.ActorName;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.history.ActorEvents;
import io.kinetra.verify.history.TraceIndex;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Suggests names for a search text. A full name is always found; a part of one or another letter
 * case, in a sample of the names.
 */
final class NameSearch {
  private static final int MAX_RESULT_COUNT = 8;
  private static final int MAX_SCANNED_EVENT_COUNT = 300_000;

  /** {@code isExact} says that the search text names this actor, with or without its kind. */
  record Match(String name, long activationCount, boolean isExact) {}

  private NameSearch() {}

  /** Returns the exact match first, then those with the most activations. */
  static List<Match> find(TraceIndex index, String text) {
    ActorSelector selector = new ActorSelector(text);
    Map<ActorName, Long> counts = new TreeMap<>(Comparator.comparing(ActorName::toString));
    int scannedCount = 0;
    for (int bucket = 0;
        bucket < index.getBucketCount() && scannedCount < MAX_SCANNED_EVENT_COUNT;
        bucket++) {
      List<TraceEvent> events = index.readBucket(bucket);
      scannedCount += events.size();
      countActivations(events, text, counts);
    }
    counts.keySet().removeIf(actor -> selector.matches(actor.kindName(), actor.name()));
    countActivations(index.readActor(selector), text, counts);
    // The index lacks a name that was called but never started.
    if (selector.findWorkloadId() != WorkloadNames.NO_ID
        && counts.keySet().stream()
            .noneMatch(actor -> selector.matches(actor.kindName(), actor.name()))
        && !new ActorEvents(selector, List.of()).findFirstCall(index.getTrace()).isEmpty()) {
      counts.put(
          new ActorName(WorkloadNames.KIND_NAME, WorkloadNames.format(selector.findWorkloadId())),
          0L);
    }
    return counts.entrySet().stream()
        .map(
            entry ->
                new Match(
                    entry.getKey().kindName().equals(WorkloadNames.KIND_NAME)
                        ? entry.getKey().name()
                        : entry.getKey().toString(),
                    entry.getValue(),
                    selector.matches(entry.getKey().kindName(), entry.getKey().name())))
        .sorted(
            Comparator.comparing((Match match) -> !match.isExact())
                .thenComparing(match -> -match.activationCount()))
        .limit(MAX_RESULT_COUNT)
        .toList();
  }

  private static void countActivations(
      List<TraceEvent> events, String text, Map<ActorName, Long> counts) {
    String lowerCaseText = text.toLowerCase(Locale.ROOT);
    for (TraceEvent event : events) {
      ActorName actor = Objects.requireNonNull(ActorName.find(event));
      if (actor.toString().toLowerCase(Locale.ROOT).contains(lowerCaseText)) {
        boolean isStart =
            event.getType() == EventType.ACTOR
                && Records.ActorChange.read(event).event() == ActorEvent.STARTED;
        counts.merge(actor, isStart ? 1L : 0L, Long::sum);
      }
    }
  }
}
