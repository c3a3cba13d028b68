package io.kinetra.core.data.replica;

/** Why a record cannot be confirmed by copies. */
public enum CopyRefusal {
  /** It exceeds {@link ReplicaRecord#MAX_STATE_LENGTH} or the limit on its metadata. */
  TOO_LARGE,

  /** No holder has the heap for it. A state that is no longer than a holder's always fits. */
  NO_CAPACITY
}
