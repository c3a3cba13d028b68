package io.kinetra.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyRingTest {
  @TempDir Path directory;

  @Test
  void writesAPrivateFileAndReadsItAfterAnEditorChangedIt() throws IOException {
    Path file = directory.resolve("key");
    KeyRing keys = KeyRing.generate();
    keys.write(file);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    Files.writeString(
        file, "\uFEFF# production\r\n\r\n  " + Files.readString(file).strip() + " \r\n");
    assertThat(KeyRing.read(file).getFingerprints()).isEqualTo(keys.getFingerprints());
  }

  @Test
  void namesTheBadLineWithoutQuotingIt() throws IOException {
    Path file = Files.writeString(directory.resolve("key"), "# comment\nhunter2\n");
    assertThatThrownBy(() -> KeyRing.read(file))
        .hasMessageStartingWith(file + ":2: ")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void watcherKeepsItsKeysWhileTheFileIsInvalid() throws IOException {
    Path file = directory.resolve("key");
    KeyRing first = KeyRing.generate();
    first.write(file);
    KeyFileWatcher watcher = new KeyFileWatcher(file);
    Files.writeString(file, "");
    watcher.reload();
    KeyRing.LOOPBACK.write(file);
    watcher.reload();
    assertThat(watcher.get().getFingerprints()).isEqualTo(first.getFingerprints());
    KeyRing second = KeyRing.generate();
    second.write(file);
    watcher.reload();
    assertThat(watcher.get().getFingerprints()).isEqualTo(second.getFingerprints());
  }
}
