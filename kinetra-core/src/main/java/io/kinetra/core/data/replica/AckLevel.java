package io.kinetra.core.data.replica;

import io.kinetra.core.model.View;

/** The largest unit whose loss a host's copies survive, from the worst level to the best. */
public enum AckLevel {
  /** The host has no backup, so only the store confirms its records. */
  STORE,
  PROCESS,
  MACHINE,
  ZONE;

  /** Returns what separates the members in both slots; {@code STORE} if they share a process. */
  static AckLevel between(View view, int slot, int otherSlot) {
    if (view.isSameProcess(slot, otherSlot)) {
      return STORE;
    }
    if (view.isOtherZone(slot, otherSlot)) {
      return ZONE;
    }
    return view.isSameMachine(slot, otherSlot) ? PROCESS : MACHINE;
  }
}
