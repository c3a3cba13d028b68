package io.kinetra.core.codec;

import io.kinetra.core.codec.EncodedRecord.Identifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives the tails of a value's records to the same records of its rewrite. The bytes do not always
 * say which those are; see journal/bug-components-by-location.md.
 */
final class RecordMatcher {
  private final Set<EncodedRecord> unmatchedPrevious;
  private final Set<EncodedRecord> unmatchedNext;
  private final Map<List<Object>, EncodedRecord> previousByChange = new LinkedHashMap<>();
  private @Nullable String ambiguity;

  private RecordMatcher(List<EncodedRecord> previous, List<EncodedRecord> next) {
    unmatchedPrevious = new LinkedHashSet<>(previous);
    unmatchedNext = new LinkedHashSet<>(next);
  }

  /** Sets the tails of {@code next}. Returns why one of them is a guess, or null. */
  static @Nullable String assignTails(List<EncodedRecord> previous, List<EncodedRecord> next) {
    RecordMatcher matcher = new RecordMatcher(previous, next);
    matcher.forEachPair(record -> record.location, matcher::matchAtLocation);
    matcher.forEachPair(
        record -> Arrays.asList(record.nodeIndex, record.knownHash, record.findIdentifier()),
        matcher::matchMoved);
    matcher.forEachPair(RecordMatcher::findElementKey, matcher::match);
    matcher.forEachPair(record -> record.location, matcher::matchReplaced);
    return matcher.ambiguity;
  }

  /** Passes {@code action} each unmatched record of the rewrite with a previous one of its key. */
  private void forEachPair(
      Function<EncodedRecord, Object> getKey, BiConsumer<EncodedRecord, EncodedRecord> action) {
    Map<Object, List<EncodedRecord>> candidatesByKey = new LinkedHashMap<>();
    for (EncodedRecord previous : unmatchedPrevious) {
      candidatesByKey
          .computeIfAbsent(getKey.apply(previous), key -> new ArrayList<>())
          .add(previous);
    }
    Map<Object, Integer> useCounts = new LinkedHashMap<>();
    for (EncodedRecord next : List.copyOf(unmatchedNext)) {
      Object key = getKey.apply(next);
      List<EncodedRecord> candidates = candidatesByKey.getOrDefault(key, List.of());
      int index = useCounts.merge(key, 1, Integer::sum) - 1;
      if (index < candidates.size()) {
        EncodedRecord previous = candidates.get(index);
        if (index == 0 && !candidates.stream().allMatch(other -> hasSameTail(other, previous))) {
          reportAmbiguity(next, "may be any of several earlier records");
        }
        action.accept(previous, next);
      }
    }
  }

  private void matchAtLocation(EncodedRecord previous, EncodedRecord next) {
    if (!Objects.equals(previous.findIdentifier(), next.findIdentifier())) {
      return;
    }
    match(previous, next);
    if (previous.knownHash != next.knownHash) {
      previousByChange.put(List.of(next.nodeIndex, previous.knownHash, next.knownHash), previous);
      EncodedRecord reversed =
          previousByChange.get(List.<Object>of(next.nodeIndex, next.knownHash, previous.knownHash));
      if (reversed != null && !hasSameTail(reversed, previous)) {
        reportAmbiguity(next, "may have been changed or swapped");
      }
    }
  }

  private void matchMoved(EncodedRecord previous, EncodedRecord next) {
    if (next.findIdentifier() != null || (previous.isElement && next.isElement)) {
      match(previous, next);
    } else if (previous.tail != null) {
      reportAmbiguity(next, "may have been moved or created");
    }
  }

  private void matchReplaced(EncodedRecord previous, EncodedRecord next) {
    if (previous.tail != null) {
      reportAmbiguity(next, "may have been changed or replaced");
    }
    Identifier identifier = next.findIdentifier();
    if (!next.isInContainer() || identifier == null || identifier.isConstant()) {
      match(previous, next);
    }
  }

  private void match(EncodedRecord previous, EncodedRecord next) {
    next.tail = previous.tail;
    unmatchedPrevious.remove(previous);
    unmatchedNext.remove(next);
  }

  /** Returns what finds a changed element again; any other record is its own key. */
  private static Object findElementKey(EncodedRecord record) {
    Identifier identifier = record.findIdentifier();
    return record.isElement && identifier != null && !identifier.isConstant()
        ? List.of(record.path, identifier)
        : record;
  }

  private static boolean hasSameTail(EncodedRecord first, EncodedRecord second) {
    return Arrays.equals(first.tail, second.tail);
  }

  private void reportAmbiguity(EncodedRecord record, String description) {
    ambiguity =
        record.path + " " + description + ", so its components of a later release cannot be kept";
  }
}
