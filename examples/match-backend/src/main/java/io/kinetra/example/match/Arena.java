package io.kinetra.example.match;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The state of a match and its rules, with no knowledge of the cluster.
 *
 * @param digest a hash of all ticks so far, by which two observers can compare histories
 */
public record Arena(int tick, int digest, int coinX, int coinY, List<Player> players) {
  public static final int SIZE = 1_000;
  public static final int MAX_PLAYER_COUNT = 8;
  public static final int TICKS_PER_SECOND = 30;
  public static final int FINAL_TICK = 180 * TICKS_PER_SECOND;

  static final Arena INITIAL = new Arena(0, 0, SIZE / 2, SIZE / 2, List.of());
  private static final int PICKUP_DISTANCE = 36;

  boolean hasEnded() {
    return tick >= FINAL_TICK;
  }

  /** Sets a player's direction. An unknown player joins, unless the match is full or has ended. */
  Arena steer(String name, int directionX, int directionY) {
    List<Player> next = new ArrayList<>(players);
    if (next.size() < MAX_PLAYER_COUNT
        && next.stream().noneMatch(player -> player.name().equals(name))) {
      int startX = (next.size() + 1) * SIZE / (MAX_PLAYER_COUNT + 1);
      next.add(new Player(name, startX, SIZE / 10, 0, 0, 0));
    }
    next.replaceAll(
        player -> player.name().equals(name) ? player.steer(directionX, directionY) : player);
    return hasEnded() ? this : new Arena(tick, digest, coinX, coinY, next);
  }

  /** Returns the state one tick later. */
  Arena advance(RandomGenerator random) {
    List<Player> next = new ArrayList<>(players.size());
    boolean isCoinTaken = false;
    int nextDigest = 31 * (31 * (31 * digest + tick) + coinX) + coinY;
    for (Player player : players) {
      Player moved = player.move();
      if (Math.abs(moved.x() - coinX) < PICKUP_DISTANCE
          && Math.abs(moved.y() - coinY) < PICKUP_DISTANCE) {
        moved = moved.addPoint();
        isCoinTaken = true;
      }
      nextDigest = 31 * (31 * (31 * nextDigest + moved.x()) + moved.y()) + moved.score();
      next.add(moved);
    }
    return isCoinTaken
        ? new Arena(tick + 1, nextDigest, random.nextInt(SIZE), random.nextInt(SIZE), next)
        : new Arena(tick + 1, nextDigest, coinX, coinY, next);
  }
}
