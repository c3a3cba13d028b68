package io.kinetra.core.model;

import java.util.List;

/** The largest unit whose loss a host's copies survive, from the worst level to the best. */
public enum AckLevel {
  /** The host has no backup, so only the store confirms its records. */
  STORE,
  PROCESS,
  MACHINE,
  ZONE;

  /** Returns what separates the members in both slots; {@code STORE} if they share a process. */
  public static AckLevel between(View view, int slot, int otherSlot) {
    if (view.isSameProcess(slot, otherSlot)) {
      return STORE;
    }
    if (view.isOtherZone(slot, otherSlot)) {
      return ZONE;
    }
    return view.isSameMachine(slot, otherSlot) ? PROCESS : MACHINE;
  }

  /** Returns the best level that separates any two of {@code slots}. */
  public static AckLevel findSpread(View view, List<Integer> slots) {
    if (slots.stream().map(view::getZone).filter(zone -> !zone.isEmpty()).distinct().count() > 1) {
      return ZONE;
    }
    if (slots.stream().map(view::getMachineId).distinct().count() > 1) {
      return MACHINE;
    }
    return slots.stream().map(view::getProcessAddress).distinct().count() > 1 ? PROCESS : STORE;
  }
}
