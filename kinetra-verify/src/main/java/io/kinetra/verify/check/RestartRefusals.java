package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.trace.Records;
import io.kinetra.verify.model.Measurement;

/**
 * Counts the requests that one process refuses because it is itself joining or leaving. They are
 * the unbroken runs of {@code UNAVAILABLE} that begin with its first request or end with its
 * graceful stop.
 */
final class RestartRefusals {
  private final Measurement measurement;
  private final TrafficStatistics statistics;
  private boolean isJoining = true;
  private long lastRefusedSequence = Long.MIN_VALUE;
  private long runLength;

  RestartRefusals(Measurement measurement, TrafficStatistics statistics) {
    this.measurement = measurement;
    this.statistics = statistics;
  }

  void onRequest(Records.Request request) {
    if (request.isOneWay()) {
      return;
    }
    if (request.refusal() != Refusal.UNAVAILABLE) {
      isJoining = false;
      runLength = request.sequence() > lastRefusedSequence ? 0 : runLength;
    } else if (measurement.contains(request.scheduledNanos())) {
      if (isJoining) {
        statistics.countRestartRefusals(1);
      } else {
        runLength = request.sequence() == lastRefusedSequence + 1 ? runLength + 1 : 1;
        lastRefusedSequence = request.sequence();
      }
    }
  }

  void onStop() {
    statistics.countRestartRefusals(runLength);
    runLength = 0;
  }
}
