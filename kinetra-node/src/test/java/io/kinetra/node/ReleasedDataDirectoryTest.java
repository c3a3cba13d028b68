package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.control.recovery.StoredState;
import io.kinetra.node.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The directories of two nodes of a cluster that release 0.1.0 ran and stopped. */
class ReleasedDataDirectoryTest {
  private static final Path FIXTURES = Path.of("src/test/resources/release-0.1.0");
  private static final long CLUSTER_ID = 0xb683e09fa4bab20fL;

  @TempDir Path directory;

  private void copyFixture(String name) throws IOException {
    for (String file : List.of("hint", "lock", "version")) {
      Files.copy(FIXTURES.resolve(name).resolve(file), directory.resolve(file));
    }
  }

  @Test
  void readsEveryField() throws IOException {
    copyFixture("data-directory-1");
    StoredState state = DataDirectory.readState(directory);
    assertThat(state.clusterId()).isEqualTo(CLUSTER_ID);
    assertThat(state.highestViewNumber()).isEqualTo(4);
    assertThat(state.members())
        .extracting(member -> member.address().toString())
        .containsExactly("127.0.0.1:21000", "127.0.0.1:21006");
  }

  @Test
  void continuesTheClusterAboveItsViewsAfterOneRecoverCommand() throws Exception {
    copyFixture("data-directory-0");
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> {})) {
      KinetraNode node = cluster.startNode(0, builder -> builder.dataDirectory(directory));
      node.initialize();
      waitUntil(() -> node.getStatus().blocker().contains("kinetra cluster recover"));

      node.recover();
      waitUntil(node::isReady);
    }
    StoredState state = DataDirectory.readState(directory);
    assertThat(state.clusterId()).isEqualTo(CLUSTER_ID);
    assertThat(state.viewNumber()).isGreaterThan(5);
    assertThat(state.members())
        .singleElement()
        .matches(member -> member.memberId() == state.memberId());
    assertThat(directory.resolve("version")).hasContent("2");
  }
}
