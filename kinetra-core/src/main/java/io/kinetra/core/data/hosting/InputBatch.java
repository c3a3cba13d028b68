package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Input;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of fast actors without a mailbox, in their order of arrival. As a run queue, it gets
 * one quantum for all of them.
 */
final class InputBatch extends RunQueue {
  /** A power of two. Each new mailbox scans the batch, so it must be short. */
  static final int CAPACITY = 256;

  private final @Nullable HostedActor[] actors = new HostedActor[CAPACITY];
  private final @Nullable Input[] inputs = new Input[CAPACITY];
  private int firstIndex;

  InputBatch(long slowNanos) {
    super(Speed.FAST, slowNanos, false);
  }

  void add(HostedActor actor, Input input) {
    firstIndex = count == 0 ? 0 : firstIndex; // Short batches stay in the same cache lines.
    int index = getIndex(count++);
    actors[index] = actor;
    inputs[index] = input;
  }

  /** Returns the actor of the entry at {@code position}, or null if its input is in a mailbox. */
  @Nullable HostedActor getActor(int position) {
    return actors[getIndex(position)];
  }

  Input removeFirstInput() {
    Input input = Objects.requireNonNull(inputs[firstIndex]);
    actors[firstIndex] = null;
    inputs[firstIndex] = null;
    firstIndex = getIndex(1);
    count--;
    return input;
  }

  /** Moves the inputs of one actor into its new {@code mailbox}. */
  @SuppressWarnings("ReferenceEquality") // Actors have identity.
  void moveInputs(ActorMailbox mailbox) {
    for (int position = 0; position < count; position++) {
      int index = getIndex(position);
      if (actors[index] == mailbox.actor) {
        actors[index] = null;
        mailbox.add(Objects.requireNonNull(inputs[index]));
      }
    }
  }

  private int getIndex(int position) {
    return (firstIndex + position) & (CAPACITY - 1);
  }
}
