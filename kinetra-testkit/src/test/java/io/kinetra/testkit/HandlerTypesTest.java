package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.sim.SimulatedCluster;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Releases of one class whose moved state is bytes that only its handler encodes and decodes. */
class HandlerTypesTest {
  private static final Duration STEP_DURATION = Duration.ofSeconds(3);
  private static final String SOURCE =
      """
      import io.kinetra.api.*;
      import io.kinetra.core.codec.*;

      public class WalletActor implements Actor<String, Long> {
        public record Wallet(%s) {}

        public static final ActorKind<String, Long> KIND =
            ActorKind.of("wallet", Codecs.STRING, Codecs.LONG, WalletActor::new);
        private static final Codec<Wallet> CODEC = Codecs.forType(Wallet.class);
        private byte[] bytes;

        public void onMessage(ActorContext<String, Long> context, String text, Reply<Long> reply) {
          Wallet initial = new Wallet(%s);
          if (text.equals("own writer")) {
            WireWriter writer = new WireWriter().writeByte(1);
            CODEC.encode(initial, writer);
            bytes = bytes == null ? writer.toByteArray() : bytes;
            reply.send(CODEC.decode(new WireReader().wrap(bytes, 1, bytes.length - 1)).coins());
          } else {
            bytes = bytes == null ? Codecs.toBytes(CODEC, initial) : bytes;
            reply.send(Codecs.fromBytes(CODEC, bytes).coins());
          }
        }

        public byte[] saveState() {
          return bytes;
        }

        public void restoreState(byte[] state) {
          bytes = state;
        }
      }
      """;

  @TempDir Path directory;

  @SuppressWarnings("unchecked")
  private ActorKind<String, Long> compileKind(String components, String values) throws Exception {
    Path output = Files.createTempDirectory(directory, "release");
    Path source =
        Files.writeString(output.resolve("WalletActor.java"), SOURCE.formatted(components, values));
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
        .isZero();
    ClassLoader loader =
        new URLClassLoader(new URL[] {output.toUri().toURL()}, getClass().getClassLoader());
    return (ActorKind<String, Long>) loader.loadClass("WalletActor").getField("KIND").get(null);
  }

  /** The state first visits a node of its own release, where no handler sees it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          toBytes    | long gems, long coins            | 0, 0    | would misread
          toBytes    | long coins                       | 0       | would lose value.gems
          toBytes    | long coins, long gems, long keys | 0, 0, 0 |
          own writer | long gems, long coins            | 0, 0    | would misread
          own writer | long coins, long gems, long keys | 0, 0, 0 |
          """)
  void movesOnlyToAReleaseThatReadsThem(
      String message, String components, String values, String refusal) throws Exception {
    ActorKind<String, Long> first = compileKind("long coins, long gems", "5, 9");
    List<ActorKind<String, Long>> kindsByNode = new ArrayList<>(List.of(first, first));
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 2)
            .addNodeApplication(node -> builder -> builder.addKind(kindsByNode.get(node)))
            .start()) {
      cluster.runUntilConverged(Duration.ofSeconds(10));
      cluster.create(0, first.getRef("a"), Placement.LOCAL);
      cluster.ask(0, first.getRef("a"), message);
      kindsByNode.set(0, compileKind(components, values));

      cluster.leave(0).runFor(STEP_DURATION).restart(0).runFor(STEP_DURATION);
      cluster.leave(1).runFor(Duration.ofSeconds(20));

      assertThat(cluster.ask(0, first.getRef("a"), message))
          .isInstanceOfSatisfying(Outcome.Ok.class, ok -> assertThat(ok.value()).isEqualTo(5L));
      if (refusal == null) {
        assertThat(cluster.isRunning(1)).isFalse();
      } else {
        assertThat(cluster.findDrainFailure(1).orElseThrow().toString()).contains(refusal);
      }
    }
  }
}
