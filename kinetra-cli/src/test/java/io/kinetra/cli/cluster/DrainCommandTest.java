package io.kinetra.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.cli.KinetraCommand;
import io.kinetra.cli.node.NodeCommand;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DrainCommandTest {
  private static final ActorKind<Long, Long> KIND =
      ActorKind.of("archive", Codecs.LONG, Codecs.LONG, Archive::new);

  private static final class Archive implements Actor<Long, Long> {
    private long sum;

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long value, Reply<Long> reply) {
      sum += value;
      reply.send(sum);
    }

    @Override
    public byte[] saveState() {
      if (sum > 0) {
        throw new IllegalStateException("expected by the test");
      }
      return new byte[0];
    }
  }

  @TempDir Path directory;

  private String runFailingCommand(String commandLine) {
    StringWriter output = new StringWriter();
    String[] arguments = ("cluster " + commandLine + " --dir=" + directory).split(" ", -1);
    int status =
        KinetraCommand.execute(new PrintWriter(output), new PrintWriter(output), arguments);
    assertThat(status).as("%s", output).isEqualTo(ExitStatus.FAILURE);
    return output.toString();
  }

  @Test
  void endsAnImmovableActorOnlyWithForce() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(KIND))) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      KinetraNode node = nodes.get(1);
      node.addAdminCommand(NodeCommand.PREPARE_RESTART, (argument, response) -> {});
      node.create(KIND.getRef("a"), Placement.LOCAL).join();
      node.ask(KIND.getRef("a"), 7L).join();
      String target = " --seeds=" + cluster.getAddress(0) + " " + cluster.getAddress(1);

      for (String command : List.of("drain", "restart", "restart --keep-going")) {
        assertThat(runFailingCommand(command + target))
            .contains("keeps running", "archive/a", "saveState threw");
        node.awaitReady(Duration.ofSeconds(30));
        assertThat(node.getStatus().drainFailure()).contains("archive/a");
        assertThat(((Outcome.Ok<Long>) nodes.get(0).ask(KIND.getRef("a"), 0L).join()).value())
            .isEqualTo(7);
      }

      assertThat(runFailingCommand("drain --force" + target))
          .contains("lost the state", "archive/a");
      assertThat(node.getTermination().handle((result, failure) -> failure).join()).isNotNull();
    }
  }
}
