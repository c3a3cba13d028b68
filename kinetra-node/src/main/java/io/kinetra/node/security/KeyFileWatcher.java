package io.kinetra.node.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Supplies the latest valid content of a key file, so that keys rotate without a restart. */
public final class KeyFileWatcher implements Supplier<KeyRing> {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyFileWatcher.class);

  private final Path file;
  private volatile KeyRing keyRing;
  private String lastError = "";

  /** Reads {@code file} for the first time; invalid content is an error here. */
  public KeyFileWatcher(Path file) throws IOException {
    this.file = file;
    keyRing = readSecretKeys(file);
  }

  @Override
  public KeyRing get() {
    return keyRing;
  }

  /** Reads the file again. If it is missing or invalid, the current keys stay in use. */
  public synchronized void reload() {
    try {
      KeyRing latest = readSecretKeys(file);
      lastError = "";
      if (!latest.getFingerprints().equals(keyRing.getFingerprints())) {
        keyRing = latest;
        LOGGER.info("Sending with key {}; accepting keys {}", latest.getPrimary(), latest.keys());
      }
    } catch (IOException | IllegalArgumentException e) {
      if (!e.toString().equals(lastError)) {
        lastError = e.toString();
        LOGGER.warn("Keeping keys {}: {}", keyRing.keys(), e.getMessage());
      }
    }
  }

  private static KeyRing readSecretKeys(Path file) throws IOException {
    KeyRing keyRing = KeyRing.read(file);
    if (keyRing.containsBuiltInKey()) {
      throw new IllegalArgumentException(file + ": the all-zero key is not secret");
    }
    return keyRing;
  }
}
