package io.kinetra.recording;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildIdTest {
  private static String computeId(String url) throws Exception {
    return BuildId.compute(new CodeSource(URI.create(url).toURL(), new CodeSigner[0]));
  }

  @Test
  void givesAJarBehindAJarUrlTheIdOfItsFile(@TempDir Path directory) throws Exception {
    Path jar = directory.resolve("core.jar");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry("io/kinetra/core/A.class"));
      output.write(1);
    }

    assertThat(computeId("jar:" + jar.toUri() + "!/"))
        .isEqualTo(computeId(jar.toUri().toString()))
        .isNotEqualTo(BuildId.UNKNOWN);
  }
}
