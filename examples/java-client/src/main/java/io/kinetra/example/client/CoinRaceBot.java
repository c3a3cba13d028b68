package io.kinetra.example.client;

import io.kinetra.client.ActorMethod;
import io.kinetra.client.JsonCodec;
import io.kinetra.client.KinetraClient;
import io.kinetra.client.NoBody;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Plays the example game until it has three coins. Arguments: {@code [URL [MATCH]]}. For a gateway
 * with tokens, set {@code KINETRA_TOKEN}.
 */
public final class CoinRaceBot {
  /** A player moves 9 units in a tick, and takes a coin within 22. */
  private static final int DEAD_ZONE = 12;

  private static final ActorMethod<Direction, NoBody> STEER =
      ActorMethod.ofJson("steer", Direction.class, NoBody.class);

  record Direction(int x, int y) {}

  record Arena(int coinX, int coinY) {}

  record Player(int x, int y, int directionX, int directionY, int score) {}

  record View(Arena arena, Optional<Player> you) {}

  private CoinRaceBot() {}

  public static void main(String[] args) {
    String match = "match/" + (args.length > 1 ? args[1] : "lobby");
    String token = Objects.requireNonNullElse(System.getenv("KINETRA_TOKEN"), "");
    CompletableFuture<Integer> score = new CompletableFuture<>();
    try (KinetraClient client =
        KinetraClient.builder(args.length > 0 ? args[0] : "http://127.0.0.1:7402")
            .setPlayer(token.isEmpty() ? "java" : "")
            .setTokenSupplier(() -> token)
            .start()) {
      // Watching a match takes a seat in it.
      client.watch(
          match,
          JsonCodec.of(View.class),
          update -> {
            View view = update.value();
            view.you().ifPresent(you -> steerToCoin(client, match, view.arena(), you));
            view.you().map(Player::score).filter(coins -> coins >= 3).ifPresent(score::complete);
          });
      System.out.println("score=" + score.join());
    }
  }

  private static void steerToCoin(KinetraClient client, String match, Arena arena, Player you) {
    Direction direction =
        new Direction(
            chooseDirection(arena.coinX() - you.x()), chooseDirection(arena.coinY() - you.y()));
    if (!direction.equals(new Direction(you.directionX(), you.directionY()))) {
      // A direction that arrives late does harm, so it expires. The next update shows its outcome.
      var unused = client.sendInput(match, STEER, direction, Duration.ofSeconds(1));
    }
  }

  private static int chooseDirection(int distance) {
    return Math.abs(distance) < DEAD_ZONE ? 0 : Integer.signum(distance);
  }
}
