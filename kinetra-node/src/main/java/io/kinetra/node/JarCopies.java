package io.kinetra.node;

import io.kinetra.config.PrivateFiles;
import io.kinetra.node.storage.FileTrees;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's private copies of its application's jars. The JVM reads classes when they are first
 * used, so it fails if a deploy has overwritten a jar. Each copy is named after its content, so a
 * second process that is started on the same directory changes none that is in use.
 */
public final class JarCopies {
  private static final Logger LOGGER = LoggerFactory.getLogger(JarCopies.class);
  private static final Pattern CLASS_PATH_ENTRY = Pattern.compile("\\S+");

  private final Path directory;
  private final Map<Path, Path> copiesByOriginal = new LinkedHashMap<>();

  /** Copies {@code jars}, and those that their manifests name, into {@code directory}. */
  public JarCopies(List<Path> jars, Path directory) {
    this.directory = directory;
    jars.forEach(this::addJar);
  }

  /** Returns the class path. An entry that could not be copied stands for itself. */
  public List<Path> getPaths() {
    return copiesByOriginal.values().stream().distinct().toList();
  }

  /** Deletes the copies of earlier processes; the caller must have locked the data directory. */
  public void deleteUnusedCopies() {
    try (Stream<Path> files =
        Files.isDirectory(directory) ? Files.list(directory) : Stream.empty()) {
      for (Path file : files.toList()) {
        if (!copiesByOriginal.containsValue(file)) {
          FileTrees.delete(file);
        }
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the unused jars in {}: {}", directory, e.toString());
    }
  }

  private void addJar(Path jar) {
    Path original = jar.toAbsolutePath().normalize();
    if (copiesByOriginal.putIfAbsent(original, jar) != null || !Files.exists(jar)) {
      return;
    }
    try {
      if (Files.isDirectory(jar)) {
        copiesByOriginal.put(original, copyClasses(jar.toRealPath()));
        return;
      }
      List<Path> libraries = readClassPath(jar);
      copiesByOriginal.put(original, copyJar(jar));
      libraries.stream().filter(Files::exists).forEach(this::addJar);
    } catch (IOException | IllegalArgumentException | NoSuchAlgorithmException e) {
      LOGGER.warn(
          "Cannot copy {} to {}, so it must not be overwritten while the node runs: {}",
          jar,
          directory,
          e.toString());
    }
  }

  private Path copyClasses(Path root) throws IOException {
    PrivateFiles.createDirectories(directory);
    if (directory.toRealPath().startsWith(root)) {
      throw new IOException("it contains the data directory");
    }
    Path copy = directory.resolve("classes-" + UUID.randomUUID());
    FileTrees.copy(root, copy);
    return copy;
  }

  private Path copyJar(Path jar) throws IOException, NoSuchAlgorithmException {
    PrivateFiles.createDirectories(directory);
    Path temporaryFile = Files.createTempFile(directory, null, null);
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    try (InputStream content = new DigestInputStream(Files.newInputStream(jar), digest)) {
      Files.copy(content, temporaryFile, StandardCopyOption.REPLACE_EXISTING);
      String name = HexFormat.of().formatHex(digest.digest(), 0, 8) + "-" + jar.getFileName();
      return Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static List<Path> readClassPath(Path jar) throws IOException {
    try (JarFile file = new JarFile(jar.toFile())) {
      Manifest manifest = Objects.requireNonNullElseGet(file.getManifest(), Manifest::new);
      String entries = manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
      return CLASS_PATH_ENTRY
          .matcher(Objects.requireNonNullElse(entries, ""))
          .results()
          .map(entry -> jar.toUri().resolve(entry.group()))
          .filter(uri -> "file".equals(uri.getScheme()))
          .map(Path::of)
          .toList();
    }
  }
}
