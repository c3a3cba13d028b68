package io.kinetra.scenario;

/**
 * The matches of a workload. On each tick a match tells each of its sessions an update, and the
 * session tells the match an input.
 *
 * @param size the number of sessions of one match
 * @param tickRate ticks per second
 * @param fastShare the share of matches that tick {@link #FAST_FACTOR} times as often
 * @param isReplicated whether every name of the workload is a replicated actor
 * @param stateBytes the size of a replicated state
 * @param growthBytes the most that such a state grows, before it returns to {@code stateBytes}
 */
public record MatchSpec(
    int size,
    double tickRate,
    Mode placement,
    double fastShare,
    boolean isReplicated,
    int stateBytes,
    int growthBytes) {
  public static final int DEFAULT_STATE_BYTES = 4_096;
  public static final int FAST_FACTOR = 10;

  /** How a match and its sessions come together. */
  public enum Mode {
    /** The kind declares each session's match as its anchor. */
    EXPLICIT,
    /** Each session starts anywhere, and then asks to be near its match. */
    PLACE_NEAR,
    /** The runtime is told nothing. */
    AUTOMATIC,
    /** No actor moves, except in a drain. */
    NONE
  }

  public MatchSpec withGrowth(int newGrowthBytes) {
    return new MatchSpec(
        size, tickRate, placement, fastShare, isReplicated, stateBytes, newGrowthBytes);
  }

  /** Returns the number of actors of one match, including itself. */
  public int getActorCount() {
    return size + 1;
  }
}
