package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.RequestResult;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.report.Violations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** The third stage, for one shard of names: runs the checkers that follow a name across nodes. */
final class NameStage {
  /** A host keeps answering while its traced replies are at most this far apart. */
  private static final long ANSWER_GAP_NANOS = 5 * Limits.SECOND;

  private final int shard;
  private final long clockErrorNanos;
  private final Measurement measurement;
  private final Violations violations = new Violations();
  private final NameTable names;
  private final DuplicateChecker duplicates;
  private final ReleaseOrder releases;
  private final OwnershipChecker ownership;
  private final LookupChecker lookups;
  private final GroundTruth truth;
  private final NameHosts hosts;
  private final OwnerSampler owners;
  private final OverloadMeter overload;
  private final FailoverMeter failover;
  private final ReachabilityChecker reachability;
  private final SettledFailures settledFailures;
  private final UnknownOutcomes unknownOutcomes;
  private final CheckpointChecker checkpoints;
  private final ReplicaChecker replicas;
  private final StateHosts stateHosts = new StateHosts();
  private final StoreWaits storeWaits;
  private final MoveChecker moves;
  private final OneWayChecker oneWayMessages;
  private final CountedDropChecker countedDrops;

  /** The events that are checked once their causes on other machines' clocks must have appeared. */
  private final ArrayDeque<NameEvent> deferredEvents = new ArrayDeque<>();

  /** The starts and resumes that have not been compared with the activations on their clock. */
  private final ArrayDeque<NameEvent.Transition> uncomparedStarts = new ArrayDeque<>();

  NameStage(CheckContext context, int shard, ClusterStage cluster) {
    this.shard = shard;
    measurement = context.getMeasurement();
    clockErrorNanos = context.getLimits().clockErrorNanos();
    names = new NameTable(context);
    truth = cluster.getTruth();
    duplicates = new DuplicateChecker(truth, violations);
    releases = new ReleaseOrder(clockErrorNanos, names);
    ownership = new OwnershipChecker(context, truth, names, duplicates, releases, violations);
    lookups = new LookupChecker(context, truth, names, violations);
    hosts = new NameHosts(context, names, cluster.getViews());
    owners = new OwnerSampler(context, releases);
    overload = new OverloadMeter(context.getMeasurement(), cluster.getRoles(), hosts);
    failover = new FailoverMeter(context, cluster, hosts);
    reachability = new ReachabilityChecker(context, truth, names, violations);
    settledFailures = new SettledFailures(context, truth, names);
    unknownOutcomes = new UnknownOutcomes(names);
    checkpoints = new CheckpointChecker(context.getLimits(), violations);
    replicas = new ReplicaChecker(context, cluster, stateHosts, violations);
    storeWaits = new StoreWaits(context, cluster, names, stateHosts);
    moves = new MoveChecker(context, cluster, names, storeWaits, replicas, violations);
    MessagePaths paths = new MessagePaths(context.getLimits(), cluster.getFailures(), names);
    oneWayMessages = new OneWayChecker(context, cluster, names, paths, violations);
    countedDrops = new CountedDropChecker(context, paths);
  }

