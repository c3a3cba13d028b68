package io.kinetra.testkit;

import io.kinetra.api.Codec;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaComparison;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * Checks that the releases of a message or state type, from {@code Codecs.forType}, can coexist.
 */
public final class SchemaAssertions {
  /** Set to {@code true}, it lets {@link #assertCompatibleWithHistory} append to its file. */
  public static final String RECORD_PROPERTY = "kinetra.record_schemas";

  private SchemaAssertions() {}

  /**
   * Fails unless {@code newer} can use every value of {@code older}, and {@code older} misreads
   * none of {@code newer}.
   *
   * @return the values of {@code newer} that {@code older} refuses, as after a rollback
   */
  public static List<String> assertCompatible(Codec<?> older, Codec<?> newer) {
    return compareSchemas(getSchema(older), getSchema(newer));
  }

  /**
   * Like {@link #assertCompatible}, against every schema in {@code file}, which belongs in version
   * control. It also fails while the file lacks the current schema; {@link #RECORD_PROPERTY} adds
   * it.
   */
  public static void assertCompatibleWithHistory(Path file, Codec<?> codec) throws IOException {
    List<String> lines = new ArrayList<>(Files.exists(file) ? Files.readAllLines(file) : List.of());
    Schema schema = getSchema(codec);
    boolean isRecorded = false;
    for (String line : lines) {
      String digits = line.replace("\uFEFF", "").strip();
      if (!digits.isEmpty()) {
        byte[] bytes = HexFormat.of().parseHex(digits);
        compareSchemas(Schema.fromBytes(bytes), schema);
        isRecorded |= Arrays.equals(bytes, schema.toBytes());
      }
    }
    if (isRecorded) {
      return;
    }
    if (!Boolean.getBoolean(RECORD_PROPERTY)) {
      throw new AssertionError(
          file
              + " lacks the current schema; run once with -D"
              + RECORD_PROPERTY
              + "=true and commit the file");
    }
    lines.add(HexFormat.of().formatHex(schema.toBytes()));
    Files.createDirectories(file.toAbsolutePath().getParent());
    Files.write(file, lines);
  }

  private static List<String> compareSchemas(Schema older, Schema newer) {
    SchemaComparison upgrade = new SchemaComparison(older, newer);
    List<String> problems = new ArrayList<>(upgrade.getConflicts());
    problems.addAll(upgrade.getRestrictions());
    if (!problems.isEmpty()) {
      throw new AssertionError(
          "the newer release cannot read the older one's values: " + String.join("; ", problems));
    }
    return new SchemaComparison(newer, older).getRestrictions();
  }

  private static Schema getSchema(Codec<?> codec) {
    if (codec instanceof Schema.Provider provider) {
      return provider.getSchema();
    }
    throw new IllegalArgumentException("only a codec from Codecs.forType has a schema");
  }
}
