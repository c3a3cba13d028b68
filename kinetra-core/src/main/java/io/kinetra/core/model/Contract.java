package io.kinetra.core.model;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaComparison;
import io.kinetra.core.codec.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something on which the members that have it must agree, such as the message type of a kind.
 *
 * @param content an encoded {@link Schema}, or else UTF-8 text that must be equal
 */
public record Contract(String name, boolean isSchema, byte[] content) {
  /** One contract must fit in a control message; this is about 6,000 record components. */
  public static final int MAX_LENGTH = 96 << 10;

  /** Returns a hash of {@code contracts}, which is 0 if there are none. */
  public static long computeDigest(List<Contract> contracts) {
    WireWriter writer = new WireWriter();
    contracts.forEach(contract -> contract.write(writer));
    return contracts.isEmpty() ? 0 : Hashing.komihash5_0().hashBytesToLong(writer.toByteArray());
  }

  public void write(WireWriter writer) {
    writer.writeString(name).writeBoolean(isSchema).writeBytes(content);
  }

  /** Returns why this contract excludes a member's contract of the same name, or null. */
  public @Nullable String findConflict(Contract members) {
    if (Arrays.equals(content, members.content)) {
      return null;
    } else if (!isSchema || !members.isSchema) {
      return name
          + " is "
          + new String(content, StandardCharsets.UTF_8)
          + " here and "
          + new String(members.content, StandardCharsets.UTF_8)
          + " there";
    }
    List<String> conflicts =
        new SchemaComparison(Schema.fromBytes(members.content), Schema.fromBytes(content))
            .getConflicts();
    return conflicts.isEmpty() ? null : "this node would misread " + name + ": " + conflicts.get(0);
  }
}
