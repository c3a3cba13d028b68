package io.kinetra.example.match;

/**
 * One player in the arena.
 *
 * @param directionX -1, 0 or 1, as is {@code directionY}
 */
public record Player(String name, int x, int y, int directionX, int directionY, int score) {
  private static final int STEP_PER_TICK = 9;

  Player steer(int newDirectionX, int newDirectionY) {
    return new Player(name, x, y, newDirectionX, newDirectionY, score);
  }

  Player move() {
    return new Player(
        name,
        clamp(x + directionX * STEP_PER_TICK),
        clamp(y + directionY * STEP_PER_TICK),
        directionX,
        directionY,
        score);
  }

  Player addPoint() {
    return new Player(name, x, y, directionX, directionY, score + 1);
  }

  private static int clamp(int coordinate) {
    return Math.max(0, Math.min(Arena.SIZE, coordinate));
  }
}
