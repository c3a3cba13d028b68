package io.kinetra.core.actor;

import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.InputOutcome;
import org.jspecify.annotations.Nullable;

/**
 * An actor's input sessions of one {@link InputHeader.Origin}, by stream id. The tables differ in
 * their limits and retention.
 */
interface SessionTable {
  /**
   * Returns the session of the stream, which then takes no input below the header's sequence, or
   * null if there is no room. A repeated or stale open so changes nothing.
   */
  @Nullable InputSession openSession(
      long streamId, InputHeader header, long newId, long nowSeconds);

  /** Returns the session that {@code header} names, or null if it has ended. */
  @Nullable InputSession findSession(long streamId, InputHeader header, long nowSeconds);

  /** Retains {@code outcome}, unless {@code session} has ended meanwhile. */
  void addOutcome(long streamId, InputSession session, long sequence, InputOutcome outcome);

  void removeSession(long streamId);
}
