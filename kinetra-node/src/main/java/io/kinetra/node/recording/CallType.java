package io.kinetra.node.recording;

import java.util.List;

/** The operations in {@link EntryType#CALL} entries, stored by index; only append to them. */
public enum CallType {
  TELL,
  ASK,
  CREATE,
  LOOKUP,
  WATCH,
  SCHEDULE,
  SCHEDULE_AT_FIXED_RATE,
  RUN_EFFECT,
  CANCEL,
  DRAW_RANDOM;

  public static final List<CallType> ALL = List.of(values());
}
