package io.kinetra.cli.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.replay.Replay;
import io.kinetra.trace.RunDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes on this machine record its boot id, unless their clock is replaced. */
@EnabledOnOs(OS.LINUX)
class SharedClockTest {
  @TempDir Path directory;

  @Test
  void givesOneClockToTheNodesThatReadTheKernelsClock() throws Exception {
    Path recordings = directory.resolve("recordings");
    AtomicInteger nodeCount = new AtomicInteger();
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, registry -> {})) {
      List<KinetraNode> nodes =
          cluster.startAll(
              builder -> {
                int node = nodeCount.getAndIncrement();
                builder.recordingDirectory(recordings.resolve("node-" + node));
                return node == 2 ? builder.clock(System::nanoTime) : builder;
              });
      nodes.forEach(KinetraNode::close);
    }
    Path output = directory.resolve("replay");

    new Replay(List.of(recordings), message -> {}).run(output, List.of());

    assertThat(new RunDirectory(output).readManifest().checks().clockIndexes())
        .containsExactly(0, 0, 2);
  }
}
