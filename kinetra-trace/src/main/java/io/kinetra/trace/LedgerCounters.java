package io.kinetra.trace;

import io.kinetra.api.Refusal;
import java.util.List;
import java.util.stream.Stream;

/**
 * The counters of a {@link EventType#LEDGER} event. Each is counted in the second in which its
 * message or state was sent, so that all nodes' counters of one second must balance. A hash is the
 * sum of {@link LedgerIds#computeHash}, of which only the low 32 bits matter.
 */
public final class LedgerCounters {
  public static final String ACCEPTED = "accepted";
  public static final String HANDLED = "handled";

  /** The accepted messages add to it, and the handled and dropped ones subtract. */
  public static final String MESSAGE_HASH = "message_hash";

  public static final String HANDED_OVER = "handed_over";
  public static final String INHERITED = "inherited";

  /** The states that were handed over add to it, and the inherited ones subtract. */
  public static final String STATE_HASH = "state_hash";

  private static final String RECORDED_DROPS = "recorded_drops";
  private static final String RECORDED_OVERLOAD_DROPS = "recorded_overload_drops";

  private static final List<String> DROPPED_NAMES =
      Stream.of(Refusal.values())
          .map(reason -> "dropped_" + Records.formatConstant(reason))
          .toList();

  private LedgerCounters() {}

  /** Returns the counter of the drops whose sender, target and reason an event has. */
  public static String getRecordedDropName(Refusal reason) {
    return reason == Refusal.OVERLOADED ? RECORDED_OVERLOAD_DROPS : RECORDED_DROPS;
  }

  public static String getDroppedName(Refusal reason) {
    return DROPPED_NAMES.get(reason.ordinal());
  }
}
