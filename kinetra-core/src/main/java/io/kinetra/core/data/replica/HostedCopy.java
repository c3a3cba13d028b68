package io.kinetra.core.data.replica;

import io.kinetra.core.codec.ActorKey;
import org.jspecify.annotations.Nullable;

/** A name on its host: the newest record, and how far each holder has come. */
final class HostedCopy {
  final ActorKey key;
  ReplicaRecord newest;
  CopyListener listener;

  /** The highest record that {@link #listener} knows to be confirmed. */
  @Nullable ReplicaRecord confirmed;

  /** The record before {@link #newest}, while it may be the base of a delta. */
  @Nullable ReplicaRecord replaced;

  /** Whether {@link #listener} knows that {@link #newest} was refused. */
  boolean isRefusalReported;

  /** Whether a reply waits for {@link #newest}. */
  boolean isUrgent;

  Phase phase = Phase.ACTIVE;

  /** By {@link CopyStream#index}; an entry of a closed stream is stale. */
  final @Nullable CopyProgress[] progressByStream = new CopyProgress[CopyStreams.MAX_STREAM_COUNT];

  /** ACTIVE to RETIRING on retire, and back on a write; RETIRING to DROPPED once all have acked. */
  enum Phase {
    ACTIVE,
    RETIRING,
    DROPPED
  }

  HostedCopy(ActorKey key, ReplicaRecord newest, CopyListener listener) {
    this.key = key;
    this.newest = newest;
    this.listener = listener;
  }

  CopyProgress getProgress(CopyStream stream) {
    CopyProgress progress = progressByStream[stream.index];
    if (progress == null || !progress.stream.equals(stream)) {
      progress = new CopyProgress(this, stream);
      progressByStream[stream.index] = progress;
    }
    return progress;
  }

  /** Releases the older records that only closed streams refer to. */
  void dropClosedStreams() {
    for (int index = 0; index < progressByStream.length; index++) {
      CopyProgress progress = progressByStream[index];
      if (progress != null && progress.stream.getState() == CopyStream.State.CLOSED) {
        progressByStream[index] = null;
      }
    }
  }
}
