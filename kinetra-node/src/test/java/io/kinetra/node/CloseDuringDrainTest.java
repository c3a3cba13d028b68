package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CloseDuringDrainTest {
  private static final ActorKind<String, String> NOTE =
      ActorKind.of("note", Codecs.STRING, Codecs.STRING, Note::new);
  private static final ActorRef<String, String> TARGET = NOTE.getRef("a");
  private static final Application APPLICATION = builder -> builder.addKind(NOTE);

  private static final class Note implements Actor<String, String> {
    private String text = "";

    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {
      text += message;
      reply.send(text);
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(Codecs.STRING, text);
    }

    @Override
    public void restoreState(byte[] state) {
      text = Codecs.fromBytes(Codecs.STRING, state);
    }
  }

  private static void writeNoteOn(KinetraNode node) throws Exception {
    waitUntil(() -> node.create(TARGET, Placement.LOCAL).join() instanceof Outcome.Ok);
    node.ask(TARGET, "kept").join();
  }

  private static void assertNoteIsKept(KinetraNode node) {
    assertThat(node.ask(TARGET, "!").join())
        .isInstanceOfSatisfying(Outcome.Ok.class, ok -> assertThat(ok.value()).isEqualTo("kept!"));
  }

  @Test
  void waitsForADrainThatHasBegun() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, APPLICATION)) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      writeNoteOn(nodes.get(1));
      var unused = nodes.get(1).drain();
      nodes.get(1).close();
      assertNoteIsKept(nodes.get(0));
    }
  }

  /** Joins the seed in its second argument, and exits with a hook that closes its node. */
  public static final class Container {
    public static void main(String[] arguments) throws Exception {
      JvmLauncher.exitWithParent();
      KinetraNode node =
          KinetraNode.builder()
              .bind(arguments[0])
              .seeds(List.of(arguments[1]))
              .addApplication(APPLICATION)
              .start();
      Runtime.getRuntime().addShutdownHook(new Thread(node::close));
      node.drainOnShutdown();
      node.awaitReady(Duration.ofSeconds(60));
      writeNoteOn(node);
      System.exit(0);
    }
  }

  @Test
  void drainsOnShutdownAlthoughTheContainerClosesTheNode(@TempDir Path directory) throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, APPLICATION);
        JvmLauncher launcher = new JvmLauncher()) {
      KinetraNode survivor = cluster.startAll(builder -> builder).get(0);
      List<String> arguments =
          List.of("127.0.0.1:" + FreePorts.findNodePorts(1).get(0), survivor.getStatus().address());
      assertThat(
              launcher
                  .start(Container.class, List.of(), arguments, directory.resolve("log"))
                  .waitFor())
          .isZero();
      assertNoteIsKept(survivor);
    }
  }
}
