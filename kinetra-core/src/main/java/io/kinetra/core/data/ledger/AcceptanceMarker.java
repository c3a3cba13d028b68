package io.kinetra.core.data.ledger;

import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.data.AcceptanceTracker;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Marks the senders of one replica's state as in doubt if that state precedes an acceptance. The
 * accepted rows of those senders may be older, and the actor may never run to set the mark itself.
 */
final class AcceptanceMarker {
  /** The number of a store's first epoch, which no save precedes. */
  private static final long FOUNDING_NUMBER = 1;

  /** A time in the year 2097. A mark with it replaces every real one. */
  private static final long LATEST_SECONDS = 0xF000_0000L;

  private final Replicas owner;
  private final AcceptanceTracker acceptances;
  private final ReplicaEffects.Factory factory;
  private final boolean hasOrigin;
  private final long originToken;
  private final Origin.Age age;

  /** The accepted number when the state reached this node, or 0 if none was known. */
  private long initialNumber;

  private long markedNumber;
  private long markedSeconds;

  AcceptanceMarker(Replicas owner, ReplicaEffects.Factory factory, @Nullable Origin origin) {
    this.owner = owner;
    this.factory = factory;
    acceptances = owner.acceptances;
    hasOrigin = origin != null;
    originToken = origin == null ? 0 : origin.record().token();
    age = origin == null ? Origin.Age.CURRENT : origin.age();
    initialNumber = hasOrigin ? acceptances.getReadAcceptedNumber() : 0;
  }

  /** A state from the row is as old as its senders. */
  void handleLoad() {
    initialNumber = hasOrigin ? initialNumber : acceptances.getReadAcceptedNumber();
  }

  /** Returns the number of the latest acceptance if the state may precede it, and otherwise 0. */
  long getAcceptedNumber() {
    long number = acceptances.getReadAcceptedNumber();
    boolean isOriginOlder =
        switch (age) {
          case CURRENT -> hasOrigin && acceptances.precedesAcceptance(originToken);
          case UNKNOWN, AMBIGUOUS -> number > FOUNDING_NUMBER;
          case SUPERSEDED -> false;
        };
    return isOriginOlder || (initialNumber != 0 && number > initialNumber) ? number : 0;
  }

  /** All calls for one acceptance use the same time, which spares later sessions. */
  byte[] markState(byte[] state) {
    long number = getAcceptedNumber();
    if (number == 0) {
      return state;
    } else if (number != markedNumber) {
      markedNumber = number;
      markedSeconds = Math.floorDiv(owner.getWallMillis(), 1_000L);
    }
    return factory.markSendersInDoubt(state, markedSeconds, number);
  }

  /** A row that was written from a copy differs from that copy in the mark. */
  boolean areEqualExceptMark(byte[] copy, byte[] stored) {
    return Arrays.equals(copy, stored)
        || Arrays.equals(
            factory.markSendersInDoubt(copy, LATEST_SECONDS, /* acceptedNumber= */ 0),
            factory.markSendersInDoubt(stored, LATEST_SECONDS, /* acceptedNumber= */ 0));
  }
}
