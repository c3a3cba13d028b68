package io.kinetra.recording;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.event.ViewOrigin;
import io.kinetra.core.model.NodeAddress;

/** Receives the events of a recording, whose views may not fit this build's view type. */
public interface RecordedEventSink extends EventSink {
  /** Takes the role of {@link #onView}. */
  default void onRecordedView(long nowNanos, RecordedView view, ViewOrigin origin) {}

  /** Takes the role of {@link #onMove}. */
  default void onRecordedMove(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      NodeAddress target,
      MoveCause cause,
      long pauseNanos) {}

  /** Brackets the events that describe the state after missing entries, and no change. */
  default void setBaseline(boolean isInBaseline) {}
}
