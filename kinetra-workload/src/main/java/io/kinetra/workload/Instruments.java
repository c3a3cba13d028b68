package io.kinetra.workload;

import io.kinetra.trace.EventType;
import io.kinetra.trace.NameSample;
import io.kinetra.trace.NodeTrace;

/**
 * What the workload of one process reports to.
 *
 * @param trace the trace of the process's data loop
 * @param isTraceCheckedWhole whether the checkers will see the events of every node. The handlers
 *     then leave the order of traced messages to them.
 */
public record Instruments(
    NodeTrace trace,
    NameSample sample,
    boolean isTraceCheckedWhole,
    LoadTally tally,
    LocalChecks checks) {

  /** More seconds than the timeout of a request. */
  private static final int LOAD_SLOT_COUNT = 4;

  /** Creates the instruments, and restricts {@code trace} to {@code sample}. */
  public static Instruments create(
      NodeTrace trace, NameSample sample, boolean isTraceCheckedWhole) {

    trace.setSample(sample);
    return new Instruments(
        trace,
        sample,
        isTraceCheckedWhole,
        new LoadTally(trace, EventType.LOAD, LOAD_SLOT_COUNT),
        new LocalChecks(trace));
  }
}
