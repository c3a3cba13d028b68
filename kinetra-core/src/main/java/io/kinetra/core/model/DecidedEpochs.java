package io.kinetra.core.model;

import io.kinetra.api.FinalStatePolicy;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The latest epoch that an operator has accepted with each {@link FinalStatePolicy}, or 0. It ends
 * the epoch row and the store's summary, where release 0.4.0 neither writes nor reads it.
 */
public record DecidedEpochs(long keptNumber, long discardedNumber) {
  public static final DecidedEpochs NONE = new DecidedEpochs(0, 0);

  public static DecidedEpochs read(WireReader reader) {
    return reader.getRemaining() == 0
        ? NONE
        : new DecidedEpochs(reader.readVarLong(), reader.readVarLong());
  }

  public WireWriter write(WireWriter writer) {
    return equals(NONE) ? writer : writer.writeVarLong(keptNumber).writeVarLong(discardedNumber);
  }

  /** Adds the acceptance that begins the epoch {@code number}. */
  public DecidedEpochs withAcceptance(long number, @Nullable FinalStatePolicy policy) {
    return new DecidedEpochs(
        policy == FinalStatePolicy.KEEP ? number : keptNumber,
        policy == FinalStatePolicy.DISCARD ? number : discardedNumber);
  }
}