  void process(List<Outbox> outboxes, long endNanos, boolean isFinal) {
    List<NameEvent> events = new ArrayList<>();
    for (Outbox outbox : outboxes) {
      events.addAll(outbox.getNameEvents(shard));
    }
    addReplies(outboxes, events);
    events.sort(NameEvent.ORDER);
    for (NameEvent event : events) {
      checkDeferred(event.timeNanos());
      storeWaits.checkDrains(event.timeNanos());
      apply(event, outboxes);
    }
    storeWaits.checkDrains(Limits.NEVER);
    outboxes.forEach(outbox -> outbox.forEachReply(shard, overload::onReply));
    checkDeferred(isFinal ? Limits.NEVER : endNanos);
    duplicates.check(endNanos, isFinal);
    moves.check(endNanos);
    if (isFinal) {
      ownership.finish(endNanos);
      oneWayMessages.finish(endNanos);
      moves.finish();
      replicas.finish();
    }
    failover.expire(endNanos);
    reachability.expire(endNanos);
    releases.expire(endNanos);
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

  OwnerSampler getOwners() {
    return owners;
  }

  OverloadMeter getOverload() {
    return overload;
  }

  FailoverMeter getFailover() {
    return failover;
  }

  SettledFailures getSettledFailures() {
    return settledFailures;
  }

  UnknownOutcomes getUnknownOutcomes() {
    return unknownOutcomes;
  }

  CheckpointChecker getCheckpoints() {
    return checkpoints;
  }

  ReplicaChecker getReplicas() {
    return replicas;
  }

  OneWayChecker getOneWayMessages() {
    return oneWayMessages;
  }

  CountedDropChecker getCountedDrops() {
    return countedDrops;
  }

  MoveChecker getMoves() {
    return moves;
  }

  /** Only the replies that can end an outage become events, because there are millions a second. */
  private void addReplies(List<Outbox> outboxes, List<NameEvent> events) {
    for (NameEvent event : events) {
      if (event instanceof NameEvent.Call call && call.result() != RequestResult.OK) {
        reachability.watchName(call.nameId(), call.timeNanos());
      }
    }
    if (reachability.isWatchingAny()) {
      outboxes.forEach(outbox -> outbox.selectReplies(shard, reachability::isWatching, events));
    }
  }

  private void apply(NameEvent event, List<Outbox> outboxes) {
    if (event instanceof NameEvent.Transition transition) {
      applyTransition(transition);
    } else if (event instanceof NameEvent.Answer answer) {
      failover.onAnswer(answer.lookup().nameId(), event.timeNanos(), false);
      reachability.onAnswer(event.timeNanos(), event.node(), answer.lookup().nameId(), false);
      deferredEvents.add(event);
    } else if (event instanceof NameEvent.Call call) {
      applyCall(call, outboxes);
    } else if (event instanceof NameEvent.OneWay step) {
      oneWayMessages.onStep(step);
    } else if (event instanceof NameEvent.Reply reply) {
      reachability.onAnswer(event.timeNanos(), event.node(), reply.nameId(), true);
      failover.onReply(reply);
    } else if (event instanceof NameEvent.UntracedFailures failures) {
      FailedCalls.Path path =
          new FailedCalls.Path(measurement.findSecond(failures.startNanos()), event.node(), -1, -1);
      settledFailures.onFailures(failures, path);
      unknownOutcomes.onFailures(failures, path);
    } else if (event instanceof NameEvent.UntracedLosses losses) {
      replicas.onUntracedRefusals(losses);
    } else if (event instanceof NameEvent.Registration registration) {
      releases.onRegistration(registration);
    } else if (event instanceof NameEvent.CountedDrop drop) {
      countedDrops.onDrop(drop);
    } else if (event instanceof NameEvent.Replica step) {
      stateHosts.onStep(step.step());
      replicas.onStep(step);
      storeWaits.onStep(step);
    } else if (event instanceof NameEvent.Hosting hosting) {
      stateHosts.onHosting(hosting);
    } else if (event instanceof NameEvent.Route route) {
      oneWayMessages.onRoute(route);
    } else {
      checkpoints.onCheckpoint((NameEvent.Checkpoint) event);
    }
  }

  private void applyTransition(NameEvent.Transition transition) {
    names.apply(transition);
    ownership.onTransition(transition);
    owners.onTransition(transition);
    moves.onTransition(transition);
    storeWaits.onTransition(transition);
    oneWayMessages.onTransition(transition.activation());
    ActorEvent kind = transition.event();
    if (kind == ActorEvent.STARTED || kind == ActorEvent.RESUMED) {
      failover.onAnswer(transition.activation().nameId, transition.timeNanos(), true);
    }
    // Another clock can put a successor before the first start, which is then superseded at once.
    boolean isFirstStart =
        kind == ActorEvent.STARTED
            && transition.activation().previous == null
            && transition.activation().supersededNanos == Limits.NEVER;
    if (kind != ActorEvent.SUSPENDED && kind != ActorEvent.STOPPED && !isFirstStart) {
      deferredEvents.add(transition);
      if (clockErrorNanos > 0 && kind != ActorEvent.LOST) {
        uncomparedStarts.add(transition);
      }
    }
  }

  private void applyCall(NameEvent.Call call, List<Outbox> outboxes) {
    if (call.refusal() == Refusal.STATE_LOST) {
      // S11 judges it, and for the other promises it is an answer.
      replicas.onRefusal(call);
      failover.onAnswer(call.nameId(), call.timeNanos(), true);
      reachability.onAnswer(call.timeNanos(), call.node(), call.nameId(), true);
    } else if (!storeWaits.explainsCall(call)) {
      failover.onCall(call, reachability.findOutageStart(call.nameId()));
      if (call.result() != RequestResult.OK) {
        applyFailure(call, outboxes);
      }
    }
  }

  private void applyFailure(NameEvent.Call call, List<Outbox> outboxes) {
    FailedCalls.Path path =
        new FailedCalls.Path(
            measurement.findSecond(call.startNanos()),
            call.node(),
            hosts.findMemberHost(call),
            call.primary());
    overload.onFailure(call, path);
    if (!isExemptRefusal(call, outboxes)) {
      reachability.onFailure(call);
    }
    settledFailures.onFailure(call, path);
    unknownOutcomes.onFailure(call, path);
  }

  /**
   * S9 exempts from P4 and S7 the refusals as overloaded of a host that keeps answering. A name
   * without a host starts on its primary, which must also be slow; where the trace lacks the
   * primary, any slow node may be it.
   */
  private boolean isExemptRefusal(NameEvent.Call call, List<Outbox> outboxes) {
    if (call.refusal() != Refusal.OVERLOADED) {
      return false;
    }
    long sinceNanos = call.timeNanos() - ANSWER_GAP_NANOS;
    IntPredicate isAnswering =
        node -> outboxes.stream().anyMatch(outbox -> outbox.getLastReplyNanos(node) >= sinceNanos);
    int host = hosts.findMemberHost(call);
    return host >= 0
        ? isAnswering.test(host)
        : truth.getSituation(call.timeNanos()).network().getSlowNodes().stream()
            .filter(node -> call.primary() < 0 || node == call.primary())
            .anyMatch(isAnswering);
  }

  private void checkDeferred(long nowNanos) {
    while (!uncomparedStarts.isEmpty() && uncomparedStarts.getFirst().timeNanos() < nowNanos) {
      ownership.checkOverlapsOnOneClock(uncomparedStarts.removeFirst());
    }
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
