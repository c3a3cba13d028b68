package io.kinetra.core.model;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import java.util.List;
import java.util.TreeSet;

/**
 * What a member can run and speak, fixed for its process. A view stores equal profiles once.
 *
 * @param kinds the sorted names of the kinds that the member hosts
 * @param applicationVersion the version that the application states, or an empty string
 * @param roles the sorted roles
 * @param gatewayUrl the template of the URL at which clients reach the member, or an empty string
 * @param contractDigest the result of {@link Contract#computeDigest}
 * @param zone the label of the machines that fail together, or an empty string
 * @param core the member's position among those of its process
 */
public record MemberProfile(
    int minWireVersion,
    int maxWireVersion,
    String applicationVersion,
    List<String> kinds,
    List<String> roles,
    String gatewayUrl,
    long contractDigest,
    boolean hasStore,
    String zone,
    Core core) {
  /** The role of a node that runs actors. A node without it advertises no kinds. */
  public static final String HOST_ROLE = "host";

  public static final List<String> DEFAULT_ROLES = List.of(HOST_ROLE);

  /** Enough for 700 kinds with names of 20 bytes. */
  public static final int MAX_ENCODED_LENGTH = 16 << 10;

  /** The limit on the characters of {@link #zone}. */
  public static final int MAX_ZONE_LENGTH = 255;

  /** The profile of a process without an application. */
  public static final MemberProfile EMPTY = of(List.of(), "", List.of(), /* hasStore= */ false);

  /** The same with the role {@code host}. */
  public static final MemberProfile EMPTY_HOST =
      of(List.of(), "", DEFAULT_ROLES, /* hasStore= */ false);

  public MemberProfile {
    kinds = List.copyOf(new TreeSet<>(kinds));
    roles = List.copyOf(new TreeSet<>(roles));
  }

  /**
   * Returns the profile of a process of this build.
   *
   * @param kinds the kinds that its applications add, which count only with {@link #HOST_ROLE}
   * @throws IllegalArgumentException if it exceeds {@link #MAX_ENCODED_LENGTH}
   */
  public static MemberProfile of(
      List<String> kinds, String applicationVersion, List<String> roles, boolean hasStore) {
    List<String> hosted = roles.contains(HOST_ROLE) ? kinds : List.of();
    MemberProfile profile =
        new MemberProfile(
            WireVersions.OLDEST_ACTIVE,
            WireVersions.NEWEST,
            applicationVersion,
            hosted,
            roles,
            "",
            0,
            hasStore,
            "",
            Core.SINGLE);
    int length = profile.getEncodedLength();
    if (length > MAX_ENCODED_LENGTH) {
      throw new IllegalArgumentException(
          "the kind names, application version and roles take "
              + length
              + " bytes; the limit is "
              + MAX_ENCODED_LENGTH);
    }
    return profile;
  }

  public MemberProfile withProtocol(long digest, int maxVersion) {
    return new MemberProfile(
        minWireVersion,
        maxVersion,
        applicationVersion,
        kinds,
        roles,
        gatewayUrl,
        digest,
        hasStore,
        zone,
        core);
  }

  public MemberProfile withGatewayUrl(String url) {
    return new MemberProfile(
        minWireVersion,
        maxWireVersion,
        applicationVersion,
        kinds,
        roles,
        url,
        contractDigest,
        hasStore,
        zone,
        core);
  }

  public MemberProfile withZone(String newZone) {
    return new MemberProfile(
        minWireVersion,
        maxWireVersion,
        applicationVersion,
        kinds,
        roles,
        gatewayUrl,
        contractDigest,
        hasStore,
        newZone,
        core);
  }

  public MemberProfile withCore(Core newCore) {
    return new MemberProfile(
        minWireVersion,
        maxWireVersion,
        applicationVersion,
        kinds,
        roles,
        gatewayUrl,
        contractDigest,
        hasStore,
        zone,
        newCore);
  }

  /** Reads a profile, and ignores the fields that a later build has appended to it. */
  public static MemberProfile read(WireReader outer) {
    byte[] bytes = outer.readRawBytes(outer.readVarInt("profile length", MAX_ENCODED_LENGTH));
    WireReader reader = new WireReader().wrap(bytes);
    return new MemberProfile(
        reader.readUnsignedByte(),
        reader.readUnsignedByte(),
        reader.readString(),
        reader.readList(WireReader::readString),
        reader.readList(WireReader::readString),
        reader.readString(),
        reader.getRemaining() == 0 ? 0 : reader.readLong(),
        reader.getRemaining() > 0 && reader.readBoolean(),
        reader.getRemaining() == 0 ? "" : reader.readString(),
        reader.getRemaining() == 0 ? Core.SINGLE : Core.read(reader));
  }

  public WireWriter write(WireWriter writer) {
    return writer.writeBytes(encode());
  }

  public int getEncodedLength() {
    return encode().length;
  }

  /** Returns whether the member hosts the kind with {@link ActorKey#getKindId} {@code kindId}. */
  public boolean canHost(int kindId) {
    for (int index = 0; index < kinds.size(); index++) {
      if (ActorKey.computeKindId(kinds.get(index)) == kindId) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the member is one of the {@link Voters} of every view of wire version 6: the
   * first member of a host's process.
   */
  public boolean canVote() {
    return core.index() == 0 && roles.contains(HOST_ROLE);
  }

  public boolean supportsWireVersion(int version) {
    return minWireVersion <= version && version <= maxWireVersion;
  }

  /** Returns whether the process reads {@code version}, also if it may join no view of that one. */
  public boolean canRead(int version) {
    return WireVersions.OLDEST <= version && version <= maxWireVersion;
  }

  private byte[] encode() {
    WireWriter writer = new WireWriter().writeByte(minWireVersion).writeByte(maxWireVersion);
    writer.writeString(applicationVersion);
    writer.writeList(kinds, (kind, output) -> output.writeString(kind));
    writer.writeList(roles, (role, output) -> output.writeString(role));
    writer.writeString(gatewayUrl);
    // Trailing fields with their default values are omitted, as releases without them do.
    boolean hasCore = core.count() > 1;
    boolean hasZone = hasCore || !zone.isEmpty();
    if (contractDigest != 0 || hasStore || hasZone) {
      writer.writeLong(contractDigest);
    }
    if (hasStore || hasZone) {
      writer.writeBoolean(hasStore);
    }
    if (hasZone) {
      writer.writeString(zone);
    }
    return (hasCore ? core.write(writer) : writer).toByteArray();
  }
}
