package io.kinetra.core.actor;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive inputs of one activation, and then their outputs. The data loop owns it before and
 * after {@link ActorExecutor#run}, and reuses it.
 */
public final class Turn {
  public static final int MAX_INPUT_COUNT = 64;

  final @Nullable Input[] inputs = new Input[MAX_INPUT_COUNT];
  final ObjectArrayList<Output> outputs = new ObjectArrayList<>();

  /** When each handled input began; the next element is its end. */
  final long[] inputNanos = new long[MAX_INPUT_COUNT + 1];

  int inputCount;
  int handledCount;
  long outputBytes;
  long clusterId;
  long leaseExpiryNanos;
  long wallOffsetNanos;
  long quantumNanos;
  boolean isDraining;
  long endNanos;
  long extraNanos;
  private @Nullable Activation<?, ?> activation;
  private volatile boolean isCancelled;

  /**
   * Starts a turn without inputs.
   *
   * @param quantumNanos the handler time after which the executor takes no further input
   */
  public void begin(Activation<?, ?> activation, long quantumNanos) {
    this.activation = activation;
    this.quantumNanos = quantumNanos;
    extraNanos = 0;
  }

  /**
   * Sets what the executor knows of the node; {@code wallOffsetNanos} is the wall time less the
   * monotonic time.
   */
  public void setNodeState(
      long clusterId, long leaseExpiryNanos, boolean isDraining, long wallOffsetNanos) {
    this.clusterId = clusterId;
    this.leaseExpiryNanos = leaseExpiryNanos;
    this.isDraining = isDraining;
    this.wallOffsetNanos = wallOffsetNanos;
  }

  public void addInput(Input input) {
    inputs[inputCount++] = input;
  }

  public Activation<?, ?> getActivation() {
    return Objects.requireNonNull(activation);
  }

  /** Returns the actor's kind and name, or null between turns; any thread may call it. */
  public @Nullable String describeActivation() {
    Activation<?, ?> current = activation;
    return current == null ? null : current.toString();
  }

  /** Returns whether the actor's kind has parallel execution; any thread may call it. */
  public boolean isParallel() {
    Activation<?, ?> current = activation;
    return current != null && current.getKind().isParallel();
  }

  public int getInputCount() {
    return inputCount;
  }

  public Input getInput(int index) {
    return Objects.requireNonNull(inputs[index]);
  }

  /** Returns the number of leading inputs that were handled. A watchdog may read a stale value. */
  public int getHandledCount() {
    return handledCount;
  }

  public List<Output> getOutputs() {
    return outputs;
  }

  /** Forgets the outputs, which have been released. */
  public void clearOutputs() {
    outputs.clear();
    outputBytes = 0;
  }

  public long getStartNanos(int index) {
    return inputNanos[index];
  }

  /** Returns the clock reading that followed the last handler. */
  public long getEndNanos() {
    return endNanos;
  }

  public long getHandlerNanos() {
    return endNanos - inputNanos[0] + extraNanos;
  }

  /** Adds handler time that the clock does not show, as in the simulator. */
  public void addHandlerNanos(long nanos) {
    extraNanos += nanos;
  }

  /** Keeps the executor from taking another input that needs a lease; any thread may call it. */
  public void cancel() {
    isCancelled = true;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  /** Drops all references, so that the turn can be used again. */
  public void clear() {
    for (int index = 0; index < inputCount; index++) {
      inputs[index] = null;
    }
    inputCount = 0;
    handledCount = 0;
    if (isCancelled) {
      isCancelled = false;
    }
    activation = null;
    clearOutputs();
  }
}
