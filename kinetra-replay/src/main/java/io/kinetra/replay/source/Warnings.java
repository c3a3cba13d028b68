package io.kinetra.replay.source;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What limits a replay's result, such as torn files. It is thread-safe and keeps each text once.
 */
public final class Warnings {
  private static final int MAX_LISTED_COUNT = 100;

  private final Set<String> messages = new TreeSet<>();

  public synchronized void add(String message) {
    messages.add(message);
  }

  /** Returns the first warnings in alphabetical order, and a last one that counts the rest. */
  public synchronized List<String> toList() {
    int omittedCount = messages.size() - MAX_LISTED_COUNT;
    return Stream.concat(
            messages.stream().limit(MAX_LISTED_COUNT),
            omittedCount > 0 ? Stream.of(omittedCount + " more warnings") : Stream.empty())
        .toList();
  }
}
