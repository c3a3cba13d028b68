package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Input;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of fast actors without a mailbox, in their order of arrival. As a run queue, it gets
 * one quantum for all of them.
 */
final class InputBatch extends RunQueue {
  /** A power of two. Each new mailbox scans the batch, so it must be short. */
  static final int CAPACITY = 256;

  private final @Nullable Input[] inputs = new Input[CAPACITY];
  private int firstInputIndex;

  InputBatch(long slowNanos, boolean isParallel) {
    super(Speed.FAST, slowNanos, isParallel);
  }

  void add(HostedActor actor, Input input) {
    inputs[getInputIndex(count)] = input;
    add(actor);
  }

  /** Removes the first entry, and returns its input, or null if that has moved to a mailbox. */
  @Nullable Input removeFirstInput() {
    Input input = takeInput(0);
    removeFirst();
    firstInputIndex = count == 0 ? 0 : getInputIndex(1);
    return input;
  }

  /** Moves the inputs of one actor into its new {@code mailbox}. */
  @SuppressWarnings("ReferenceEquality") // Actors have identity.
  void moveInputs(ActorMailbox mailbox) {
    for (int position = 0; position < count; position++) {
      Input input = getActor(position) == mailbox.actor ? takeInput(position) : null;
      if (input != null) {
        mailbox.add(input);
      }
    }
  }

  private @Nullable Input takeInput(int position) {
    Input input = inputs[getInputIndex(position)];
    inputs[getInputIndex(position)] = null;
    return input;
  }

  private int getInputIndex(int position) {
    return (firstInputIndex + position) & (CAPACITY - 1);
  }
}
