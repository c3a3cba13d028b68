package io.kinetra.workload;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Placement;
import io.kinetra.api.Watcher;
import io.kinetra.core.random.SeededRandom;

/**
 * Creates a lost match again, as a matchmaker would. Two nodes, half the cluster apart, watch each
 * match, which costs no message while the match stays where it is.
 */
final class MatchSupervisor {
  private static final long START_INTERVAL_NANOS = 2_000_000;
  private static final int MIN_RETRY_NANOS = 250_000_000;

  private final ActorSystem system;
  private final Matches matches;
  private final SeededRandom random;

  MatchSupervisor(ActorSystem system, Matches matches, SeededRandom random) {
    this.system = system;
    this.matches = matches;
    this.random = random;
  }

  void start(int node, int nodeCount) {
    int count = 0;
    for (int first : new int[] {node, (node + nodeCount / 2) % nodeCount}) {
      for (int group = first; group < matches.getGroupCount(); group += nodeCount) {
        int watchedGroup = group;
        system.schedule(count++ * START_INTERVAL_NANOS, () -> watch(watchedGroup));
      }
    }
  }

  private void watch(int group) {
    ActorRef<WorkloadMessage, SessionReply> match =
        matches.findCurrentMatch(group, system.getNanoTime());
    if (match != null) {
      system.watch(
          match,
          new Watcher<>() {
            @Override
            public void onUpdate(long fencingToken, long sequence, SessionReply update) {}

            @Override
            public void onTerminated() {
              scheduleCreation(group);
            }
          });
    }
  }

  private void scheduleCreation(int group) {
    system.schedule(MIN_RETRY_NANOS + random.nextInt(2 * MIN_RETRY_NANOS), () -> create(group));
  }

  private void create(int group) {
    ActorRef<WorkloadMessage, SessionReply> match =
        matches.findCurrentMatch(group, system.getNanoTime());
    if (match != null) {
      system.create(
          match,
          Placement.PRIMARY,
          outcome -> {
            if (NameRegistrar.hasOwner(outcome)) {
              watch(group);
            } else {
              scheduleCreation(group);
            }
          });
    }
  }
}
