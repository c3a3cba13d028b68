package io.kinetra.trace;

import io.kinetra.core.event.MoveCause;

/** The names of the counters and histograms about placement in a {@link LoadSample}. */
public final class PlacementCounters {
  /** Counters of the handled messages, by where their sender was. */
  public static final String FROM_SAME_NODE = "from_same_node";

  public static final String FROM_SAME_MACHINE = "from_same_machine";
  public static final String FROM_OTHER_MACHINE = "from_other_machine";

  /** The counter of the inputs that the ticks of one second should cause. */
  public static final String SCHEDULED_INPUTS = "scheduled_inputs";

  /** The counter of the updates that sessions have handled. */
  public static final String UPDATES = "updates";

  /** The counter of the activations that did not begin with a move. */
  public static final String NEW_ACTORS = "new_actors";

  /** The histogram of the microseconds from a scheduled tick until its match handles an input. */
  public static final String TICK_LATENESS = "tick_lateness_us";

  /** The histogram of the microseconds for which a move held its actor's messages. */
  public static final String MOVE_PAUSE = "move_pause_us";

  /** The histogram of each node's handler microseconds per second in the last ten seconds. */
  public static final String NODE_LOAD = "node_load_us";

  /** The histogram of each node's handled messages per second in the last ten seconds. */
  public static final String NODE_MESSAGE_RATE = "node_message_rate";

  private PlacementCounters() {}

  public static String getCounterName(MoveCause cause) {
    return "moves_" + Records.formatConstant(cause);
  }
}
