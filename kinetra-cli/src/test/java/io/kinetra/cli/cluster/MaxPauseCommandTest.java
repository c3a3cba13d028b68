package io.kinetra.cli.cluster;

import static io.kinetra.cli.cluster.ClusterCommandTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.admin.AdminHandler;
import io.kinetra.node.admin.AdminServer;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.security.KeyRing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class MaxPauseCommandTest {
  /** The admin endpoint of a node, whose status the test sets. */
  private static final class FakeNode implements AutoCloseable {
    final NodeAddress address;
    final AdminServer server;
    volatile boolean isLeased = true;
    volatile long maxPauseMillis = 2_000;
    volatile AdminHandler commandHandler = (argument, response) -> maxPauseMillis = 1_000;

    FakeNode(int port) throws IOException {
      address = NodeAddress.parse("127.0.0.1:" + port);
      server = new AdminServer(address, () -> KeyRing.LOOPBACK);
      server.start(
          Map.of(
              AdminCommands.STATUS,
              (argument, response) -> response.write(encodeStatus()),
              AdminCommands.SET_MAX_PAUSE,
              (argument, response) -> commandHandler.handle(argument, response)));
    }

    private byte[] encodeStatus() {
      return JsonNodeFactory.instance
          .objectNode()
          .put("address", address.toString())
          .put("is_leased", isLeased)
          .put("wire_version", WireVersions.V6)
          .put("max_pause_millis", maxPauseMillis)
          .toString()
          .getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public void close() throws IOException {
      server.close();
    }
  }

  @ParameterizedTest(name = "isReachable={0}")
  @ValueSource(booleans = {true, false})
  void repeatsTheCommandAtAnotherSeedIfTheFirstIsCutOff(boolean isReachable) throws IOException {
    List<Integer> ports = FreePorts.findNodePorts(2).stream().sorted().toList();
    try (FakeNode first = new FakeNode(ports.get(0));
        FakeNode second = new FakeNode(ports.get(1))) {
      first.commandHandler =
          isReachable
              ? (argument, response) -> first.isLeased = false
              : (argument, response) -> first.close();

      assertThat(
              runCommand(
                  ExitStatus.SUCCESS,
                  "cluster",
                  "set-max-pause",
                  "1s",
                  "--seeds=" + first.address + "," + second.address))
          .contains("is 1000ms");

      assertThat(first.maxPauseMillis).isEqualTo(2_000);
      assertThat(second.maxPauseMillis).isEqualTo(1_000);
    }
  }
}
