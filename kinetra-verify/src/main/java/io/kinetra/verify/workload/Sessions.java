package io.kinetra.verify.workload;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.verify.scenario.Scenario;
import io.kinetra.verify.scenario.WorkloadSpec;
import io.kinetra.verify.trace.NodeTrace;
import io.kinetra.verify.trace.Sequences;
import io.kinetra.verify.trace.WorkloadNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's access to the session actors: their kind, current names and message sequences. */
final class Sessions {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** An ended name outlives the requests that chose it, which would otherwise start it again. */
  private static final long RELEASE_DELAY_NANOS = REQUEST_TIMEOUT.toNanos() + 500_000_000L;

  private static final long NOT_STARTED = Long.MIN_VALUE;

  private final int node;
  private final int fanOut;
  private final long durationNanos;
  private final NodeTrace trace;
  private final NameSchedule names;
  private final SlotSampler sampler;
  private final SeededRandom fanOutRandom;
  private final ActorKind<SessionMessage, SessionReply> kind;
  private final List<Runnable> tasksAwaitingStart = new ArrayList<>();
  private long nextSequence;
  private long originNanos = NOT_STARTED;
  private int pendingCount;

  Sessions(
      Scenario scenario,
      int node,
      int processIndex,
      NodeTrace trace,
      SlotSampler sampler,
      SeededRandom fanOutRandom) {
    WorkloadSpec spec = scenario.workload();
    this.node = node;
    this.fanOut = spec.fanOut();
    this.durationNanos = scenario.durationNanos();
    this.trace = trace;
    this.names = new NameSchedule(scenario.seed(), spec.actorCount(), spec.lifetimeNanos());
    this.sampler = sampler;
    this.fanOutRandom = fanOutRandom;
    this.nextSequence = Sequences.getFirst(processIndex);
    this.kind =
        ActorKind.<SessionMessage, SessionReply>of(
                WorkloadNames.KIND_NAME,
                new SessionMessage.PaddedCodec(spec.payloadBytes()),
                SessionReply.CODEC,
                () -> new SessionActor(this))
            .withActivationOnDemand();
  }

  ActorKind<SessionMessage, SessionReply> getKind() {
    return kind;
  }

  NameSchedule getNames() {
    return names;
  }

  NodeTrace getTrace() {
    return trace;
  }

  /** Returns the number of requests and lookups that have not ended. */
  int getPendingCount() {
    return pendingCount;
  }

  ActorRef<SessionMessage, SessionReply> getRef(long nameId) {
    return kind.getRef(WorkloadNames.format(nameId));
  }

  /** Returns the target that {@link #sendRequest} would draw from {@code random}. */
  ActorRef<SessionMessage, SessionReply> drawRef(SeededRandom random, long nowNanos) {
    return getRef(drawNameId(random, nowNanos));
  }

  /** Sets the node's time at scenario time 0. */
  void start(long newOriginNanos) {
    originNanos = newOriginNanos;
    tasksAwaitingStart.forEach(Runnable::run);
    tasksAwaitingStart.clear();
  }

  /** Sends a request that was due at {@code scheduledNanos}, and runs {@code onEnd} at its end. */
  void sendRequest(
      ActorSystem system,
      SeededRandom random,
      long scheduledNanos,
      @Nullable Consumer<Outcome<?>> onEnd) {
    long startNanos = system.getNanoTime();
    long nameId = drawNameId(random, startNanos);
    long sequence = nextSequence++;
    pendingCount++;
    system.ask(
        getRef(nameId),
        new SessionMessage(node, sequence, nameId, fanOut),
        REQUEST_TIMEOUT,
        outcome -> {
          pendingCount--;
          long counter = outcome instanceof Outcome.Ok<SessionReply> ok ? ok.value().counter() : 0;
          trace.recordRequest(
              system.getNanoTime(), sequence, nameId, scheduledNanos, startNanos, outcome, counter);
          if (onEnd != null) {
            onEnd.accept(outcome);
          }
        });
  }

  void sendLookup(ActorSystem system, SeededRandom random) {
    long startNanos = system.getNanoTime();
    long nameId = drawNameId(random, startNanos);
    pendingCount++;
    system.lookup(
        getRef(nameId),
        outcome -> {
          pendingCount--;
          trace.recordLookup(system.getNanoTime(), nameId, startNanos, outcome);
        });
  }

  /** Sends one message of a fan-out, which causes no further ones. */
  void sendOneWay(ActorSystem system) {
    long nowNanos = system.getNanoTime();
    long nameId = drawNameId(fanOutRandom, nowNanos);
    long sequence = nextSequence++;
    boolean isAccepted = system.tell(getRef(nameId), new SessionMessage(node, sequence, nameId, 0));
    trace.recordTell(nowNanos, sequence, nameId, isAccepted);
  }

  /** Arranges that the actor stops after its name has ended, if that is within the scenario. */
  void scheduleRelease(ActorContext<?, ?> context, long nameId) {
    if (!names.hasChurn() || nameId == WorkloadNames.NO_ID) {
      return;
    }
    long releaseNanos = names.getEndNanos(nameId) + RELEASE_DELAY_NANOS;
    if (releaseNanos >= durationNanos) {
      return;
    }
    Runnable task =
        () ->
            context.schedule(
                Math.max(0, originNanos + releaseNanos - context.getNanoTime()), context::stop);
    if (originNanos == NOT_STARTED) {
      tasksAwaitingStart.add(task);
    } else {
      task.run();
    }
  }

  private long drawNameId(SeededRandom random, long nowNanos) {
    return names.getNameId(
        sampler.drawSlot(random), originNanos == NOT_STARTED ? -1 : nowNanos - originNanos);
  }
}
