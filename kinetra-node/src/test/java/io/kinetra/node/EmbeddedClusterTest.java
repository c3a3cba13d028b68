package io.kinetra.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.NodeEnvironment;
import io.kinetra.api.Service;
import java.net.DatagramSocket;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class EmbeddedClusterTest {
  @Test
  void startsANodeWhosePortIsStillBoundAtTheFirstAttempt() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> {})) {
      int port = Integer.parseInt(cluster.getAddress(0).split(":")[1]);
      DatagramSocket occupant = new DatagramSocket(port, InetAddress.getByName("127.0.0.1"));
      Service releaser =
          new Service() {
            @Override
            public void stop(NodeEnvironment environment) {
              occupant.close(); // A failed start stops its services.
            }
          };

      KinetraNode node =
          cluster.startNode(
              0,
              builder -> builder.addApplication(application -> application.addService(releaser)));

      assertThat(node.getAddress().port()).isEqualTo(port);
    }
  }
}
