package io.kinetra.benchmarks.players;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.events.OnlinePlayers;
import io.kinetra.events.TopicKind;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Matches in which ten players move in every tick, and a replicated topic. */
final class PlayerApplication implements GatewayApplication {
  static final int PLAYERS_PER_MATCH = 10;
  static final int TICK_RATE = 30;
  static final long TICK_NANOS = 1_000_000_000 / TICK_RATE;
  static final int FIELD_SIZE = 1_000;
  static final String FRIEND_COUNT_PROPERTY = "players.friend_count";
  static final String IDLE_PLAYER_PREFIX = "idle-";
  private static final int FRIEND_COUNT = Integer.getInteger(FRIEND_COUNT_PROPERTY, 0);
  static final TopicKind<byte[]> CHAT = TopicKind.of("chat", Codecs.BYTES).withReplication();

  record Player(String id, int x, int y, int score) {
    static List<Player> createAll() {
      return IntStream.range(0, PLAYERS_PER_MATCH)
          .mapToObj(seat -> new Player("player-" + seat, FIELD_SIZE / 2, FIELD_SIZE / 2, 0))
          .toList();
    }

    Player move(Move move) {
      int newX = Math.floorMod(x + move.dx(), FIELD_SIZE);
      int newY = Math.floorMod(y + move.dy(), FIELD_SIZE);
      return new Player(id, newX, newY, score + (newX == newY ? 1 : 0));
    }
  }

  record Move(int seat, int dx, int dy) {}

  record State(int tick, List<Player> players) {}

  /** The rules, which the bare server runs too. */
  static final class Game {
    private final List<Player> players = new ArrayList<>(Player.createAll());
    private final Move[] moves = new Move[PLAYERS_PER_MATCH];
    private int tick;

    Game() {
      Arrays.setAll(moves, seat -> new Move(seat, 1, 1));
    }

    void addMove(Move move) {
      moves[move.seat()] = move;
    }

    State runTick() {
      for (int seat = 0; seat < PLAYERS_PER_MATCH; seat++) {
        players.set(seat, players.get(seat).move(moves[seat]));
      }
      return new State(++tick, players);
    }
  }

  private static final ActorKind<Move, State> MATCH =
      ActorKind.of("match", Codecs.forType(Move.class), Codecs.forType(State.class), Match::new)
          .withActivationOnDemand()
          .withParallelExecution();

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(MATCH);
    if (FRIEND_COUNT > 0) {
      OnlinePlayers.configure(builder);
    }
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes.expose(MATCH).addMethod("move", Move.class, (caller, move) -> move).allowWatch();
    routes
        .exposeTopic(CHAT)
        .addBinaryMethod("say", (call, body) -> body)
        .renderBytesWith(bytes -> bytes);
    if (FRIEND_COUNT > 0) {
      routes.exposePresence(
          access -> CompletableFuture.completedFuture(drawFriends(access.getActorName())));
    }
  }

  /** Draws the same friends for each call, among 200,000 players. */
  private static List<String> drawFriends(String player) {
    return new SplittableRandom(player.hashCode())
        .ints(FRIEND_COUNT, 0, 200_000)
        .mapToObj(index -> IDLE_PLAYER_PREFIX + index)
        .toList();
  }

  private static final class Match implements Actor<Move, State> {
    private final Game game = new Game();

    @Override
    public void onStart(ActorContext<Move, State> context, StartReason reason) {
      context.scheduleAtFixedRate(
          TICK_NANOS, (skippedCount, latenessNanos) -> context.publish(game.runTick()));
    }

    @Override
    public void onMessage(ActorContext<Move, State> context, Move move, Reply<State> reply) {
      game.addMove(move);
    }
  }
}
