package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.control.recovery.StoredState;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.node.storage.DataDirectory;
import io.kinetra.node.storage.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The directories of clusters that release 0.1.0 (format 1), build 5c0f94f (format 2) and release
 * 0.3.0 ran.
 */
class ReleasedDataDirectoryTest {
  private static final Path FIXTURES = Path.of("src/test/resources/release-0.1.0");
  private static final long CLUSTER_ID = 0xb683e09fa4bab20fL;
  private static final Path FORMAT_2_FIXTURES = Path.of("src/test/resources/data-directories-2");
  private static final long FORMAT_2_CLUSTER_ID = -129_575_544_037_870_647L;

  /** Of four nodes, the last was killed and evicted, and the others then stopped together. */
  private static final Path FULL_STOP_FIXTURES =
      Path.of("src/test/resources/release-0.3.0/full-stop");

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
    assertThat(directory.resolve("version")).hasContent("3");
  }

  @Test
  void readsEveryFieldOfFormat2() throws IOException {
    StoredState state = DataDirectory.readState(FORMAT_2_FIXTURES.resolve("node-1"));
    ViewHistory history =
        new ViewHistory(new ViewHistory.FencedView(View.EMPTY, 0), state.lastSteps());
    List<ViewDelta> deltas =
        IntStream.range(1, 10)
            .mapToObj(number -> history.findDelta(history.findRef(number)))
            .toList();

    assertThat(List.of(state.clusterId(), state.memberId(), state.lockId()))
        .containsExactly(
            FORMAT_2_CLUSTER_ID, -3_995_169_271_184_764_965L, -2_594_323_099_352_403_372L);
    assertThat(List.of(state.highestViewNumber(), state.viewNumber(), state.joinId()))
        .containsExactly(10, 10, 1_154_088_577);
    assertThat(state.members())
        .extracting(member -> member.address().toString())
        .containsExactly(
            "127.0.0.1:14866", "127.0.0.1:14869", "127.0.0.1:14872", "127.0.0.1:14875");
    assertThat(state.members()).extracting(MemberRecord::memberId).contains(state.memberId());
    assertThat(deltas).flatExtracting(ViewDelta::evictedSlots).containsExactly(1, 4, 2, 3);
    assertThat(deltas)
        .flatExtracting(ViewDelta::admissions)
        .extracting(admission -> admission.slot())
        .containsExactly(1, 4, 2, 3);
    assertThat(deltas).flatExtracting(ViewDelta::leftSlots).containsExactly(1);
  }

  @Test
  void recoversTheClusterOfFormat2WithoutACommand() throws Exception {
    FileTrees.copy(FORMAT_2_FIXTURES, directory.resolve("copy"));
    try (EmbeddedCluster cluster = new EmbeddedCluster(4, builder -> {})) {
      List<KinetraNode> nodes = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        Path dataDirectory = directory.resolve("copy/node-" + index);
        nodes.add(cluster.startNode(index, builder -> builder.dataDirectory(dataDirectory)));
      }
      waitUntil(() -> nodes.stream().allMatch(KinetraNode::isReady));
    }
    StoredState state = DataDirectory.readState(directory.resolve("copy/node-1"));
    assertThat(state.clusterId()).isEqualTo(FORMAT_2_CLUSTER_ID);
    assertThat(state.highestViewNumber()).isGreaterThan(10);
  }

  @Test
  void readsTheMembersOfAFullStopOfRelease030() {
    StoredState state = DataDirectory.readState(FULL_STOP_FIXTURES.resolve("node-0"));

    assertThat(state.clusterId()).isEqualTo(0x908406a351da7897L);
    assertThat(state.members())
        .extracting(member -> member.address().toString())
        .containsExactly("127.0.0.1:21000", "127.0.0.1:21003", "127.0.0.1:21006");
    assertThat(state.lostAddresses())
        .extracting(Object::toString)
        .containsExactly("127.0.0.1:21009");
  }

  @Test
  void keepsAHintOfRelease030WhenItIsWrittenInFormat3() throws IOException {
    StoredState state = DataDirectory.readState(FULL_STOP_FIXTURES.resolve("node-1"));

    byte[] bytes = state.encode();

    assertThat(bytes[0]).isEqualTo((byte) 3);
    assertThat(state.members()).hasSize(3);
    assertThat(StoredState.decode(bytes)).usingRecursiveComparison().isEqualTo(state);
  }

  @Test
  void continuesAFullStopOfRelease030WithWireVersion6() throws Exception {
    FileTrees.copy(FULL_STOP_FIXTURES, directory.resolve("copy"));
    Path versionFile = directory.resolve("copy/node-0/version");
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> {})) {
      List<KinetraNode> nodes = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        Path dataDirectory = directory.resolve("copy/node-" + index);
        nodes.add(cluster.startNode(index, builder -> builder.dataDirectory(dataDirectory)));
      }
      waitUntil(() -> nodes.stream().allMatch(KinetraNode::isReady));
      waitUntil(() -> DataDirectory.readState(versionFile.getParent()).wireVersion() == 6);
    }
    assertThat(versionFile).hasContent("3");
    new DataDirectory(versionFile.getParent()).close();
    assertThat(versionFile).hasContent("3");
    assertThat(DataDirectory.readState(versionFile.getParent()).clusterId())
        .isEqualTo(0x908406a351da7897L);
  }
}
