package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.SLOT;
import static io.kinetra.core.wire.Encoded.Form.TIME;

import java.util.List;

/**
 * What a member that has accepted a proposal has contributed to leases in its view. It vouches no
 * more, and issues no further lease to the members that the proposal evicts.
 *
 * @param issuedAgeNanos the least age of the start of any lease that it issued to those members
 * @param vouches its vouches for others than the proposer that can still back a lease
 */
public record LeaseStatement(@Encoded(TIME) long issuedAgeNanos, List<Vouch> vouches) {
  /** The statement in a refusal, which nobody reads. */
  public static final LeaseStatement NONE = new LeaseStatement(0, List.of());

  /** States that the sender has not vouched for {@code issuerSlot} for {@code ageNanos}. */
  public record Vouch(@Encoded(SLOT) int issuerSlot, @Encoded(TIME) long ageNanos) {}
}
