package io.kinetra.verify.check;

import io.kinetra.core.event.ActorEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The third stage, for one shard of names: runs the checkers that follow a name across nodes. */
final class NameStage {
  private final int shard;
  private final long clockErrorNanos;
  private final Violations violations = new Violations();
  private final NameTable names = new NameTable();
  private final DuplicateChecker duplicates;
  private final OwnershipChecker ownership;
  private final LookupChecker lookups;
  private final AvailabilityChecker availability;

  /** The events that are judged once their causes on other machines' clocks must have appeared. */
  private final ArrayDeque<NameEvent> deferredEvents = new ArrayDeque<>();

  NameStage(CheckContext context, int shard, ClusterStage cluster) {
    this.shard = shard;
    clockErrorNanos = context.getLimits().clockErrorNanos();
    GroundTruth truth = cluster.getTruth();
    duplicates = new DuplicateChecker(truth, violations);
    ownership =
        new OwnershipChecker(
            context.getManifest().isExclusive(), truth, names, duplicates, violations);
    lookups = new LookupChecker(context, truth, names, violations);
    availability = new AvailabilityChecker(context, truth, cluster.getViews(), names);
  }

  void process(List<Outbox> outboxes, long endNanos, boolean isFinal) {
    List<NameEvent> events = new ArrayList<>();
    for (Outbox outbox : outboxes) {
      events.addAll(outbox.getNameEvents(shard));
    }
    events.sort(NameEvent.ORDER);
    for (NameEvent event : events) {
      judgeDeferred(event.timeNanos());
      apply(event);
    }
    judgeDeferred(isFinal ? Limits.NEVER : endNanos);
    duplicates.check(endNanos, isFinal);
    availability.expire(endNanos);
    names.expire(endNanos);
  }

  Violations getViolations() {
    return violations;
  }

  OwnershipChecker getOwnership() {
    return ownership;
  }

  DuplicateChecker getDuplicates() {
    return duplicates;
  }

  AvailabilityChecker getAvailability() {
    return availability;
  }

  private void apply(NameEvent event) {
    if (event instanceof NameEvent.Transition transition) {
      names.apply(transition);
      ownership.onTransition(transition);
      ActorEvent kind = transition.event();
      if (kind == ActorEvent.STARTED || kind == ActorEvent.RESUMED) {
        availability.onAnswer(transition.activation().nameId, event.timeNanos(), true);
      }
      boolean isFirstStart = kind == ActorEvent.STARTED && transition.activation().previous == null;
      if (kind != ActorEvent.SUSPENDED && kind != ActorEvent.STOPPED && !isFirstStart) {
        deferredEvents.add(event);
      }
    } else if (event instanceof NameEvent.Answer answer) {
      availability.onAnswer(answer.lookup().nameId(), event.timeNanos(), false);
      deferredEvents.add(event);
    } else {
      availability.onCall((NameEvent.Call) event);
    }
  }

  private void judgeDeferred(long nowNanos) {
    while (!deferredEvents.isEmpty()
        && deferredEvents.getFirst().timeNanos() + clockErrorNanos < nowNanos) {
      NameEvent event = deferredEvents.removeFirst();
      long dueNanos = event.timeNanos() + clockErrorNanos;
      if (event instanceof NameEvent.Transition transition) {
        ownership.checkTransition(transition, dueNanos);
      } else {
        lookups.check((NameEvent.Answer) event, dueNanos);
      }
    }
  }
}
