package io.kinetra.node;

import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.DataReach;

/**
 * Remembers a failure of the data port across memberships, until a probe is answered. Both loops
 * call it.
 */
final class DataPortMonitor implements EventSink {
  private boolean isUnanswered;
  private volatile boolean isBlocked;

  boolean isBlocked() {
    return isBlocked;
  }

  @Override
  public synchronized void onImpairment(long nowNanos, Impairment impairment) {
    isBlocked = isUnanswered && (isBlocked || impairment == Impairment.DATA_PATHS);
  }

  synchronized void handleCommand(ControlCommand command) {
    if (command instanceof ControlCommand.ReportDataPaths report) {
      isUnanswered = report.reach() != DataReach.QUORUM;
      isBlocked = isBlocked && isUnanswered;
    }
  }
}
