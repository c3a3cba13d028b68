package io.kinetra.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFileTest {
  @TempDir Path directory;

  @Test
  void opensAKeyFileOfRelease010() throws Exception {
    Path file = Path.of("src/test/resources/release-0.1.0/rotating.key");
    assertThat(KeyRing.read(file).getFingerprints()).containsExactly("beb38b", "a4003f");
    KeyRing.read(file).write(directory.resolve("copy.key"));
    assertThat(directory.resolve("copy.key")).hasSameBinaryContentAs(file);
  }

  @Test
  void keepsTheLinkAndTheGroupsReadPermissionWhenRewritten() throws Exception {
    Path file = directory.resolve("cluster.key");
    KeyRing.generate().write(file);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    KeyRing keys = KeyRing.generate();

    keys.write(Files.createSymbolicLink(directory.resolve("link.key"), file));

    assertThat(KeyRing.read(file).getFingerprints()).isEqualTo(keys.getFingerprints());
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r-----");
  }

  @Test
  void keepsItsOwnerWhenRootRewritesIt() throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can give a file away");
    Path file = directory.resolve("cluster.key");
    KeyRing.generate().write(file);
    Files.setAttribute(file, "unix:uid", 10_001);
    Files.setAttribute(file, "unix:gid", 10_002);

    KeyRing.generate().write(file);

    assertThat(Files.readAttributes(file, "unix:uid,gid"))
        .isEqualTo(Map.of("uid", 10_001, "gid", 10_002));
  }
}
