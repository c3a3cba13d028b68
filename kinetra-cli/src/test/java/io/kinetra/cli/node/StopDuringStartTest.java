package io.kinetra.cli.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.cli.KinetraCommand;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.FinalView;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.storage.DataDirectory;
import io.kinetra.node.storage.FinalStateWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class StopDuringStartTest {
  @TempDir Path directory;

  /** The only seed does not run, so the node never joins, whenever the signal arrives. */
  @Test
  void keepsTheFinalViewAfterSigterm() throws Exception {
    List<Integer> ports = FreePorts.findNodePorts(2);
    String bind = "127.0.0.1:" + ports.get(0);
    NodeAddress address = NodeAddress.parse(bind);
    View view = new View(1, 1, 1, List.of(new Member(0, address, 1, 1, false)));
    Path data = directory.resolve("data");
    try (DataDirectory stopped = new DataDirectory(data)) {
      FinalStateWriter writer = new FinalStateWriter();
      stopped.addFinalStatesTo(writer, List.of(FinalState.ofView(new FinalView(view, address))));
      writer.write();
    }
    Path viewFile = data.resolve("final_view");
    assertThat(viewFile).exists();
    List<String> arguments =
        List.of(
            "node",
            "--bind=" + bind,
            "--seeds=127.0.0.1:" + ports.get(1),
            "--data-directory=" + data);
    Path logFile = directory.resolve("node.log");

    try (JvmLauncher launcher = new JvmLauncher()) {
      Process node = launcher.start(KinetraCommand.class, List.of(), arguments, logFile);
      waitUntil(() -> Files.notExists(viewFile));
      node.toHandle().destroy();
      node.waitFor();
    }

    assertThat(viewFile).as(Files.readString(logFile)).exists();
  }
}
