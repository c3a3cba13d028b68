package io.kinetra.cli.replay;

import static io.kinetra.cli.trace.Commands.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.cli.trace.Commands.Result;
import io.kinetra.node.EmbeddedCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CollectCommandTest {
  @TempDir Path directory;

  @Test
  void neverMixesTwoDeployments() throws Exception {
    try (EmbeddedCluster live = startDeployment("live");
        EmbeddedCluster staging = startDeployment("staging")) {
      String seeds = live.getAddress(0) + "," + staging.getAddress(0);
      Path output = directory.resolve("output");

      Result ambiguous = execute("recordings", "collect", "--seeds", seeds, "--output", output);
      assertThat(ambiguous.status()).isEqualTo(ExitStatus.FAILURE);
      assertThat(ambiguous.err()).contains("different values of cluster_name");

      Path config =
          Files.writeString(
              directory.resolve("live.yaml"), "cluster_name: live\nseeds: [" + seeds + "]");
      Object[] arguments = {"recordings", "collect", "--config", config, "--output", output};
      // The first segments reach the disk asynchronously.
      EmbeddedCluster.waitUntil(() -> execute(arguments).status() == ExitStatus.SUCCESS);
      assertThat(execute(arguments).err()).contains("skipped: " + staging.getAddress(0));
      assertThat(output.toFile().list()).containsExactly(live.getAddress(0).replace(':', '-'));
    }
  }

  @Test
  void collectsTheMembersOfEachSeedsView() throws Exception {
    try (EmbeddedCluster first = startSide("first");
        EmbeddedCluster second = startSide("second")) {
      String seeds = first.getAddress(0) + "," + second.getAddress(0);
      Path output = directory.resolve("output");
      Object[] arguments = {"recordings", "collect", "--seeds", seeds, "--output", output};

      EmbeddedCluster.waitUntil(() -> execute(arguments).status() == ExitStatus.SUCCESS);

      assertThat(output.toFile().list()).hasSize(4);
    }
  }

  private EmbeddedCluster startSide(String name) throws Exception {
    EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> {});
    AtomicInteger index = new AtomicInteger();
    cluster.startAll(
        builder -> builder.dataDirectory(directory.resolve(name + index.getAndIncrement())));
    return cluster;
  }

  private EmbeddedCluster startDeployment(String name) throws Exception {
    EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> {});
    cluster.startAll(builder -> builder.clusterName(name).dataDirectory(directory.resolve(name)));
    return cluster;
  }
}
