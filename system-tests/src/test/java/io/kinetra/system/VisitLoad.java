package io.kinetra.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.system.Releases.Second;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One client for each of many actors of {@link Releases}: a third each of basic profiles, gold
 * profiles and guilds. Every reply must continue the counts of the one before.
 */
final class VisitLoad {
  private final int actorCount;
  private final Duration thinkTime;
  private final List<String> faults = new ArrayList<>();
  private final Map<String, Integer> refusalCounts = new TreeMap<>();
  private final Set<Integer> answeredActors = new TreeSet<>();
  private int replyCount;

  VisitLoad(int actorCount, Duration thinkTime) {
    this.actorCount = actorCount;
    this.thinkTime = thinkTime;
  }

  void start(ActorSystem system) {
    for (int index = 0; index < actorCount; index++) {
      send(system, index, new Second.Counts(0, 0));
    }
  }

  /** Begins a period in which {@link #getAnsweredCount} counts actors. */
  synchronized void resetAnswered() {
    answeredActors.clear();
  }

  synchronized int getAnsweredCount() {
    return answeredActors.size();
  }

  synchronized void assertNothingLost() {
    assertThat(faults).isEmpty();
    assertThat(refusalCounts.keySet())
        .anyMatch(reason -> reason.startsWith("guild UNKNOWN_KIND"))
        .anyMatch(reason -> reason.contains("state.tier is GOLD"));
  }

  @Override
  public synchronized String toString() {
    return "replies=" + replyCount + ", faults=" + faults.size() + ", refusals=" + refusalCounts;
  }

  private static ActorRef<Second.Visit, Second.Counts> getRef(int index) {
    return (index % 3 == 2 ? Second.GUILD : Second.PROFILE).getRef("name-" + index);
  }

  private void send(ActorSystem system, int index, Second.Counts previous) {
    system.ask(
        getRef(index),
        new Second.Visit(index % 3 == 1),
        outcome -> {
          Second.Counts latest = checkOutcome(index, previous, outcome);
          system.schedule(thinkTime, () -> send(system, index, latest));
        });
  }

  private synchronized Second.Counts checkOutcome(
      int index, Second.Counts previous, Outcome<Second.Counts> outcome) {
    if (outcome instanceof Outcome.Refused<?> refused) {
      refusalCounts.merge(
          getRef(index).kind().name() + " " + refused.reason() + " " + refused.detail(),
          1,
          Integer::sum);
      return previous;
    }
    if (!(outcome instanceof Outcome.Ok<Second.Counts> ok)) {
      faults.add(getRef(index) + ": " + outcome);
      return previous;
    }
    Second.Counts counts = ok.value();
    // The first release does not report gems.
    boolean hasGems = counts.gemCount() > 0;
    if (counts.visitCount() != previous.visitCount() + 1
        || (hasGems && counts.gemCount() != previous.gemCount() + 1)) {
      faults.add(getRef(index) + ": " + counts + " after " + previous);
    }
    replyCount++;
    answeredActors.add(index);
    return new Second.Counts(
        counts.visitCount(), hasGems ? counts.gemCount() : previous.gemCount());
  }
}
