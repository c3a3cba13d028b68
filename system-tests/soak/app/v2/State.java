package soak;

/** The state type with an appended component: {@code bonus} counts the ticks that v2 ran. */
public record State(Board board, int bonus) {
  static final String VERSION = "v2";

  static State createInitial() {
    return new State(Board.createInitial(), 0);
  }

  State withInput(Board nextBoard) {
    return new State(nextBoard, bonus);
  }

  State withTick(Board nextBoard) {
    return new State(nextBoard, bonus + 1);
  }

  Game.Frame toFrame(int startTick) {
    return board.toFrame(startTick, bonus);
  }
}
