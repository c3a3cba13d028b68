package io.kinetra.example.match;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * The state of a match and its rules, with no knowledge of the cluster. Games of three minutes
 * alternate with ten seconds for their results, and {@code tick} counts through all of them.
 *
 * @param digest a hash of all ticks so far, by which two observers can compare histories
 * @param result the players as they were when the game ended, whoever leaves or joins afterwards;
 *     empty during a game
 * @param rewindCount how often the match may have lost ticks that players had seen
 */
public record Arena(
    int tick,
    int digest,
    int coinX,
    int coinY,
    List<Player> players,
    List<Player> result,
    int rewindCount) {
  public static final int SIZE = 1_000;
  public static final int MAX_PLAYER_COUNT = 8;
  public static final int TICKS_PER_SECOND = 30;
  public static final int GAME_TICK_COUNT = 180 * TICKS_PER_SECOND;
  public static final int ROUND_TICK_COUNT = GAME_TICK_COUNT + 10 * TICKS_PER_SECOND;

  static final Arena INITIAL = new Arena(0, 0, SIZE / 2, SIZE / 2, List.of(), List.of(), 0);

  /** Three of the gateway's connect messages. */
  private static final int ABSENCE_TICK_COUNT = 16 * TICKS_PER_SECOND;

  public Optional<Player> findPlayer(String name) {
    return players.stream().filter(player -> player.name().equals(name)).findFirst();
  }

  /** Returns whether the player has a seat, or would get one. */
  boolean hasRoomFor(String name) {
    return players.size() < MAX_PLAYER_COUNT || findPlayer(name).isPresent();
  }

  /** Notes that a player is present. An unknown one gets a seat, if one is free. */
  Arena admit(String name) {
    if (findPlayer(name).isPresent() || players.size() == MAX_PLAYER_COUNT) {
      return update(name, player -> player.markSeen(tick));
    }
    List<Player> next = new ArrayList<>(players);
    List<Integer> takenSeats = players.stream().map(Player::seat).toList();
    int seat = 0;
    while (takenSeats.contains(seat)) {
      seat++;
    }
    next.add(Player.createAtStart(name, seat, 0, tick));
    return new Arena(tick, digest, coinX, coinY, next, result, rewindCount);
  }

  Arena update(String name, UnaryOperator<Player> change) {
    List<Player> next =
        players.stream()
            .map(player -> player.name().equals(name) ? change.apply(player) : player)
            .toList();
    return new Arena(tick, digest, coinX, coinY, next, result, rewindCount);
  }

  Arena countRewind() {
    return new Arena(tick, digest, coinX, coinY, players, result, rewindCount + 1);
  }

  /**
   * Returns the state one tick later. When the last player has left, that is the next game's start.
   */
  Arena advance(RandomGenerator random) {
    int roundTick = tick % ROUND_TICK_COUNT;
    List<Player> next = new ArrayList<>(players);
    next.removeIf(player -> tick - player.lastSeenTick() > ABSENCE_TICK_COUNT);
    if (next.isEmpty() || roundTick == ROUND_TICK_COUNT - 1) {
      next.replaceAll(
          player ->
              Player.createAtStart(
                  player.name(), player.seat(), player.window(), player.lastSeenTick()));
      return new Arena(
          tick - roundTick + ROUND_TICK_COUNT,
          digest,
          SIZE / 2,
          SIZE / 2,
          next,
          List.of(),
          rewindCount);
    }
    int totalScore = sumScores(next);
    if (roundTick < GAME_TICK_COUNT) {
      next.replaceAll(player -> player.move(coinX, coinY));
    }
    int nextDigest = Objects.hash(digest, tick, coinX, coinY);
    for (Player player : next) {
      nextDigest = Objects.hash(nextDigest, player.x(), player.y(), player.score());
    }
    boolean isCoinTaken = sumScores(next) > totalScore;
    boolean hasEnded = roundTick + 1 >= GAME_TICK_COUNT;
    return new Arena(
        tick + 1,
        nextDigest,
        isCoinTaken ? chooseCoordinate(random) : coinX,
        isCoinTaken ? chooseCoordinate(random) : coinY,
        next,
        hasEnded && result.isEmpty() ? next : result,
        rewindCount);
  }

  private static int sumScores(List<Player> players) {
    return players.stream().mapToInt(Player::score).sum();
  }

  private static int chooseCoordinate(RandomGenerator random) {
    return Player.RADIUS + random.nextInt(SIZE - 2 * Player.RADIUS);
  }
}
