package io.kinetra.recording;

import io.kinetra.core.event.EventSink;

/** Receives the events of a recording, whose views may not fit this build's view type. */
public interface RecordedEventSink extends EventSink {
  /** Takes the role of {@link #onView}. */
  default void onRecordedView(long nowNanos, RecordedView view) {}

  /** Brackets the events that describe the state after missing entries, and no change. */
  default void setBaseline(boolean isInBaseline) {}
}
