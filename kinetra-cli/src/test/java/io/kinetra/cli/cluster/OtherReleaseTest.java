package io.kinetra.cli.cluster;

import static io.kinetra.cli.cluster.ClusterCommandTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.support.Release;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class OtherReleaseTest {
  @Test
  void printsTheRelease() {
    assertThat(runCommand(ExitStatus.SUCCESS, "--version"))
        .matches("kinetra \\d+\\.\\d+\\.\\d+\\R");
  }

  @Test
  void namesTheReleaseOfAnOldSeedInACommandAndInANodesBlocker() throws Exception {
    try (ServerSocket oldNode = new ServerSocket(0, 8, InetAddress.getByName("127.0.0.1"));
        EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> {})) {
      new Thread(() -> greetAsOldNode(oldNode)).start();
      String seed = "127.0.0.1:" + oldNode.getLocalPort();
      KinetraNode node = cluster.startNode(0, builder -> builder.seeds(List.of(seed)));

      assertThat(
              runCommand(
                  ExitStatus.FAILURE,
                  "cluster",
                  "recover",
                  "--seeds=" + cluster.getAddress(0) + "," + seed))
          .contains(seed + " runs Kinetra 0.1.0", Release.VERSION);
      EmbeddedCluster.waitUntil(
          () -> node.getStatus().blocker().contains(seed + " runs Kinetra 0.1.0"));
    }
  }

  private static void greetAsOldNode(ServerSocket server) {
    while (true) {
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write(new byte[] {'K', 'A', 'D', 1});
        socket.getInputStream().readAllBytes();
      } catch (IOException e) {
        return;
      }
    }
  }
}
