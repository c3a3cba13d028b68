package io.kinetra.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.cli.KinetraCommand;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.model.NodeAddress;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class CoresCommandTest {
  @TempDir Path directory;

  private String runCommand(int expectedStatus, String commandLine) {
    StringWriter output = new StringWriter();
    int status =
        KinetraCommand.execute(
            new PrintWriter(output), new PrintWriter(output), commandLine.split(" ", -1));
    assertThat(status).as("%s", output).isEqualTo(expectedStatus);
    return output.toString();
  }

  private String runClusterCommand(int expectedStatus, String commandLine) {
    return runCommand(expectedStatus, "cluster " + commandLine + " --dir=" + directory);
  }

  private List<Integer> listCoreCounts() throws IOException {
    return new ObjectMapper()
        .readTree(runClusterCommand(ExitStatus.SUCCESS, "status --json"))
        .path("members")
        .valueStream()
        .map(member -> member.path("core_count").asInt())
        .toList();
  }

  private String findSecondCore(int index) throws Exception {
    NodeAddress first =
        NodeAddress.parse(
            new ObjectMapper()
                .readTree(runClusterCommand(ExitStatus.SUCCESS, "status --json"))
                .path("members")
                .valueStream()
                .map(member -> member.path("address").asText())
                .sorted()
                .toList()
                .get(index));
    return first.withPort(first.port() + 2).toString();
  }

  @Test
  void operatesANodeOfSeveralCoresAsOne() throws Exception {
    try {
      assertThat(
              runClusterCommand(
                  ExitStatus.SUCCESS, "up --nodes=2 --base-port=0 --set=config.node.cores=3"))
          .contains("2 members");
      assertThat(listCoreCounts()).containsExactly(3, 3);

      Path recordings = directory.resolve("collected");
      runCommand(
          ExitStatus.SUCCESS, "recordings collect --output=" + recordings + " --dir=" + directory);
      assertThat(
              runCommand(
                  ExitStatus.SUCCESS,
                  "replay " + recordings + " --output=" + directory.resolve("replayed")))
          .contains("6 processes");

      assertThat(runClusterCommand(ExitStatus.BAD_INPUT, "restart --set=config.node.cores=64"))
          .contains("needs more ports");
      runClusterCommand(
          ExitStatus.SUCCESS,
          "restart " + findSecondCore(1) + " --watch=0s --set=config.node.cores=2");
      assertThat(listCoreCounts()).containsExactlyInAnyOrder(3, 2);

      Path later = directory.resolve("collected-later");
      runCommand(
          ExitStatus.SUCCESS, "recordings collect --output=" + later + " --dir=" + directory);
      try (Stream<Path> paths = Files.walk(later)) {
        assertThat(paths.filter(path -> path.endsWith("core-2"))).hasSize(2);
      }

      assertThat(runClusterCommand(ExitStatus.SUCCESS, "drain " + findSecondCore(1)))
          .contains("has left the cluster");
      assertThat(listCoreCounts()).containsExactly(3);
    } finally {
      runClusterCommand(ExitStatus.SUCCESS, "down");
    }
  }
}
