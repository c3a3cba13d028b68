package io.kinetra.core.model;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a member can run and speak, fixed for its process. It is immutable, and a view stores equal
 * profiles once.
 */
public final class MemberProfile {
  /** The oldest wire version that this build supports. */
  public static final int OLDEST_WIRE_VERSION = 4;

  /** The role of a node that runs actors. A node without it advertises no kinds. */
  public static final String HOST_ROLE = "host";

  public static final List<String> DEFAULT_ROLES = List.of(HOST_ROLE);

  /** Enough for 700 kinds with names of 20 bytes. */
  public static final int MAX_ENCODED_LENGTH = 16 << 10;

  /** The profile of a process without an application. */
  public static final MemberProfile EMPTY = of(List.of(), "", List.of(), /* hasStore= */ false);

  private final List<String> kinds;
  private final int[] sortedKindIds;
  private final String applicationVersion;
  private final List<String> roles;
  private final String gatewayUrl;
  private final int minWireVersion;
  private final int maxWireVersion;
  private final long contractDigest;
  private final boolean hasStore;
  private final byte[] encoded;
  private final int hash;

  private MemberProfile(
      Collection<String> kinds,
      String applicationVersion,
      Collection<String> roles,
      String gatewayUrl,
      int minWireVersion,
      int maxWireVersion,
      long contractDigest,
      boolean hasStore) {
    this.hasStore = hasStore;
    this.contractDigest = contractDigest;
    this.kinds = List.copyOf(new TreeSet<>(kinds));
    sortedKindIds = this.kinds.stream().mapToInt(ActorKey::computeKindId).sorted().toArray();
    this.applicationVersion = applicationVersion;
    this.roles = List.copyOf(new TreeSet<>(roles));
    this.gatewayUrl = gatewayUrl;
    this.minWireVersion = minWireVersion;
    this.maxWireVersion = maxWireVersion;
    WireWriter writer = new WireWriter().writeByte(minWireVersion).writeByte(maxWireVersion);
    writer.writeString(applicationVersion);
    writer.writeList(this.kinds, (kind, output) -> output.writeString(kind));
    writer.writeList(this.roles, (role, output) -> output.writeString(role));
    writer.writeString(gatewayUrl);
    if (contractDigest != 0 || hasStore) {
      writer.writeLong(contractDigest);
    }
    encoded = (hasStore ? writer.writeBoolean(true) : writer).toByteArray();
    hash = Arrays.hashCode(encoded);
  }

  /**
   * Returns the profile of a process of this build.
   *
   * @param kinds the kinds that its applications add, which count only with {@link #HOST_ROLE}
   * @throws IllegalArgumentException if it exceeds {@link #MAX_ENCODED_LENGTH}
   */
  public static MemberProfile of(
      Collection<String> kinds,
      String applicationVersion,
      Collection<String> roles,
      boolean hasStore) {
    MemberProfile profile =
        new MemberProfile(
            roles.contains(HOST_ROLE) ? kinds : List.of(),
            applicationVersion,
            roles,
            "",
            OLDEST_WIRE_VERSION,
            OLDEST_WIRE_VERSION,
            0,
            hasStore);
    if (profile.encoded.length > MAX_ENCODED_LENGTH) {
      throw new IllegalArgumentException(
          "the kind names, application version and roles take "
              + profile.encoded.length
              + " bytes; the limit is "
              + MAX_ENCODED_LENGTH);
    }
    return profile;
  }

  /** Returns this profile with a result of {@link Contract#computeDigest} and a newest version. */
  public MemberProfile withProtocol(long digest, int maxVersion) {
    return new MemberProfile(
        kinds, applicationVersion, roles, gatewayUrl, minWireVersion, maxVersion, digest, hasStore);
  }

  /** Returns this profile with the template of the URL at which clients reach the member. */
  public MemberProfile withGatewayUrl(String template) {
    return new MemberProfile(
        kinds,
        applicationVersion,
        roles,
        template,
        minWireVersion,
        maxWireVersion,
        contractDigest,
        hasStore);
  }

  /** Reads a profile, and ignores the fields that a later build has appended to it. */
  public static MemberProfile read(WireReader outer) {
    byte[] bytes = outer.readBytes();
    if (bytes.length > MAX_ENCODED_LENGTH) {
      throw new MalformedMessageException(
          "profile length=" + bytes.length + " must be <= " + MAX_ENCODED_LENGTH);
    }
    WireReader reader = new WireReader().wrap(bytes);
    int minWireVersion = reader.readUnsignedByte();
    int maxWireVersion = reader.readUnsignedByte();
    String applicationVersion = reader.readString();
    return new MemberProfile(
        reader.readList(WireReader::readString),
        applicationVersion,
        reader.readList(WireReader::readString),
        reader.readString(),
        minWireVersion,
        maxWireVersion,
        reader.getRemaining() == 0 ? 0 : reader.readLong(),
        reader.getRemaining() > 0 && reader.readBoolean());
  }

  public WireWriter write(WireWriter writer) {
    return writer.writeBytes(encoded);
  }

  public int getEncodedLength() {
    return encoded.length;
  }

  /** Returns the sorted names of the kinds that the member hosts. */
  public List<String> getKinds() {
    return kinds;
  }

  /** Returns whether the member hosts the kind with {@link ActorKey#getKindId} {@code kindId}. */
  public boolean canHost(int kindId) {
    return Arrays.binarySearch(sortedKindIds, kindId) >= 0;
  }

  /** Returns the version that the application states, or an empty string. */
  public String getApplicationVersion() {
    return applicationVersion;
  }

  /** Returns the sorted roles. */
  public List<String> getRoles() {
    return roles;
  }

  /** Returns the template of the member's gateway URL, or an empty string. */
  public String getGatewayUrl() {
    return gatewayUrl;
  }

  public long getContractDigest() {
    return contractDigest;
  }

  public boolean hasStore() {
    return hasStore;
  }

  public int getMinWireVersion() {
    return minWireVersion;
  }

  public int getMaxWireVersion() {
    return maxWireVersion;
  }

  public boolean supportsWireVersion(int version) {
    return minWireVersion <= version && version <= maxWireVersion;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MemberProfile profile
        && hash == profile.hash
        && Arrays.equals(encoded, profile.encoded);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return "kinds="
        + kinds
        + " applicationVersion="
        + applicationVersion
        + " roles="
        + roles
        + " wireVersions="
        + minWireVersion
        + ".."
        + maxWireVersion;
  }
}
