package io.kinetra.core.actor;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The waiting inputs of one activation or of the node, in order. Only the data loop uses it. */
public class Mailbox {
  private final ArrayDeque<Input> inputs = new ArrayDeque<>(3);
  private final boolean hasGate;
  private long byteCount;

  /** The inputs that do not wait while the actor holds its messages. */
  private int ungatedCount;

  private int awaitedCount;
  private int storeInputCount;

  /**
   * Without {@code hasGate} it only counts inputs and bytes, which is all that the node's needs.
   */
  public Mailbox(boolean hasGate) {
    this.hasGate = hasGate;
  }

  /** Returns the number of inputs for which {@link Input#isAwaited} is true. */
  public final int getAwaitedCount() {
    return awaitedCount;
  }

  public final int getCount() {
    return inputs.size();
  }

  public final long getByteCount() {
    return byteCount;
  }

  /** Returns how long the first input has waited, or 0. */
  public final long getDelayNanos(long nowNanos) {
    return inputs.isEmpty() ? 0 : nowNanos - inputs.getFirst().queuedNanos;
  }

  /** Returns whether {@link #poll} would return an input. */
  public final boolean hasInput(boolean isGateClosed) {
    return isGateClosed ? ungatedCount > 0 : !inputs.isEmpty();
  }

  public final void add(Input input) {
    inputs.addLast(input);
    updateCounts(input, 1);
  }

  /** Returns whether a message or a request to move waits. */
  public final boolean hasGatedInput() {
    return inputs.size() > ungatedCount;
  }

  /**
   * Adds an input for which {@link Input#isForStore} is true. It follows only the earlier ones of
   * that sort, a start and a stop, because each write would otherwise wait for the whole backlog.
   */
  public final void addStoreInput(Input input) {
    ArrayDeque<Input> earlier = new ArrayDeque<>(0);
    while (storeInputCount > 0
        || inputs.peekFirst() instanceof Input.Start
        || inputs.peekFirst() instanceof Input.Stop) {
      earlier.push(Objects.requireNonNull(poll(false)));
    }
    if (!inputs.isEmpty()) {
      input.queuedNanos = inputs.getFirst().queuedNanos; // The backlog's delay stays visible.
    }
    addFirst(input);
    earlier.forEach(this::addFirst);
  }

  public final boolean isFirstAwaited() {
    return inputs.isEmpty() || inputs.getFirst().isAwaited();
  }

  /** Removes the messages that pass {@code filter}, and gives each to {@code consumer}. */
  public final void removeMessages(Predicate<Input.Message> filter, Consumer<Input> consumer) {
    for (int remaining = inputs.size(); remaining > 0; remaining--) {
      Input input = Objects.requireNonNull(poll(false));
      if (input instanceof Input.Message message && filter.test(message)) {
        consumer.accept(input);
      } else {
        add(input);
      }
    }
  }

  /** Adds an input before all others, such as one that was taken and not handled. */
  public final void addFirst(Input input) {
    inputs.addFirst(input);
    updateCounts(input, 1);
  }

  /** Removes the first input, or the first that is no message if the gate is closed. */
  public final @Nullable Input poll(boolean isGateClosed) {
    if (!hasInput(isGateClosed)) {
      return null;
    }
    Input input =
        isGateClosed
            ? inputs.stream().filter(queued -> !queued.isGated()).findFirst().orElseThrow()
            : inputs.removeFirst();
    if (isGateClosed) {
      inputs.remove(input);
    }
    updateCounts(input, -1);
    return input;
  }

  private void updateCounts(Input input, int sign) {

    byteCount += (long) sign * input.size;
    if (!hasGate) {
      return;
    }
    awaitedCount += input.isAwaited() ? sign : 0;
    if (!input.isGated()) {
      ungatedCount += sign;
      storeInputCount += input.isForStore() ? sign : 0;
    }
  }
}
