package io.kinetra.core.actor;

import io.kinetra.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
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
  public final List<Output> outputs = new ArrayList<>();

  /** When each handled input began; the next element is its end. */
  public final long[] inputNanos = new long[MAX_INPUT_COUNT + 1];

  /** The request whose reply precedes {@link #outputs}, and is still in {@link #replyWriter}. */
  public Input.@Nullable Message answeredRequest;

  /**
   * Null unless this turn keeps a small first reply there, in place of an {@link Output.Answer}.
   */
  public @Nullable WireWriter replyWriter;

  /** Like {@link #replyWriter}, for the input of one call that the data loop reads at once. */
  public @Nullable WireWriter callWriter;

  boolean isCallWriterLent;

  public int inputCount;

  /** The number of leading inputs that were handled. A watchdog may read a stale value. */
  public int handledCount;

  long outputBytes;

  /** The index in {@link #outputs} of the one update beyond their limit, or -1. */
  int excessUpdateIndex = -1;

  long clusterId;
  long leaseExpiryNanos;
  long wallOffsetNanos;
  final long quantumNanos;
  boolean isDraining;

  /** Handler time that the clock does not show, as in the simulator. */
  public long extraNanos;

  /** How long this turn may block the data loop before that counts against the node. */
  public long maxExcusedNanos;

  private @Nullable Activation<?, ?> activation;
  private volatile boolean isCancelled;

  /**
   * Creates a turn without inputs.
   *
   * @param quantumNanos the handler time after which the executor takes no further input
   */
  public Turn(long quantumNanos) {
    this.quantumNanos = quantumNanos;
  }

  public void setActivation(Activation<?, ?> activation) {
    this.activation = activation;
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

  /** Returns the activation, or null between turns; any thread may call it. */
  public @Nullable Activation<?, ?> findActivation() {
    return activation;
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

  public Input getInput(int index) {
    return Objects.requireNonNull(inputs[index]);
  }

  public boolean hasOutputs() {
    return answeredRequest != null || !outputs.isEmpty();
  }

  /** Forgets the outputs, which have been released. */
  public void clearOutputs() {
    answeredRequest = null;
    outputBytes = 0;
    if (!outputs.isEmpty()) {
      outputs.clear();
      isCallWriterLent = false;
      excessUpdateIndex = -1;
    }
  }

  /** Returns the clock reading that followed the last handler. */
  public long getEndNanos() {
    return inputNanos[handledCount];
  }

  public long getHandlerNanos() {
    return getEndNanos() - inputNanos[0] + extraNanos;
  }

  /** Keeps the executor from taking another input that needs a lease; any thread may call it. */
  public void cancel() {
    isCancelled = true;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  /** Drops the activation and its inputs, so that the turn can be used again. */
  public void clear() {
    inputs[0] = null;
    if (inputCount > 1) {
      Arrays.fill(inputs, 1, inputCount, null);
    }
    inputCount = 0;
    handledCount = 0;
    extraNanos = 0;
    if (isCancelled) {
      isCancelled = false;
    }
    activation = null;
  }
}
