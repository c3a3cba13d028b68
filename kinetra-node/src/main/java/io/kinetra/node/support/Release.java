package io.kinetra.node.support;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The release of Kinetra that this process runs. */
public final class Release {
  /** The version of the artifacts, such as {@code 0.2.0}. */
  public static final String VERSION = readVersion();

  private Release() {}

  private static String readVersion() {
    try (InputStream input = Release.class.getResourceAsStream("release.txt")) {
      return input == null
          ? "unknown"
          : new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
