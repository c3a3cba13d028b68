package soak;

/** The state type before the deploy, and after its rollback. */
public record State(Board board) {
  static final String VERSION = "v1";

  static State createInitial() {
    return new State(Board.createInitial());
  }

  State withInput(Board nextBoard) {
    return new State(nextBoard);
  }

  State withTick(Board nextBoard) {
    return new State(nextBoard);
  }

  Game.Frame toFrame(int startTick) {
    return board.toFrame(startTick, /* bonus= */ -1);
  }
}
