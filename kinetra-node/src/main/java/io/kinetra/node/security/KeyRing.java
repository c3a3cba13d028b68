package io.kinetra.node.security;

import io.kinetra.config.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a node accepts. The first one is the primary, with which it sends. A key file holds
 * one key per line; empty lines and lines that begin with {@code #} are ignored.
 */
public record KeyRing(List<ClusterKey> keys) {
  public static final int MAX_KEY_COUNT = 4;

  /** The publicly known ring that a node accepts only while it is bound to loopback. */
  public static final KeyRing LOOPBACK = new KeyRing(List.of(ClusterKey.BUILT_IN));

  /** Validates the number of keys and that their fingerprints differ. */
  public KeyRing {
    keys = List.copyOf(keys);
    if (keys.isEmpty() || keys.size() > MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "key count=" + keys.size() + " must be between 1 and " + MAX_KEY_COUNT);
    }
    if (keys.stream().mapToInt(ClusterKey::getId).distinct().count() != keys.size()) {
      throw new IllegalArgumentException("keys=" + keys + " must have distinct fingerprints");
    }
  }

  /** Returns a ring with one new random key. */
  public static KeyRing generate() {
    return new KeyRing(List.of(ClusterKey.generate()));
  }

  /**
   * Reads a key file.
   *
   * @throws IllegalArgumentException if the content is invalid; the message names file and line
   */
  public static KeyRing read(Path file) throws IOException {
    List<String> lines = PrivateFiles.readText(file).lines().map(String::strip).toList();
    List<ClusterKey> keys = new ArrayList<>();
    int lineNumber = 0;
    try {
      for (String line : lines) {
        lineNumber++;
        if (!line.isEmpty() && !line.startsWith("#")) {
          keys.add(ClusterKey.parse(line));
        }
      }
      return new KeyRing(keys);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ":" + lineNumber + ": " + e.getMessage(), e);
    }
  }

  /** Atomically replaces {@code file}, which only its owner can read. */
  public void write(Path file) throws IOException {
    write(file, "");
  }

  /** Like {@link #write(Path)}, and appends {@code commentLines}. */
  public void write(Path file, String commentLines) throws IOException {
    String text = keys.stream().map(key -> key.format() + "\n").collect(Collectors.joining());
    PrivateFiles.replace(file, (text + commentLines).getBytes(StandardCharsets.UTF_8));
  }

  public ClusterKey getPrimary() {
    return keys.get(0);
  }

  /** Returns the key with fingerprint {@code keyId}, or null. */
  public @Nullable ClusterKey findKey(int keyId) {
    for (int i = 0; i < keys.size(); i++) {
      if (keys.get(i).getId() == keyId) {
        return keys.get(i);
      }
    }
    return null;
  }

  public boolean containsBuiltInKey() {
    return findKey(ClusterKey.BUILT_IN.getId()) != null;
  }

  /** Returns the fingerprints, the primary's first. */
  public List<String> getFingerprints() {
    return keys.stream().map(ClusterKey::toString).toList();
  }
}
