package io.kinetra.benchmarks.worker;

/** One call of Kinetra's API, to actors on the calling node or on another. */
public record Operation(Kind kind, boolean isRemote, int payloadLength) {
  /** The calls that can be timed. */
  public enum Kind {
    TELL,
    ASK,
    /** {@code KinetraNode.ask} from an application thread. */
    FUTURE_ASK,
    /** One update to one watcher, of 16 watchers. */
    FAN_OUT,
    LOOKUP,
    CREATE,
    TIMER
  }
}
