package io.kinetra.store;

/**
 * Whether a durable actor has called {@code stop}. An activation that restores {@link
 * StoredStreams#isStopped} runs only for its streams, without {@code onStart}.
 *
 * <ul>
 *   <li>{@code stop}, and the end of a dormant activation, lead to STOPPED.
 *   <li>A restore of the flag, and a move of a STOPPED actor, lead to DORMANT.
 *   <li>A new message, a reminder, and a creation without an outbox run {@code onStart}, which
 *       leads to RUNNING.
 *   <li>The close of a stream, and a move or failover of a DORMANT actor, change nothing.
 * </ul>
 */
enum StopState {
  RUNNING,

  /** The flag is stored while a stream is open, because only a stream starts it unasked. */
  STOPPED,

  /** The flag is stored even without a stream, because the activation may move or fail over. */
  DORMANT
}
