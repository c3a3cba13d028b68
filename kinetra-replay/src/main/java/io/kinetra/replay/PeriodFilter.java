package io.kinetra.replay;

import io.kinetra.recording.RecordedEventSink;

/** Folds a loop's events from before the replayed period into the state in which that begins. */
interface PeriodFilter extends RecordedEventSink {
  /** Emits that state at the local time {@code nowNanos}, and passes on all further events. */
  void open(long nowNanos);
}
