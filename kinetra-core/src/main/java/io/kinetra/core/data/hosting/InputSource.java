package io.kinetra.core.data.hosting;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A timer, a watch, a call or an owed reply that the data loop holds for an activation. Its
 * callback references the actor, so it must not outlast the activation. The sources of one
 * activation form a linked list, which costs an idle actor one field.
 */
abstract class InputSource implements Cancellable {
  /** Null for the node. */
  final @Nullable HostedActor owner;

  private @Nullable InputSource previous;
  private @Nullable InputSource next;

  /** Adds this source to the list of {@code owner}. */
  InputSource(@Nullable HostedActor owner) {
    this.owner = owner;
    if (owner != null) {
      insertAfter(owner, ArmedTimer.findLatestDue(owner));
    }
  }

  /** Makes this source the first of its list. */
  final void moveToFront() {
    if (previous != null) {
      removeFromOwner();
      insertAfter(Objects.requireNonNull(owner), null);
    }
  }

  private void insertAfter(HostedActor actor, @Nullable InputSource predecessor) {
    previous = predecessor;
    if (predecessor == null) {
      next = actor.firstSource;
      actor.firstSource = this;
    } else {
      next = predecessor.next;
      predecessor.next = this;
    }
    if (next != null) {
      next.previous = this;
    }
  }

  /** {@code outcome} is that of the requests to which {@code owner} owes a reply. */
  static void cancelAll(HostedActor owner, Outcome.Unknown<?> outcome) {
    for (InputSource source = owner.firstSource; source != null; source = owner.firstSource) {
      source.cancel();
      source.handleOwnerEnd(outcome);
    }
  }

  void handleOwnerEnd(Outcome.Unknown<?> outcome) {}

  @Override
  public final void cancel() {
    removeFromOwner();
    releaseResources();
  }

  /** Releases what the data loop holds; it may be called again, and after the last input. */
  abstract void releaseResources();

  /** Removes this source from its list, if it is still there. */
  final void removeFromOwner() {
    if (previous != null) {
      previous.next = next;
    } else if (owner != null && equals(owner.firstSource)) {
      owner.firstSource = next;
    }
    if (next != null) {
      next.previous = previous;
    }
    previous = null;
    next = null;
  }
}
