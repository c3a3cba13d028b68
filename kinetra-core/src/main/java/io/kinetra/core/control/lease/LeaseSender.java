package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.LeaseMessages.Relayable;
import io.kinetra.core.wire.LeaseMessages.Relayed;
import it.unimi.dsi.fastutil.ints.IntSet;

/** Sends lease messages to the members of the current view, directly or through a relay. */
final class LeaseSender {
  /** The relay slot of a message that travels directly. */
  static final int DIRECT = -1;

  final ControlContext context;
  final int selfSlot;
  private View view;

  LeaseSender(ControlContext context, View view, int selfSlot) {
    this.context = context;
    this.view = view;
    this.selfSlot = selfSlot;
  }

  View getView() {
    return view;
  }

  void enterView(View newView) {
    view = newView;
  }

  IntSet getDeadSlots() {
    return context.membership().getTable().getDeadSlots();
  }

  boolean isVoter() {
    return view.isVoter(selfSlot);
  }

  boolean isPeer(int slot) {
    return slot != selfSlot && view.isOccupied(slot);
  }

  void send(int slot, int relaySlot, Relayable message) {
    if (relaySlot == DIRECT) {
      context.send(view.getAddress(slot), message);
    } else {
      relay(relaySlot, selfSlot, view.getGeneration(selfSlot), slot, message);
    }
  }

  /** Sends one hop of a relayed message, unless {@code nextSlot} has left the view. */
  void relay(
      int nextSlot, int originSlot, int originGeneration, int destinationSlot, Relayable message) {
    if (isPeer(nextSlot)) {
      context.send(
          view.getAddress(nextSlot),
          new Relayed(view.getRef(), originSlot, originGeneration, destinationSlot, message));
    }
  }
}
