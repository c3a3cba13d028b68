package io.kinetra.workload;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.MatchSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.WorkloadSpec;
import io.kinetra.trace.DeliveryParts;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.NodeTrace;
import io.kinetra.trace.ReplicaStep;
import io.kinetra.trace.Sequences;
import io.kinetra.trace.WorkloadNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
  private final double durableShare;
  private final boolean isReplicated;
  private final byte[] padding;
  private final Instruments instruments;
  private final NodeTrace trace;
  private final LoadTally.Counter handledCounter;
  private final LoadTally.Distribution latencies;
  private final NameSchedule names;
  private final PlacementMeter meter;
  private final LedgerWriter ledger;
  private final @Nullable Matches matches;
  private final SlotSampler sampler;
  private final SeededRandom fanOutRandom;
  private final ActorKind<WorkloadMessage, SessionReply> kind;
  private final List<Runnable> tasksAwaitingStart = new ArrayList<>();

  /** Traced messages have numbers without gaps, and so the others have their own. */
  private long nextTracedSequence;

  private long nextUntracedSequence;
  private long originNanos = NOT_STARTED;
  private int pendingCount;

  Sessions(
      Scenario scenario,
      int node,
      int processIndex,
      Instruments instruments,
      SlotSampler sampler,
      SeededRandom fanOutRandom) {
    WorkloadSpec spec = scenario.workload();
    this.node = node;
    this.fanOut = spec.fanOut();
    this.durationNanos = scenario.durationNanos();
    this.durableShare = spec.durableShare();
    isReplicated = spec.isReplicated();
    MatchSpec match = spec.match();
    this.padding = SessionMessage.createPadding(scenario);
    this.instruments = instruments;
    this.trace = instruments.trace();
    this.handledCounter = instruments.tally().getCounter(LoadSample.HANDLED);
    this.latencies = instruments.tally().getDistribution(LoadSample.LATENCY);
    this.names = NameSchedule.of(scenario);
    this.sampler = sampler;
    this.fanOutRandom = fanOutRandom;
    this.nextTracedSequence = Sequences.getFirst(processIndex);
    this.nextUntracedSequence = nextTracedSequence;
    ActorKind<WorkloadMessage, SessionReply> plainKind =
        match != null && isReplicated
            ? ReplicatedSession.createKind(this, match)
            : ActorKind.<WorkloadMessage, SessionReply>of(
                    WorkloadNames.KIND_NAME,
                    WorkloadMessage.CODEC,
                    SessionReply.CODEC,
                    () -> new SessionActor(this))
                .withActivationOnDemand();
    kind =
        match != null && match.placement() == MatchSpec.Mode.EXPLICIT
            ? plainKind.withAnchor(name -> Objects.requireNonNull(getMatches()).findAnchor(name))
            : plainKind;
    ledger = new LedgerWriter(trace, instruments.sample().selectOneWayTargets(spec), processIndex);
    ledger.addKind(kind);
    meter = new PlacementMeter(scenario, node, instruments.tally());
    matches = match == null ? null : new Matches(scenario, match, node, this);
  }

  ActorKind<WorkloadMessage, SessionReply> getKind() {
    return kind;
  }

  NameSchedule getNames() {
    return names;
  }

  Instruments getInstruments() {
    return instruments;
  }

  LedgerWriter getLedger() {
    return ledger;
  }

  PlacementMeter getMeter() {
    return meter;
  }

  @Nullable Matches getMatches() {
    return matches;
  }

  /** Returns the node's time at scenario time 0, once that is known. */
  long getOriginNanos() {
    return originNanos;
  }

  boolean hasStarted() {
    return originNanos != NOT_STARTED;
  }

  boolean isDurable(long nameId) {
    // The complement keeps the choice independent of that of the placement.
    return nameId != WorkloadNames.NO_ID && names.getFraction(~nameId) < durableShare;
  }

  boolean isIntact(WorkloadMessage message) {
    return Arrays.equals(
        message.padding(),
        matches != null && message instanceof TickMessage ? matches.getPadding() : padding);
  }

  /** Records that an output of the actor with {@code nameId} has arrived, if it is replicated. */
  void recordReceipt(long nowNanos, long nameId, ReplicaStep.Version version) {
    if (isReplicated
        && (instruments.sample().isComplete()
            || instruments.sample().contains(getRef(nameId).key()))) {
      trace.recordReplicaStep(
          nowNanos, new ReplicaStep(ReplicaStep.Kind.RECEIVED, nameId, 0, version));
    }
  }

  void countHandled(long nowNanos) {
    handledCounter.add(nowNanos, 1);
  }

  /** Returns the number of requests and lookups that have not ended. */
  int getPendingCount() {
    return pendingCount;
  }

  ActorRef<WorkloadMessage, SessionReply> getRef(long nameId) {
    return kind.getRef(WorkloadNames.format(nameId));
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
    ActorRef<WorkloadMessage, SessionReply> target = getRef(nameId);
    SessionMessage message = createMessage(target, IdentifiedMessage.NO_ID, nameId, fanOut);
    pendingCount++;
    system.ask(
        target,
        message,
        REQUEST_TIMEOUT,
        outcome -> {
          pendingCount--;
          endRequest(system.getNanoTime(), message, scheduledNanos, startNanos, outcome);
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
    ActorRef<WorkloadMessage, SessionReply> target = getRef(nameId);
    SessionMessage message =
        createMessage(target, ledger.createMessageId(nowNanos, target), nameId, 0);
    boolean isAccepted = ledger.sendMessage(system, nowNanos, target, message);
    if (message.isTraced()) {
      trace.recordTell(nowNanos, message.sequence(), nameId, isAccepted);
    }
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
    Runnable scheduleStop =
        () ->
            context.schedule(
                Math.max(0, originNanos + releaseNanos - context.getNanoTime()),
                () -> {
                  ReplicatedSession.recordStop(context, getInstruments().trace(), nameId);
                  context.stop();
                });
    runWhenStarted(() -> context.runAsStart(scheduleStop));
  }

  /** Runs {@code task} as soon as the node's time at scenario time 0 is known. */
  void runWhenStarted(Runnable task) {
    if (originNanos == NOT_STARTED) {
      tasksAwaitingStart.add(task);
    } else {
      task.run();
    }
  }

  private SessionMessage createMessage(
      ActorRef<?, ?> target, long oneWayId, long nameId, int messageFanOut) {
    boolean isTraced = instruments.sample().contains(target.key());
    long sequence = isTraced ? nextTracedSequence++ : nextUntracedSequence++;
    return new SessionMessage(node, oneWayId, sequence, nameId, messageFanOut, isTraced, padding);
  }

  private void endRequest(
      long nowNanos,
      SessionMessage message,
      long scheduledNanos,
      long startNanos,
      Outcome<SessionReply> outcome) {
    long counter = 0;
    if (outcome instanceof Outcome.Ok<SessionReply> ok) {
      counter = ok.value().counter();
      recordReceipt(
          nowNanos, message.nameId(), new ReplicaStep.Version(ok.fencingToken(), 0, counter));
      if (ok.value().digest()
          != SessionReply.computeDigest(message.sequence(), message.nameId(), ok.fencingToken())) {
        instruments
            .checks()
            .report(
                nowNanos,
                DeliveryParts.CONTENT,
                message.nameId(),
                "the reply to sequence="
                    + message.sequence()
                    + " is not that of this request and fencing_token="
                    + ok.fencingToken());
      }
    }
    if (message.isTraced()) {
      trace.recordRequest(
          nowNanos,
          message.sequence(),
          message.nameId(),
          scheduledNanos,
          startNanos,
          outcome,
          counter);
    } else if (outcome instanceof Outcome.Ok) {
      latencies.add(scheduledNanos, Math.max(0, nowNanos - scheduledNanos + 500) / 1_000);
    } else if (outcome instanceof Outcome.Refused<SessionReply> refused) {
      instruments
          .tally()
          .getCounter(LoadSample.getCounterName(refused.reason()))
          .add(scheduledNanos, 1);
    } else {
      instruments.tally().getCounter(LoadSample.UNKNOWN).add(scheduledNanos, 1);
    }
  }

  private long drawNameId(SeededRandom random, long nowNanos) {
    return names.getNameId(
        sampler.drawSlot(random), originNanos == NOT_STARTED ? -1 : nowNanos - originNanos);
  }
}
