package io.kinetra.example.match;

/** The messages of a {@link Match}. Each is answered with the current {@link Frame}. */
public sealed interface Command {
  /** Joins the match if there is room, and sets the player's direction. */
  record Steer(String player, int directionX, int directionY) implements Command {
    public Steer {
      if (directionX < -1 || directionX > 1 || directionY < -1 || directionY > 1) {
        throw new IllegalArgumentException(
            "directionX=" + directionX + " and directionY=" + directionY + " must be -1, 0 or 1");
      }
    }
  }

  /** Publishes the current frame, which for an ended match is its result. */
  record Show() implements Command {}
}
