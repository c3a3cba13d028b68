package io.kinetra.core.control.recovery;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.ViewRef;
import java.util.ArrayList;
import java.util.List;

/**
 * The encodings of a {@link StoredState}. Each begins with its format (uint8), and has a hash of
 * all preceding bytes (int64).
 *
 * <ul>
 *   <li>Format 3: all components in their order, and the hash.
 *   <li>Format 2, which is only read: the components up to {@code lastSteps}, the hash, and since
 *       0.3.0 the former members of a view of one, {@code lostAddresses}, and the view in which the
 *       process began to stop.
 *   <li>Format 1, which is only read: {@code clusterId}, {@code highestViewNumber}, some addresses
 *       that become members without an id, and the hash.
 * </ul>
 */
final class HintFormats {
  private HintFormats() {}

  static byte[] encode(StoredState state) {
    WireWriter writer = new WireWriter().writeByte(3);
    writer.writeLong(state.clusterId()).writeVarLong(state.highestViewNumber());
    writer.writeLong(state.memberId()).writeLong(state.lockId()).writeInt(state.joinId());
    writer.writeVarLong(state.viewNumber()).writeByte(state.wireVersion());
    writeMembers(state.members(), writer);
    writeMembers(state.candidates(), writer);
    writer.writeBytes(state.lastSteps());
    writeAddresses(state.lostAddresses(), writer);
    state.storeEpoch().write(writer.writeVarLong(state.recoveryEpoch()));
    writeMembers(state.formerMembers(), writer);
    writeHash(state.pauseSetting().write(writer).writeVarLong(state.weakenedViewNumber()));
    return writer.toByteArray();
  }

  static StoredState decode(byte[] bytes) {
    WireReader reader = new WireReader().wrap(bytes);
    try {
      int format = reader.readUnsignedByte();
      return switch (format) {
        case 1 -> readFormat1(reader);
        case 2, 3 -> readLaterFormat(format, reader);
        default -> StoredState.EMPTY;
      };
    } catch (MalformedMessageException e) {
      return StoredState.EMPTY;
    }
  }

  private static StoredState readFormat1(WireReader reader) {
    long clusterId = reader.readLong();
    int highestViewNumber = ViewRef.readNumber(reader);
    List<MemberRecord> contacts =
        reader.readList(input -> new MemberRecord(0, NodeAddress.read(input), 0));
    checkHash(reader);
    return new StoredState(
        clusterId,
        highestViewNumber,
        0,
        0,
        0,
        0,
        0,
        contacts,
        List.of(),
        new byte[0],
        List.of(),
        0,
        StoreEpoch.NONE,
        List.of(),
        PauseSetting.NONE,
        0);
  }

  private static StoredState readLaterFormat(int format, WireReader reader) {
    long clusterId = reader.readLong();
    int highestViewNumber = ViewRef.readNumber(reader);
    long memberId = reader.readLong();
    long lockId = reader.readLong();
    int joinId = reader.readInt();
    int viewNumber = ViewRef.readNumber(reader);
    int wireVersion = reader.readUnsignedByte();
    List<MemberRecord> members = new ArrayList<>(reader.readList(MemberRecord::read));
    List<MemberRecord> candidates = reader.readList(MemberRecord::read);
    byte[] lastSteps = reader.readBytes();
    List<NodeAddress> lostAddresses = format == 3 ? reader.readList(NodeAddress::read) : List.of();
    int recoveryEpoch = format == 3 ? reader.readVarInt() : 0;
    StoreEpoch storeEpoch = format == 3 ? StoreEpoch.read(reader) : StoreEpoch.NONE;
    List<MemberRecord> formerMembers =
        new ArrayList<>(format == 3 ? reader.readList(MemberRecord::read) : List.of());
    PauseSetting pauseSetting = format == 3 ? PauseSetting.read(reader) : PauseSetting.NONE;
    int weakenedViewNumber = format == 3 ? ViewRef.readNumber(reader) : 0;
    checkHash(reader);
    if (format == 2) {
      lostAddresses = readExtension(reader, viewNumber, members, formerMembers);
    }
    return new StoredState(
        clusterId,
        highestViewNumber,
        memberId,
        lockId,
        joinId,
        viewNumber,
        wireVersion,
        members,
        candidates,
        lastSteps,
        lostAddresses,
        recoveryEpoch,
        storeEpoch,
        members.size() == 1 ? formerMembers : List.of(),
        pauseSetting,
        weakenedViewNumber);
  }

  /**
   * Returns the lost addresses that follow the hash of format 2, and fills {@code formerMembers}.
   * It adds to {@code members} those that left after the process had begun to stop. Release 0.2.0
   * wrote nothing there.
   */
  private static List<NodeAddress> readExtension(
      WireReader reader,
      int viewNumber,
      List<MemberRecord> members,
      List<MemberRecord> formerMembers) {
    try {
      List<MemberRecord> records = reader.readList(MemberRecord::read);
      List<NodeAddress> lostAddresses = reader.readList(NodeAddress::read);
      int stopViewNumber = reader.readVarInt();
      formerMembers.addAll(records);
      for (MemberRecord former : records) {
        // A former member has the number of the view that removed it.
        if (stopViewNumber != 0
            && former.viewNumber() > stopViewNumber
            && !lostAddresses.contains(former.address())) {
          members.add(new MemberRecord(former.memberId(), former.address(), viewNumber));
        }
      }
      return lostAddresses;
    } catch (MalformedMessageException e) {
      return List.of();
    }
  }

  private static void writeMembers(List<MemberRecord> members, WireWriter writer) {
    writer.writeVarLong(members.size());
    members.forEach(member -> member.write(writer));
  }

  private static void writeAddresses(List<NodeAddress> addresses, WireWriter writer) {
    writer.writeVarLong(addresses.size());
    addresses.forEach(address -> address.write(writer));
  }

  private static void writeHash(WireWriter writer) {
    writer.writeLong(computeHash(writer.getBuffer(), writer.getLength()));
  }

  private static void checkHash(WireReader reader) {
    int length = reader.getPosition();
    if (computeHash(reader.getBuffer(), length) != reader.readLong()) {
      throw new MalformedMessageException("the hash does not match the first " + length + " bytes");
    }
  }

  private static long computeHash(byte[] bytes, int length) {
    return Hashing.komihash5_0().hashBytesToLong(bytes, 0, length);
  }
}
