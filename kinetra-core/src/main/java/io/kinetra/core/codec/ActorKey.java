package io.kinetra.core.codec;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The cluster-wide identity of a name. Wire layout: kind id (int32), length (uint8), UTF-8 bytes.
 */
public final class ActorKey {
  public static final int MAX_NAME_LENGTH = 255;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final int kindId;
  private final byte[] name;
  private final long hash;

  private ActorKey(int kindId, byte[] name) {
    this.kindId = kindId;
    this.name = name;
    this.hash = HASHER.hashBytesToLong(name) + kindId * 0x9E3779B97F4A7C15L;
  }

  /** Creates a key; the name must be 1 to {@link #MAX_NAME_LENGTH} bytes of well-formed UTF-8. */
  public static ActorKey of(String kindName, String actorName) {
    byte[] name = actorName.getBytes(StandardCharsets.UTF_8);
    if (name.length == 0 || name.length > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "actor name length=" + name.length + " bytes must be between 1 and " + MAX_NAME_LENGTH);
    }
    // The encoder replaces an unpaired surrogate with '?', which would merge distinct names.
    for (int i = 0; i < actorName.length(); i++) {
      if (Character.isSurrogate(actorName.charAt(i))) {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(actorName)) {
          throw new IllegalArgumentException("actor name contains an unpaired surrogate");
        }
        break;
      }
    }
    return new ActorKey(computeKindId(kindName), name);
  }

  /** Returns the wire id of a kind; {@code String.hashCode} is fixed by its specification. */
  public static int computeKindId(String kindName) {
    return kindName.hashCode();
  }

  public static ActorKey read(WireReader reader) {
    int kindId = reader.readInt();
    return new ActorKey(kindId, reader.readRawBytes(reader.readUnsignedByte()));
  }

  public void write(WireWriter writer) {
    writer.writeInt(kindId).writeByte(name.length).writeRawBytes(name, 0, name.length);
  }

  public int getKindId() {
    return kindId;
  }

  public String getName() {
    return new String(name, StandardCharsets.UTF_8);
  }

  /** Returns a 64-bit hash of kind and name that is the same on every node. */
  public long getHash() {
    return hash;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ActorKey key
        && hash == key.hash
        && kindId == key.kindId
        && Arrays.equals(name, key.name);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  @Override
  public String toString() {
    return getName();
  }
}
