package io.kinetra.recording.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorLocal;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Output;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Writes the records of one activation, on whichever thread runs it. */
public final class ActivationRecorder implements ActivationObserver {
  /** An actor that had no state to save is asked again after this many inputs. */
  private static final int SNAPSHOT_RETRY_INPUT_COUNT = 16;

  /**
   * Stays empty. It spares an actor that answers each request at once a cache miss and a dirty card
   * for each input.
   */
  private static final Handles NO_HANDLES = new Handles();

  private final Activation<?, ?> activation;
  private final int nameHash;
  private final Stripe stripe;
  private final long clusterId;
  private final List<ActorLocal> locals = new ArrayList<>(0);
  private Handles handles = NO_HANDLES;

  /** Whether the running input is an unanswered request that {@link #handles} does not know. */
  private boolean hasOpenRequest;

  private int segmentNumber = -1;
  private int id;
  private long inputCount;
  private long recordCount;
  private long lastNanos;
  private long wallOffsetNanos;

  /** The input from which on a snapshot is due. */
  private long snapshotInputCount = Long.MAX_VALUE;

  public ActivationRecorder(Activation<?, ?> activation, List<Stripe> stripes) {
    this.activation = activation;
    nameHash = Stripe.hashName(activation.getKey().getName());
    stripe = stripes.get(Stripe.findIndex(nameHash));
    clusterId = activation.getClusterId();
  }

  @Override
  public void onInput(Input input, long nowNanos, long wallNanos, boolean isReady) {
    // The actor's code must not run under the lock. A stale segment number only postpones the
    // snapshot.
    boolean isSnapshotDue =
        inputCount > 0
            && (inputCount >= snapshotInputCount || segmentNumber != stripe.getSegmentNumber());
    ActivationSnapshot snapshot = isSnapshotDue ? trySnapshot() : null;
    RecordedInput.Type type = RecordedInput.findType(input, activation);
    stripe.lock();
    try {
      enterSegment();
      if (snapshot != null) {
        snapshot.write(stripe.beginRecord(RecordType.SNAPSHOT, id));
        stripe.endRecord();
        snapshotInputCount = Long.MAX_VALUE;
      }
      WireWriter body = stripe.beginRecord(RecordType.INPUT, id);
      RecordedInput.writeFields(
          body, type, isReady, nowNanos - lastNanos, wallNanos - nowNanos - wallOffsetNanos);
      RecordedInput.write(body, type, input, handles, activation);
      stripe.endRecord();
    } finally {
      stripe.unlock();
    }
    lastNanos = nowNanos;
    wallOffsetNanos = wallNanos - nowNanos;
    inputCount++;
    recordCount++;
    if (hasOwnHandles()) {
      handles.beginInput(input);
    } else {
      hasOpenRequest = input instanceof Input.Message message && message.isRequest();
    }
  }

  @Override
  public void onOutput(Output output, boolean isAccepted) {
    if (output instanceof Output.Answer answer) {
      hasOpenRequest = hasOpenRequest && !activation.getRunningInput().equals(answer.request());
    } else if (RecordedOutput.needsHandles(output)) {
      ensureOwnHandles();
    }
    RecordedOutput recorded = RecordedOutput.of(output, isAccepted, handles);
    if (recorded != null) {
      stripe.lock();
      try {
        enterSegment();
        recorded.write(stripe.beginRecord(RecordType.OUTPUT, id));
        stripe.endRecord();
      } finally {
        stripe.unlock();
      }
      recordCount++;
    }
  }

  @Override
  public void onInputHandled() {
    if (hasOpenRequest) {
      ensureOwnHandles();
    }
    handles.endInput();
  }

  @Override
  public <T extends ActorLocal> T createLocal(Supplier<T> factory) {
    T local = factory.get();
    locals.add(local);
    return local;
  }

  @Override
  public int prefetchState() {
    return (int) (inputCount + handles.getCount());
  }

  private boolean hasOwnHandles() {
    return !handles.equals(NO_HANDLES);
  }

  private void ensureOwnHandles() {
    handles = hasOwnHandles() ? handles : new Handles();
    if (hasOpenRequest) {
      hasOpenRequest = false;
      handles.beginInput(activation.getRunningInput());
    }
  }

  private void enterSegment() {
    if (segmentNumber != stripe.getSegmentNumber()) {
      segmentNumber = stripe.getSegmentNumber();
      id = stripe.addActivation(nameHash);
      snapshotInputCount = inputCount == 0 ? Long.MAX_VALUE : inputCount;
      new ActivationHeader(
              activation.getKind().name(),
              activation.getKey().getName(),
              activation.getFencingToken(),
              clusterId,
              inputCount,
              recordCount,
              lastNanos,
              wallOffsetNanos,
              activation.getRecord().getDiscardDecision())
          .write(stripe.beginRecord(RecordType.HEADER, id));
      stripe.endRecord();
    }
  }

  /** Calls {@code saveSnapshot} only when a move could, and never lets it fail the actor. */
  private @Nullable ActivationSnapshot trySnapshot() {
    Actor<?, ?> actor = activation.getActor();
    if (actor == null || !activation.isIdle() || activation.isSuspended()) {
      return null;
    }
    snapshotInputCount =
        inputCount + Math.max(SNAPSHOT_RETRY_INPUT_COUNT, inputCount / SNAPSHOT_RETRY_INPUT_COUNT);
    try {
      byte[] state = actor.saveSnapshot();
      return state == null ? null : ActivationSnapshot.take(activation, state, handles, locals);
    } catch (Throwable e) {
      LoggerFactory.getLogger(ActivationRecorder.class).debug("{} has no snapshot", activation, e);
      return null;
    }
  }
}
