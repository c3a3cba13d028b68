package io.kinetra.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CollectedFilesTest {
  private static final String NAME = "0000000000-control.krec";
  @TempDir Path directory;

  private void collect(String content) throws IOException {
    assertThat(
            CollectedFiles.addFiles(
                directory, staging -> Files.writeString(staging.resolve(NAME), content)))
        .isOne();
  }

  @Test
  void keepsTheLongestCopyOfEachDisksSegment() throws IOException {
    for (String content :
        List.of("first", "first disk", "second", "third disk", "second disk", "first")) {
      collect(content);
    }
    assertThat(directory.resolve(NAME)).hasContent("first disk");
    assertThat(directory.resolve("disk-2").resolve(NAME)).hasContent("second disk");
    assertThat(directory.resolve("disk-3").resolve(NAME)).hasContent("third disk");
    assertThat(directory.toFile().list()).containsOnly(NAME, "disk-2", "disk-3");
  }

  @Test
  void failedTransferChangesNothing() throws IOException {
    collect("first disk");
    assertThatThrownBy(
            () ->
                CollectedFiles.addFiles(
                    directory,
                    staging -> {
                      Files.writeString(staging.resolve(NAME), "fir");
                      throw new IOException("no space");
                    }))
        .hasMessage("no space");
    assertThat(directory.resolve(NAME)).hasContent("first disk");
    assertThat(directory.toFile().list()).containsOnly(NAME);
  }
}
