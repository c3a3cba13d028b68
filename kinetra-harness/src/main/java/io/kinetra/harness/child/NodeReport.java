package io.kinetra.harness.child;

/**
 * The state that a node process prints whenever its stage changes, and periodically.
 *
 * @param memberCount the number of members in its latest view
 * @param actorCount the number of its activations, suspended ones included
 * @param handledCount the number of messages that its actors have handled
 */
public record NodeReport(
    Stage stage,
    int viewNumber,
    int memberCount,
    boolean isLeased,
    long actorCount,
    long handledCount) {
  /** The report of a process that has printed none. */
  public static final NodeReport INITIAL = new NodeReport(Stage.SPAWNED, 0, 0, false, 0, 0);

  /** Begins a line that holds a report. */
  public static final String PREFIX = "kinetra-report ";

  /** Begins a line that holds a note of the {@link NodeExtension}. */
  public static final String NOTE_PREFIX = "kinetra-note ";

  /** The progress of a process, in order. */
  public enum Stage {
    SPAWNED,
    LOADED,
    STARTED,
    REGISTERED,
    /** The node has stopped on request and its trace is complete. */
    STOPPED
  }

  public boolean hasReached(Stage other) {
    return stage.compareTo(other) >= 0;
  }

  String format() {
    return PREFIX
        + stage
        + " "
        + viewNumber
        + " "
        + memberCount
        + " "
        + isLeased
        + " "
        + actorCount
        + " "
        + handledCount;
  }

  /** Parses a line that begins with {@link #PREFIX}. */
  public static NodeReport parse(String line) {
    String[] fields = line.split(" ", -1);
    return new NodeReport(
        Stage.valueOf(fields[1]),
        Integer.parseInt(fields[2]),
        Integer.parseInt(fields[3]),
        Boolean.parseBoolean(fields[4]),
        Long.parseLong(fields[5]),
        Long.parseLong(fields[6]));
  }
}
