package io.kinetra.example.match;

/** The messages of a {@link Match}. Each is answered with the current {@link Frame}. */
public sealed interface Command {
  /**
   * Joins the match if there is room, and sets the player's direction.
   *
   * @param window the sending window's number, or 0 to steer whichever window is in control
   */
  record Steer(String player, int directionX, int directionY, long window) implements Command {
    public Steer {
      if (directionX < -1 || directionX > 1 || directionY < -1 || directionY > 1) {
        throw new IllegalArgumentException(
            "directionX=" + directionX + " and directionY=" + directionY + " must be -1, 0 or 1");
      }
    }
  }

  /** Changes nothing. */
  record Show() implements Command {}

  /** Joins the match if there is room, or keeps the player's seat. */
  record Arrive(String player) implements Command {}

  /**
   * Stops the player's disc. The seat stays for a few seconds, so that a reload keeps the score.
   */
  record Leave(String player) implements Command {}
}
