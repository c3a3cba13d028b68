package io.kinetra.core.data.ledger;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.AcceptanceTracker;
import io.kinetra.core.model.DecidedEpochs;

/**
 * What a process knew of its store when it stopped.
 *
 * @param epochNumber that of the store's epoch, or 0 if it is unknown, as to release 0.4.0
 * @param isRefused whether the process refused the database that it had read last, or may have had
 *     states from before its acceptance
 */
public record LastStore(long epochNumber, boolean isRefused) {
  public static final LastStore NONE = new LastStore(0, false);

  public static LastStore read(WireReader reader) {
    return new LastStore(reader.readVarLong(), reader.readBoolean());
  }

  public WireWriter write(WireWriter writer) {
    return writer.writeVarLong(epochNumber).writeBoolean(isRefused);
  }

  /** Returns whether {@link #deriveAge} must wait until the present process has read the epoch. */
  public boolean needsEpoch(AcceptanceTracker acceptances) {
    return getLatestEpochNumber(acceptances) != 0 && acceptances.getAcceptedNumber() == 0;
  }

  /**
   * Returns the age of that process's states, by what the operator has stated in the acceptances
   * between its stop and the present process's first read. After that read they count as running.
   */
  public Origin.Age deriveAge(AcceptanceTracker acceptances) {
    long stopNumber = getLatestEpochNumber(acceptances);
    long acceptedNumber = acceptances.getFirstAcceptedNumber();
    DecidedEpochs decided = acceptances.getFirstDecidedEpochs();
    if (stopNumber == 0 || acceptedNumber == 0) {
      return Origin.Age.UNKNOWN;
    } else if (acceptedNumber <= stopNumber) {
      return isRefused || epochNumber == 0 ? Origin.Age.UNKNOWN : Origin.Age.CURRENT;
    } else if (decided.discardedNumber() > stopNumber) {
      return Origin.Age.SUPERSEDED;
    }
    return decided.keptNumber() == acceptedNumber ? Origin.Age.UNKNOWN : Origin.Age.AMBIGUOUS;
  }

  /** A stop in an unknown epoch has preceded the present process's first view. */
  private long getLatestEpochNumber(AcceptanceTracker acceptances) {
    return epochNumber == 0 ? acceptances.getFirstEpochNumber() : epochNumber;
  }
}
