package io.kinetra.benchmarks.clients;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Actors that echo a text, and matches that publish their players' positions 30 times a second. */
final class ClientApplication implements GatewayApplication {
  static final int PLAYERS_PER_MATCH = 8;
  static final int TICK_RATE = 30;

  record Position(int x, int y) {}

  record Input(int playerIndex, Position position) {}

  /** One tick; {@code dueNanos} is on the monotonic clock that all processes of a machine share. */
  record State(long tick, long dueNanos, long latenessNanos, List<Position> positions) {}

  private static final ActorKind<String, String> ECHO =
      ActorKind.of(
              "echo",
              Codecs.STRING,
              Codecs.STRING,
              () -> (Actor<String, String>) (context, text, reply) -> reply.send(text))
          .withActivationOnDemand();
  private static final ActorKind<Input, State> MATCH =
      ActorKind.of("match", Codecs.forType(Input.class), Codecs.forType(State.class), Match::new)
          .withActivationOnDemand();

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(ECHO).addKind(MATCH);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes.expose(ECHO).addMethod("echo", String.class, (caller, text) -> text);
    routes.expose(MATCH).addMethod("move", Input.class, (caller, input) -> input).allowWatch();
  }

  private static final class Match implements Actor<Input, State> {
    private final List<Position> positions =
        new ArrayList<>(Collections.nCopies(PLAYERS_PER_MATCH, new Position(100, 100)));
    private long tick;

    @Override
    public void onStart(ActorContext<Input, State> context, StartReason reason) {
      context.scheduleAtFixedRate(
          1_000_000_000 / TICK_RATE,
          (skippedCount, latenessNanos) -> {
            tick += 1 + skippedCount;
            context.publish(
                new State(tick, context.getNanoTime() - latenessNanos, latenessNanos, positions));
          });
    }

    @Override
    public void onMessage(ActorContext<Input, State> context, Input input, Reply<State> reply) {
      positions.set(input.playerIndex(), input.position());
    }
  }
}
