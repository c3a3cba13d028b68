package io.kinetra.workload;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.MatchSpec;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.trace.NodeTrace;
import io.kinetra.trace.ReplicaStep;
import io.kinetra.trace.ReplicaStep.Version;
import io.kinetra.trace.StateChange;
import io.kinetra.trace.WorkloadNames;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/**
 * A {@link SessionActor} that replicates its state before each tick and each reply, and reports
 * what S11 needs. Those with an even id accept a state that may be older, and the others refuse.
 */
final class ReplicatedSession
    implements DurableActor<ReplicatedSession.State, WorkloadMessage, SessionReply> {
  /** Each change replaces this share of the content. */
  private static final int CHANGED_SHARE_DIVISOR = 20;

  /** The ticks after which a growing state returns to its initial size. */
  private static final int GROWTH_TICK_COUNT = 32;

  /**
   * The replicated state.
   *
   * @param requestCount the requests that all activations have handled
   * @param contentHash detects content that a copy has damaged
   */
  @SuppressWarnings("ArrayRecordComponent")
  record State(Version version, long requestCount, int contentHash, byte[] content) {}

  /** Reports each restored state, because no callback sees that of an actor that has stopped. */
  private record TracingCodec(Codec<State> delegate, Sessions sessions)
      implements Codec<State>, Schema.Provider {
    @Override
    public void encode(State value, WireWriter writer) {
      delegate.encode(value, writer);
    }

    @Override
    public State decode(WireReader reader) {
      return recordRestore(sessions, delegate.decode(reader));
    }

    @Override
    public Schema getSchema() {
      return ((Schema.Provider) delegate).getSchema();
    }

    @Override
    public byte[] getEncodedSchema() {
      return ((Schema.Provider) delegate).getEncodedSchema();
    }
  }

  private final Sessions sessions;
  private final MatchSpec spec;
  private final SessionActor actor;
  private long nameId;
  private boolean hasAcceptedLoss;

  private ReplicatedSession(Sessions sessions, MatchSpec spec) {
    this.spec = spec;
    this.sessions = sessions;
    actor = new SessionActor(sessions);
  }

  static ActorKind<WorkloadMessage, SessionReply> createKind(Sessions sessions, MatchSpec spec) {
    byte[] content = new byte[spec.stateBytes()];
    State initial = new State(Version.INITIAL, 0, Arrays.hashCode(content), content);
    return DurableKind.<State, WorkloadMessage, SessionReply>of(
            WorkloadNames.KIND_NAME,
            new TracingCodec(Codecs.forType(State.class), sessions),
            () -> recordRestore(sessions, initial),
            WorkloadMessage.CODEC,
            SessionReply.CODEC,
            () -> new ReplicatedSession(sessions, spec))
        .withoutIdleTimeout()
        .withReplication()
        .toKind();
  }

  /** Makes the outputs of {@code tick} wait for a copy; {@code context} belongs to this kind. */
  @SuppressWarnings("unchecked")
  static void replicateTick(ActorContext<?, ?> context, MatchSpec spec, long tick) {
    DurableContext<State, ?, ?> durable = (DurableContext<State, ?, ?>) context;
    Version version = durable.getState().version();
    if (tick >= version.tickCount() || version.writerToken() != context.getFencingToken()) {
      replicateChange(durable, spec, Math.max(version.tickCount(), tick + 1), 0);
    }
  }

  /** Reports and returns {@code state}. */
  private static State recordRestore(Sessions sessions, State state) {
    ReplicaStep step = new ReplicaStep(ReplicaStep.Kind.RESTORED, 0, 0, state.version());
    sessions.getInstruments().trace().recordReplicaStep(step);
    return state;
  }

  /** Reports the last state, if {@code context} belongs to this kind. */
  static void recordStop(ActorContext<?, ?> context, NodeTrace trace, long nameId) {
    if (context instanceof DurableContext<?, ?, ?> durable
        && durable.getState() instanceof State state) {
      trace.recordReplicaStep(
          context.getNanoTime(),
          new ReplicaStep(
              ReplicaStep.Kind.STOPPING, nameId, context.getFencingToken(), state.version()));
    }
  }

  private static void replicateChange(
      DurableContext<State, ?, ?> context, MatchSpec spec, long tickCount, int addedRequestCount) {
    State state = context.getState();
    long token = context.getFencingToken();
    long replyCount = state.version().writerToken() == token ? state.version().replyCount() : 0;
    byte[] content = Arrays.copyOf(state.content(), computeContentLength(context, spec, tickCount));
    ByteBuffer words = ByteBuffer.wrap(content);
    int wordCount = content.length / Integer.BYTES;
    long random = state.contentHash() + tickCount;
    for (int count = 0; count * CHANGED_SHARE_DIVISOR < wordCount; count++) {
      random = SeededRandom.mix(random + 1);
      words.putInt((int) ((random >>> Integer.SIZE) % wordCount) * Integer.BYTES, (int) random);
    }
    context.replicate(
        new State(
            new Version(token, tickCount, replyCount + addedRequestCount),
            state.requestCount() + addedRequestCount,
            Arrays.hashCode(content),
            content));
  }

  /** Each name has its own phase. */
  private static int computeContentLength(
      ActorContext<?, ?> context, MatchSpec spec, long tickCount) {
    long phase = (tickCount + WorkloadNames.parse(context.getSelf().getName())) % GROWTH_TICK_COUNT;
    return spec.stateBytes() + (int) (spec.growthBytes() * phase / (GROWTH_TICK_COUNT - 1));
  }

  @Override
  public Optional<State> onStateLoss(ActorRef<WorkloadMessage, SessionReply> self, State newest) {
    long id = WorkloadNames.parse(self.getName());
    hasAcceptedLoss = id % 2 == 0;
    ReplicaStep.Kind kind = hasAcceptedLoss ? ReplicaStep.Kind.DOUBTED : ReplicaStep.Kind.REFUSED;
    // The callback has no clock, so the event gets the time of the node's previous one.
    sessions
        .getInstruments()
        .trace()
        .recordReplicaStep(new ReplicaStep(kind, id, 0, newest.version()));
    return hasAcceptedLoss ? Optional.of(newest) : Optional.empty();
  }

  @Override
  public void onStart(
      DurableContext<State, WorkloadMessage, SessionReply> context, StartReason reason) {
    long nowNanos = context.getNanoTime();
    long token = context.getFencingToken();
    State state = context.getState();
    Instruments instruments = sessions.getInstruments();
    nameId = WorkloadNames.parse(context.getSelf().getName());
    ReplicaStep.Kind kind = hasAcceptedLoss ? ReplicaStep.Kind.ACCEPTED : ReplicaStep.Kind.STARTED;
    instruments
        .trace()
        .recordReplicaStep(nowNanos, new ReplicaStep(kind, nameId, token, state.version()));
    instruments
        .trace()
        .recordState(nowNanos, StateChange.Step.INHERITED, token, state.requestCount(), nowNanos);
    if (Arrays.hashCode(state.content()) != state.contentHash()) {
      instruments.checks().report(nowNanos, "S11", nameId, "started with damaged content");
    }
    actor.startRestored(context, state.version().tickCount());
  }

  @Override
  public void onMessage(
      DurableContext<State, WorkloadMessage, SessionReply> context,
      WorkloadMessage message,
      Reply<SessionReply> reply) {
    if (message instanceof TickMessage tick) {
      boolean isInput = Objects.requireNonNull(sessions.getMatches()).isMatch(nameId);
      sessions.recordReceipt(
          context.getNanoTime(),
          isInput ? nameId + tick.member() : nameId - tick.member(),
          new Version(tick.fencingToken(), tick.tick() + 1, 0));
    } else {
      replicateChange(context, spec, context.getState().version().tickCount(), 1);
    }
    actor.onMessage(context, message, reply);
  }
}
