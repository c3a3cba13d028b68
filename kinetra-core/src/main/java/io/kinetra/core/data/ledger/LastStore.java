package io.kinetra.core.data.ledger;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.StoreIdentity;
import java.util.List;

/**
 * What a process knew of its store when it stopped.
 *
 * @param epochNumber that of the store's epoch, or 0 if it is unknown
 * @param identity of the database that the process had read last
 */
public record LastStore(long epochNumber, Status status, StoreIdentity identity) {
  public static final LastStore NONE = new LastStore(0, Status.UNREAD, StoreIdentity.NONE);
  private static final List<Status> STATUSES = List.of(Status.values());

  /** The result of the process's last read. The order is part of the file format. */
  public enum Status {
    UNREAD,
    VERIFIED,
    REFUSED
  }

  public static LastStore read(WireReader reader) {
    return new LastStore(
        reader.readVarLong(), reader.readChoice(STATUSES), StoreIdentity.read(reader));
  }

  public WireWriter write(WireWriter writer) {
    return identity.write(writer.writeVarLong(epochNumber).writeByte(STATUSES.indexOf(status)));
  }

  /**
   * Returns the age of that process's states. They continue like running actors on a promoted
   * standby, and on the database that the process refused. The server that it last verified may be
   * intact or a snapshot. Any other accepted one is a restore.
   *
   * @param acceptedNumber the latest acceptance that the epoch row records, or 0 if it is unread
   * @param current the database of that row
   */
  public Origin.Age deriveAge(long acceptedNumber, StoreIdentity current) {
    if (epochNumber == 0 || acceptedNumber == 0) {
      return Origin.Age.UNKNOWN;
    } else if (acceptedNumber <= epochNumber) {
      return status == Status.REFUSED ? Origin.Age.UNKNOWN : Origin.Age.CURRENT;
    } else if (status == Status.UNREAD) {
      return Origin.Age.AMBIGUOUS;
    }
    boolean isContinued =
        current.isPromotedFrom(identity) || (status == Status.REFUSED && current.equals(identity));
    if (isContinued) {
      return Origin.Age.UNKNOWN;
    }
    boolean isSameServer = current.equals(identity) && identity.timeline() != 0;
    return isSameServer ? Origin.Age.AMBIGUOUS : Origin.Age.SUPERSEDED;
  }
}
