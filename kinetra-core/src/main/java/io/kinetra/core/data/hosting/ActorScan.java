package io.kinetra.core.data.hosting;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.registry.RegistrationScan;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * One pass over a node's actors for an observer of the loop, which takes one step in each turn, on
 * the loop's thread. It changes nothing in the loop, so a replay need not repeat it.
 */
public final class ActorScan {
  /** A step only reads, and a loop that is idle has few turns. */
  private static final int STEP_SIZE = 8_192;

  private final RegistrationScan<HostedActor> scan;
  private final Activations activations;
  private final LoopTime time;
  private final PriorityQueue<ActorLoad> hottest =
      new PriorityQueue<>(Comparator.comparingDouble(ActorLoad::coreShare));

  ActorScan(ActorRuntime runtime, LoopTime time) {
    scan = runtime.registrar.createScan();
    activations = runtime.activations;
    this.time = time;
    scan.restart();
  }

  public boolean isComplete() {
    return scan.isComplete();
  }

  /** Takes a step, in which it reports each running activation to {@code sink} as started. */
  public void reportRunningActors(EventSink sink) {
    takeStep(
        actor -> {
          if (actor.isRunning()) {
            activations.emitEvent(sink, actor, ActorEvent.STARTED, null);
          }
        });
  }

  /**
   * Takes a step. Returns at most {@code count} of the actors of all steps so far, by descending
   * handler time in the last few seconds.
   */
  public List<ActorLoad> findHottestActors(int count) {
    takeStep(
        actor -> {
          boolean isFull = !hottest.isEmpty() && hottest.size() >= count;
          if (actor.getCoreShare(time.getNowNanos()) > (isFull ? hottest.element().coreShare() : 0)
              && hottest.add(actor.getLoad(time.getNowNanos()))
              && hottest.size() > count) {
            hottest.remove();
          }
        });
    return hottest.stream()
        .sorted(Comparator.comparingDouble(ActorLoad::coreShare).reversed())
        .toList();
  }

  /** Takes a step, and returns the keys of its running actors of one kind. */
  public List<ActorKey> listRunningKeys(int kindId) {
    List<ActorKey> keys = new ArrayList<>();
    takeStep(
        actor -> {
          if (actor.getKey().getKindId() == kindId && actor.isRunning()) {
            keys.add(actor.getKey());
          }
        });
    return keys;
  }

  private void takeStep(Consumer<HostedActor> visitor) {
    for (int actorCount = 0; actorCount < STEP_SIZE && !scan.isComplete(); ) {
      actorCount += scan.visitNext(visitor);
    }
  }
}
