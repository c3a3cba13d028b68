package io.kinetra.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path path;

  @Test
  void keepsTheLatestHintAndIgnoresADamagedOne() throws IOException {
    try (DataDirectory directory = new DataDirectory(path)) {
      assertThat(directory.readHint()).isEmpty();
      for (byte value = 0; value <= 100; value++) {
        directory.storeHint(new byte[] {value, 7});
      }
    }
    try (DataDirectory directory = new DataDirectory(path)) {
      assertThat(directory.readHint()).containsExactly(100, 7);
      byte[] content = Files.readAllBytes(path.resolve("hint"));
      content[content.length - 1]++;
      Files.write(path.resolve("hint"), content);
      assertThat(directory.readHint()).isEmpty();
    }
  }

  @Test
  void refusesASecondNodeAndAnotherFormat() throws IOException {
    DataDirectory first = new DataDirectory(path);
    assertThatThrownBy(() -> new DataDirectory(path))
        .hasMessageContaining("in use by another node");
    first.close();
    Files.writeString(path.resolve("version"), "2\n");
    assertThatThrownBy(() -> new DataDirectory(path)).hasMessageContaining("must contain 1");
  }

  @Test
  void continuesWhenTheHintCannotBeWritten() throws IOException {
    Files.createDirectories(path.resolve("hint/blocked"));
    try (DataDirectory directory = new DataDirectory(path)) {
      directory.storeHint(new byte[] {1});
      assertThat(directory.readHint()).isEmpty();
    }
    assertThat(path.toFile().list()).containsExactlyInAnyOrder("hint", "lock", "version");
  }
}
