package io.kinetra.store;

import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.core.actor.InputSessions;
import io.kinetra.core.actor.InputWork;
import io.kinetra.core.actor.NumberedInput;
import io.kinetra.core.codec.IncompatibleSchemaException;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a durable actor's numbered inputs, each with the write that contains it. Later outputs
 * wait for that too; see {@link StateContext#holdOutputsForInputs}.
 */
final class DurableInputs<M, R> implements NumberedInput.Host<M, R> {
  /**
   * Bounds the acknowledgements that wait for a failing store. An input whose acknowledgement is
   * dropped is repeated.
   */
  private static final int MAX_WAITING_COUNT = 16_384;

  private record Acknowledgement(long version, Runnable sender) {}

  private final StateContext<?, M, R> context;
  private final DurableState<?> state;
  private final StateWriter writer;
  private final BiConsumer<M, Reply<R>> handler;
  private final ArrayDeque<Acknowledgement> waitingAcks = new ArrayDeque<>(0);

  /** Those of durable messages, for which a copy is not enough. */
  private final ArrayDeque<Acknowledgement> storeAcks = new ArrayDeque<>(0);

  DurableInputs(
      StateContext<?, M, R> context,
      DurableState<?> state,
      StateWriter writer,
      BiConsumer<M, Reply<R>> handler) {
    this.context = context;
    this.state = state;
    this.writer = writer;
    this.handler = handler;
  }

  void handleInput(NumberedInput<M, R> input) {
    try {
      CheckpointSession.of(context.context).checkRewritable();
    } catch (IncompatibleSchemaException e) {
      input.refuseTransmission(Refusal.START_FAILED, String.valueOf(e.getMessage()));
      return;
    }
    input.run(this);
  }

  @Override
  public InputSessions getSessions() {
    return state.getSessions();
  }

  @Override
  public void markChanged() {
    context.beginChange();
    state.markSessionsChanged();
  }

  @Override
  public void requireStore() {
    writer.markPersisted();
  }

  @Override
  public boolean runHandler(M message, Reply<R> reply) {
    long version = state.getVersion();
    context.inputVersion = version;
    handler.accept(message, reply);
    context.isStateSet = false; // If an exception takes this input back, its sender repeats it.
    return state.getVersion() != version;
  }

  @Override
  public void beginKeyedCall() {
    context.beginKeyedCall();
  }

  @Override
  public void deferKeyedCall(long streamId) {
    context.deferKeyedCall(streamId);
  }

  @Override
  public long getBlockerMask() {
    return context.getBlockerMask();
  }

  @Override
  public @Nullable InputWork swapWork(@Nullable InputWork work) {
    InputWork previous = context.inputWork;
    context.inputWork = work;
    return previous;
  }

  @Override
  public boolean holdOutputs() {
    boolean hasOutput = context.gate.hasUnsealedOutput();
    context.isPersistRequested |= hasOutput;
    return hasOutput || context.isStopCalled; // The stop becomes an output when the callback ends.
  }

  @Override
  public void sendWhenSaved(Runnable sender, boolean isUrgent) {
    long version = state.getSessionsVersion();
    if (version <= writer.getDurableVersion()) {
      sender.run();
      return;
    }
    writer.requestVersion(version, isUrgent);
    addAck(waitingAcks, new Acknowledgement(version, sender));
  }

  @Override
  public void sendWhenStored(Runnable sender) {
    markChanged();
    writer.requestStore(state.getVersion());
    addAck(storeAcks, new Acknowledgement(state.getVersion(), sender));
  }

  private static void addAck(ArrayDeque<Acknowledgement> acks, Acknowledgement ack) {
    acks.add(ack);
    if (acks.size() > MAX_WAITING_COUNT) {
      acks.remove();
    }
  }

  void releaseAcks() {
    releaseAcks(waitingAcks, writer.getDurableVersion());
    releaseAcks(storeAcks, writer.getStoredVersion());
  }

  private static void releaseAcks(ArrayDeque<Acknowledgement> acks, long maxVersion) {
    while (!acks.isEmpty() && acks.element().version() <= maxVersion) {
      acks.remove().sender().run();
    }
  }

  /** After an exception, only the successor can tell which inputs were written. */
  void discardAcks() {
    waitingAcks.clear();
    storeAcks.clear();
  }
}
