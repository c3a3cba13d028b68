package io.kinetra.core.control.recovery;

import static io.kinetra.core.wire.Encoded.Form.BYTE;
import static io.kinetra.core.wire.Encoded.Form.FIXED;
import static io.kinetra.core.wire.Encoded.Form.REST;
import static io.kinetra.core.wire.Encoded.Form.VIEW_NUMBER;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.ViewRef;
import io.kinetra.core.wire.Encoded;
import io.kinetra.core.wire.Layouts;
import java.util.List;

/**
 * What the control loop keeps on disk. Layout: the format version (uint8), the components in their
 * order, with a hash of all that precedes it (int64) before {@code extension}. Format 1 ends after
 * {@code highestViewNumber} with some addresses, which become members without an id.
 *
 * @param clusterId the cluster that this disk has been part of, or 0
 * @param highestViewNumber the highest number that it has installed, accepted or been sealed at
 * @param memberId a random number that identifies this disk on any address, or 0 if it has none yet
 * @param lockId the {@link NodeIdentity#lockId} of the process that installed the last view
 * @param joinId the join id of that process in that view
 * @param viewNumber the last installed view, or 0
 * @param candidates the nodes that later views may have admitted
 * @param lastSteps the result of {@link ViewHistory#encodeStepsBefore} for the last installed view
 * @param extension an encoded {@link StoredExtension}
 */
public record StoredState(
    @Encoded(FIXED) long clusterId,
    @Encoded(VIEW_NUMBER) int highestViewNumber,
    @Encoded(FIXED) long memberId,
    @Encoded(FIXED) long lockId,
    @Encoded(FIXED) int joinId,
    @Encoded(VIEW_NUMBER) int viewNumber,
    @Encoded(BYTE) int wireVersion,
    List<MemberRecord> members,
    List<MemberRecord> candidates,
    byte[] lastSteps,
    @Encoded(REST) byte[] extension) {
  public static final StoredState EMPTY =
      new StoredState(0, 0, 0, 0, 0, 0, 0, List.of(), List.of(), new byte[0], new byte[0]);

  private static final int FORMAT_VERSION = 2;

  /** Reverses {@link #encode}; any other content counts as {@link #EMPTY}. */
  public static StoredState decode(byte[] bytes) {
    WireReader reader = new WireReader().wrap(bytes);
    try {
      int version = reader.readUnsignedByte();
      StoredState state =
          version == 1 ? readFormat1(reader) : Layouts.read(StoredState.class, reader);
      // So far, the last component includes the hash.
      reader.wrap(state.extension);
      boolean isIntact =
          computeHash(bytes, bytes.length - state.extension.length) == reader.readLong();
      return isIntact && version <= FORMAT_VERSION
          ? state.copy(/* hasIdentity= */ true, reader.readRawBytes(reader.getRemaining()))
          : EMPTY;
    } catch (MalformedMessageException e) {
      return EMPTY;
    }
  }

  /** Returns whether release 0.1.0 encoded {@code bytes}. */
  public static boolean isFormat1(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == 1;
  }

  /** Returns this state for a disk that is known to have missed writes, and so proves nothing. */
  public StoredState withoutIdentity() {
    return copy(/* hasIdentity= */ false, extension);
  }

  private StoredState copy(boolean hasIdentity, byte[] newExtension) {
    return new StoredState(
        clusterId,
        highestViewNumber,
        hasIdentity ? memberId : 0,
        hasIdentity ? lockId : 0,
        hasIdentity ? joinId : 0,
        viewNumber,
        wireVersion,
        members,
        candidates,
        lastSteps,
        newExtension);
  }

  public byte[] encode() {
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    Layouts.write(copy(/* hasIdentity= */ true, new byte[0]), writer);
    writer.writeLong(computeHash(writer.getBuffer(), writer.getLength()));
    return writer.writeRawBytes(extension, 0, extension.length).toByteArray();
  }

  private static StoredState readFormat1(WireReader reader) {
    long clusterId = reader.readLong();
    int highestViewNumber = ViewRef.readNumber(reader);
    List<MemberRecord> contacts =
        reader.readList(input -> new MemberRecord(0, NodeAddress.read(input), 0));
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
        reader.readRawBytes(reader.getRemaining()));
  }

  private static long computeHash(byte[] bytes, int length) {
    return Hashing.komihash5_0().hashBytesToLong(bytes, 0, length);
  }
}
