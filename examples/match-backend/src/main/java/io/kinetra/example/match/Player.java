package io.kinetra.example.match;

/**
 * One player in the arena.
 *
 * @param directionX -1, 0 or 1, as is {@code directionY}
 * @param seat the index of the player's color and starting point
 * @param window the number of the browser window that steers; a higher one takes over
 */
public record Player(
    String name,
    int x,
    int y,
    int directionX,
    int directionY,
    int score,
    int seat,
    long window,
    int lastSeenTick) {
  static final int RADIUS = 22;
  private static final int STEP_PER_TICK = 9;

  static Player createAtStart(String name, int seat, long window, int lastSeenTick) {
    int x = (seat + 1) * Arena.SIZE / (Arena.MAX_PLAYER_COUNT + 1);
    return new Player(name, x, Arena.SIZE / 10, 0, 0, 0, seat, window, lastSeenTick);
  }

  Player markSeen(int tick) {
    return new Player(name, x, y, directionX, directionY, score, seat, window, tick);
  }

  /** Sets the direction, unless a later window has taken over; 0 stands for the current one. */
  Player steer(int newDirectionX, int newDirectionY, long newWindow) {
    return newWindow != 0 && newWindow < window
        ? this
        : new Player(
            name,
            x,
            y,
            newDirectionX,
            newDirectionY,
            score,
            seat,
            Math.max(window, newWindow),
            lastSeenTick);
  }

  /** Takes one step, and scores if that reaches the coin. */
  Player move(int coinX, int coinY) {
    int nextX = clamp(x + directionX * STEP_PER_TICK);
    int nextY = clamp(y + directionY * STEP_PER_TICK);
    boolean hasCoin = Math.hypot(nextX - coinX, nextY - coinY) < 2 * RADIUS;
    return new Player(
        name,
        nextX,
        nextY,
        directionX,
        directionY,
        score + (hasCoin ? 1 : 0),
        seat,
        window,
        lastSeenTick);
  }

  private static int clamp(int coordinate) {
    return Math.max(RADIUS, Math.min(Arena.SIZE - RADIUS, coordinate));
  }
}
