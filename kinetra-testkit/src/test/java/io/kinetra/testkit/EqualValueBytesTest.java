package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a move within one release, a handler decodes the bytes of its state with another type. */
class EqualValueBytesTest {
  record Position(int x, int y) {}

  record Velocity(int dx, int dy) {}

  record Cell(int y, int x) {}

  record Command(String typeName, int value, byte[] bytes, String text) {}

  private static final ActorKind<Command, String> KIND =
      ActorKind.of("piece", Codecs.forType(Command.class), Codecs.STRING, Piece::new);

  private static final class Piece implements Actor<Command, String> {
    private byte[] state = {};

    @Override
    public void onMessage(
        ActorContext<Command, String> context, Command command, Reply<String> reply) {
      byte[] bytes =
          command.text().isEmpty() ? command.bytes() : Base64.getDecoder().decode(command.text());
      switch (command.typeName()) {
        case "Position" -> state = Base64.getEncoder().encode(encodePosition(command.value()));
        case "Velocity" -> Codecs.fromBytes(Codecs.forType(Velocity.class), bytes);
        default -> Codecs.fromBytes(Codecs.forType(Cell.class), bytes);
      }
      reply.send("");
    }

    @Override
    public byte[] saveState() {
      return state;
    }

    @Override
    public void restoreState(byte[] saved) {
      state = saved;
    }
  }

  private static byte[] encodePosition(int x) {
    return Codecs.toBytes(Codecs.forType(Position.class), new Position(x, 0));
  }

  @ParameterizedTest(name = "typeName={0}, x={1}, isText={2}")
  @CsvSource({"Velocity, 0, false", "Velocity, 7, true", "Cell, 0, true", "Cell, 7, false"})
  void keepsRunning(String typeName, int x, boolean isText) {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 3).addApplication(builder -> builder.addKind(KIND)).start()) {
      cluster.runFor(Duration.ofSeconds(3)).create(1, KIND.getRef("a"), Placement.LOCAL);
      cluster.ask(0, KIND.getRef("a"), new Command("Position", x, new byte[0], ""));
      cluster.leave(1).runFor(Duration.ofSeconds(3));
      Command command =
          isText
              ? new Command(
                  typeName, 0, new byte[0], Base64.getEncoder().encodeToString(encodePosition(x)))
              : new Command(typeName, 0, encodePosition(x), "");

      assertThat(cluster.ask(0, KIND.getRef("a"), command)).isInstanceOf(Outcome.Ok.class);
    }
  }
}
