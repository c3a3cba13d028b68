package io.kinetra.core.control.recovery;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.Layouts;
import java.util.List;

/**
 * The part of a {@link StoredState} that follows its hash. Release 0.2.0 neither writes nor reads
 * it.
 *
 * @param formerMembers if the last view has one member, those that have been removed from it, each
 *     with the number of the view that removed it
 * @param lostAddresses the addresses outside the last view at which another side may run
 * @param stopViewNumber the view in which the process began to stop, if that had other members, or
 *     0
 */
public record StoredExtension(
    List<MemberRecord> formerMembers, List<NodeAddress> lostAddresses, int stopViewNumber) {
  static final StoredExtension EMPTY = new StoredExtension(List.of(), List.of(), 0);

  /** Reverses {@link #encode}; any other content counts as {@link #EMPTY}. */
  static StoredExtension decode(byte[] bytes) {
    try {
      return Layouts.read(StoredExtension.class, new WireReader().wrap(bytes));
    } catch (MalformedMessageException e) {
      return EMPTY;
    }
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    Layouts.write(this, writer);
    return writer.toByteArray();
  }
}
