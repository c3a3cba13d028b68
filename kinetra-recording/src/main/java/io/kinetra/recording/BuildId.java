package io.kinetra.recording;

import io.kinetra.core.control.lifecycle.ControlLoop;
import io.kinetra.core.random.SeededRandom;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Identifies the protocol code: two builds have one id if their core classes are identical. */
public final class BuildId {
  /**
   * The id of a build whose class files cannot be listed; a replay treats it as a different one.
   */
  public static final String UNKNOWN = "unknown";

  /** The id of the running build. */
  public static final String CURRENT =
      compute(ControlLoop.class.getProtectionDomain().getCodeSource());

  private BuildId() {}

  static String compute(@Nullable CodeSource source) {
    if (source == null || source.getLocation() == null) {
      return UNKNOWN;
    }
    URL location = source.getLocation();
    try {
      if (location.getProtocol().equals("file")) {
        return HexFormat.of().toHexDigits(hashPath(Path.of(location.toURI())));
      }
      // A jar within a jar, as in Spring Boot. Its class loader owns the open file.
      return location.openConnection() instanceof JarURLConnection nested
          ? HexFormat.of().toHexDigits(hashJar(nested.getJarFile()))
          : UNKNOWN;
    } catch (IOException | URISyntaxException e) {
      return UNKNOWN;
    }
  }

  private static long hashPath(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      return hashDirectory(path);
    }
    try (ZipFile jar = new ZipFile(path.toFile())) {
      return hashJar(jar);
    }
  }

  private static long hashJar(ZipFile jar) {
    return jar.stream()
        .filter(entry -> isCoreClass(entry.getName()))
        .mapToLong(ZipEntry::getCrc)
        .map(SeededRandom::mix)
        .sum();
  }

  private static long hashDirectory(Path directory) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(directory)) {
      files = paths.filter(path -> isCoreClass(directory.relativize(path).toString())).toList();
    }
    long hash = 0;
    for (Path file : files) {
      CRC32 checksum = new CRC32();
      checksum.update(Files.readAllBytes(file));
      hash += SeededRandom.mix(checksum.getValue());
    }
    return hash;
  }

  private static boolean isCoreClass(String name) {
    return name.endsWith(".class")
        && (name.startsWith("io/kinetra/core/") || name.startsWith("io/kinetra/api/"));
  }
}
