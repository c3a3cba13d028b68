package io.kinetra.core.wire;

/**
 * The load of a node, or of some of its actors.
 *
 * @param cost estimated nanoseconds of work per second
 */
public record Load(long cost, int actorCount) {
  public static final Load NONE = new Load(0, 0);
}
