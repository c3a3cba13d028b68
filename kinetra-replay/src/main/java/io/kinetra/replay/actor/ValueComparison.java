package io.kinetra.replay.actor;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares two decoded values field by field, without the limits of {@link ValueText}. As in {@code
 * equals}, the order of a map or a set does not count.
 */
final class ValueComparison {
  private static final int MAX_DIFFERENCE_COUNT = 100;
  private static final int MAX_PATH_LENGTH = 400;

  private record Pair(String path, @Nullable Object recorded, @Nullable Object replayed) {}

  private final Deque<Pair> pendingPairs = new ArrayDeque<>();
  private final IdentityHashMap<Object, Set<Object>> visitedPairs = new IdentityHashMap<>();
  private final List<String> differences = new ArrayList<>();
  private boolean isComplete = true;
  private boolean hasMap;
  private boolean isInByteArraysOnly = true;

  private ValueComparison() {}

  static ValueComparison compare(@Nullable Object recorded, @Nullable Object replayed) {
    ValueComparison comparison = new ValueComparison();
    comparison.pendingPairs.add(new Pair("", recorded, replayed));
    while (!comparison.pendingPairs.isEmpty()) {
      comparison.comparePair(comparison.pendingPairs.remove());
    }
    return comparison;
  }

  /** Returns whether {@code value} holds a map whose entries could be encoded in another order. */
  static boolean containsMap(@Nullable Object value) {
    return compare(value, value).hasMap;
  }

  /** Returns whether two encodings have the same bytes in any order, as those of one map do. */
  static boolean isPermutation(byte[] recorded, byte[] replayed) {
    byte[] left = recorded.clone();
    byte[] right = replayed.clone();
    Arrays.sort(left);
    Arrays.sort(right);
    return Arrays.equals(left, right);
  }

  /** Returns a line for each of the first fields that differ. */
  List<String> getDifferences() {
    return differences;
  }

  /** Returns false if the values hold an object whose content cannot be read. */
  boolean isComplete() {
    return isComplete;
  }

  boolean isInByteArraysOnly() {
    return isInByteArraysOnly;
  }

  private void comparePair(Pair pair) {
    Object recorded = pair.recorded();
    Object replayed = pair.replayed();
    Map<String, @Nullable Object> before = ValueText.listAllChildren(recorded);
    Map<String, @Nullable Object> after = ValueText.listAllChildren(replayed);
    if (!ValueText.getTypeName(recorded).equals(ValueText.getTypeName(replayed))) {
      addDifference(pair);
    } else if (before == null || after == null) {
      compareScalars(pair);
    } else if (visitedPairs
        .computeIfAbsent(recorded, unused -> Collections.newSetFromMap(new IdentityHashMap<>(1)))
        .add(replayed)) {
      hasMap |= recorded instanceof Map && before.size() > 1;
      compareChildren(pair.path(), before, after);
    }
  }

  private void compareScalars(Pair pair) {
    if (pair.recorded() instanceof byte[] recorded && pair.replayed() instanceof byte[] replayed) {
      if (!Arrays.equals(recorded, replayed)) {
        addDifference(pair);
      }
    } else if (!ValueText.hasReadableContent(pair.recorded())) {
      isComplete = false;
    } else if (!ValueText.formatScalar(pair.recorded())
        .equals(ValueText.formatScalar(pair.replayed()))) {
      addDifference(pair);
    }
  }

  private void compareChildren(
      String parentPath,
      Map<String, @Nullable Object> before,
      Map<String, @Nullable Object> after) {
    Set<String> keys = new LinkedHashSet<>(after.keySet());
    keys.addAll(before.keySet());
    for (String key : keys) {
      String fullPath = ValueText.extendPath(parentPath, key);
      String path =
          fullPath.length() > MAX_PATH_LENGTH
              ? "..." + fullPath.substring(fullPath.length() - MAX_PATH_LENGTH)
              : fullPath;
      if (!before.containsKey(key)) {
        addLine(path, "absent", ValueText.formatField(after.get(key)), false);
      } else if (!after.containsKey(key)) {
        addLine(path, ValueText.formatField(before.get(key)), "absent", false);
      } else {
        pendingPairs.add(new Pair(path, before.get(key), after.get(key)));
      }
    }
  }

  private void addDifference(Pair pair) {
    addLine(
        pair.path(),
        ValueText.formatField(pair.recorded()),
        ValueText.formatField(pair.replayed()),
        pair.recorded() instanceof byte[] && pair.replayed() instanceof byte[]);
  }

  private void addLine(String path, String recorded, String replayed, boolean isByteArray) {
    isInByteArraysOnly &= isByteArray;
    if (differences.size() < MAX_DIFFERENCE_COUNT) {
      differences.add((path.isEmpty() ? "value" : path) + ": " + recorded + " -> " + replayed);
    } else if (differences.size() == MAX_DIFFERENCE_COUNT) {
      differences.add("further differences are not shown");
    }
  }
}
