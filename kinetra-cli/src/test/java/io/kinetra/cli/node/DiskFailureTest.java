package io.kinetra.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskFailureTest {
  @Test
  void tellsAFullDiskFromAWrongPath(@TempDir Path directory) throws IOException {
    String validPath = directory.resolve("data").toString();
    String pathThroughFile = Files.createFile(directory.resolve("file")).resolve("data").toString();

    assertThat(
            NodeCommand.isDiskFailure(
                new FileSystemException(validPath, null, "No space left on device")))
        .isTrue();
    assertThat(NodeCommand.isDiskFailure(new AccessDeniedException(validPath))).isFalse();
    assertThat(
            NodeCommand.isDiskFailure(
                new FileSystemException(pathThroughFile, null, "Not a directory")))
        .isFalse();
  }
}
