package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ViewRef;
import java.util.ArrayList;
import java.util.List;

/**
 * What a member that has accepted a proposal has contributed to leases in its view. It vouches no
 * more, and issues no further lease to the members that the proposal evicts.
 *
 * @param issuedAgeNanos the least age of the start of any lease that it issued to those members
 * @param vouches its vouches for others than the proposer that can still back a lease
 */
public record LeaseStatement(long issuedAgeNanos, List<Vouch> vouches) {
  /** The statement in a refusal, which nobody reads. */
  public static final LeaseStatement NONE = new LeaseStatement(0, List.of());

  /** States that the sender has not vouched for {@code issuerSlot} for {@code ageNanos}. */
  public record Vouch(int issuerSlot, long ageNanos) {}

  static LeaseStatement read(WireReader reader) {
    LeaseStatement statement = new LeaseStatement(Timestamps.read(reader), new ArrayList<>());
    for (int count = ViewRef.readSlot(reader); count > 0; count--) {
      statement.vouches.add(new Vouch(ViewRef.readSlot(reader), Timestamps.read(reader)));
    }
    return statement;
  }

  void write(WireWriter writer) {
    Timestamps.write(issuedAgeNanos, writer);
    writer.writeVarLong(vouches.size());
    vouches.forEach(
        vouch -> Timestamps.write(vouch.ageNanos(), writer.writeVarLong(vouch.issuerSlot())));
  }
}
