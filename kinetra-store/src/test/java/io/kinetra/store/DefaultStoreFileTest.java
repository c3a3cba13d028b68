package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.NodeEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DefaultStoreFileTest {
  @TempDir Path root;

  private DefaultStoreFile startNode(long clusterId, String dataDirectory, String workingDirectory)
      throws IOException {
    return new DefaultStoreFile(
        new NodeEnvironment(
            dataDirectory == null ? null : Files.createDirectories(root.resolve(dataDirectory)),
            true,
            () -> clusterId),
        Files.createDirectories(root.resolve(workingDirectory)),
        root);
  }

  private Path createFile(String directory) throws IOException {
    return Files.createFile(
            Files.createDirectories(root.resolve(directory)).resolve(DefaultStoreFile.FILE_NAME))
        .toRealPath();
  }

  @Test
  void givesOneFileToAClusterWhateverItsNodesDirectoriesAre() throws IOException {
    Path file = startNode(1, "a/data", "checkout-1").resolveFile();

    assertThat(file).hasParent(root.toRealPath().resolve("a"));
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(startNode(1, "b/data", "checkout-2").resolveFile()).isEqualTo(file);
    assertThat(startNode(1, null, "checkout-3").resolveFile()).isEqualTo(file);
    assertThat(root.resolve("checkout-1")).isEmptyDirectory();
    assertThat(startNode(2, "c/data", "checkout-1").resolveFile()).isNotEqualTo(file);
  }

  @Test
  void keepsTheFileWhenAnotherNodeFoundsTheClusterAnew() throws IOException {
    Path file = startNode(1, "a/data", "checkout").resolveFile();
    startNode(1, "b/data", "checkout").resolveFile();

    assertThat(startNode(2, "b/data", "elsewhere").resolveFile()).isEqualTo(file);
    assertThat(startNode(2, "a/other-data", "elsewhere").resolveFile()).isEqualTo(file);
  }

  @Test
  void adoptsTheFileOfTheWorkingDirectoryForGood() throws IOException {
    Path existing = createFile("checkout");

    assertThat(startNode(1, "cluster/node-0", "checkout").resolveFile()).isEqualTo(existing);
    assertThat(startNode(2, "cluster/node-1", "elsewhere").resolveFile()).isEqualTo(existing);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(existing)))
        .isEqualTo("rw-------");

    Files.delete(existing);
    assertThatThrownBy(() -> startNode(2, "cluster/node-1", "elsewhere").resolveFile())
        .hasMessageContaining(existing + ", which no longer exists");
  }

  @Test
  void namesBothOfTwoFiles() throws IOException {
    Path first = startNode(1, "a/data", "empty").resolveFile();
    Path second = createFile("checkout");

    assertThatThrownBy(() -> startNode(1, "a/data", "checkout"))
        .hasMessageContainingAll(first.toString(), second.toString());
    assertThatThrownBy(() -> startNode(1, "b/data", "checkout").resolveFile())
        .hasMessageContainingAll(first.toString(), second.toString());
  }

  @Test
  void refusesANodeBeyondLoopback() throws IOException {
    Path existing = createFile("checkout");

    assertThatThrownBy(
            () ->
                new DefaultStoreFile(
                    new NodeEnvironment(null, false, () -> 1), existing.getParent(), root))
        .hasMessageContainingAll("KINETRA_STORE_URL", existing.toString());
  }

  @Test
  void startsNoEmptyStoreForAClusterOfTheFirstRelease() throws IOException {
    NodeEnvironment node =
        new NodeEnvironment(root.resolve("cluster/data"), true, () -> 1, () -> 0, true);
    Path file = createFile("checkout");

    assertThatThrownBy(() -> new DefaultStoreFile(node, root.resolve("elsewhere"), root))
        .hasMessageContaining("start once from that directory");
    assertThat(new DefaultStoreFile(node, file.getParent(), root).resolveFile()).isEqualTo(file);
  }

  @Test
  void followsAClusterDirectoryThatHasMoved() throws IOException {
    startNode(1, "a/data", "checkout").resolveFile();
    Path moved = Files.move(root.resolve("a"), root.resolve("moved")).toRealPath();

    assertThat(startNode(1, "moved/data", "checkout").resolveFile()).hasParent(moved);
    assertThat(startNode(1, "b/data", "checkout").resolveFile()).hasParent(moved);
  }
}
