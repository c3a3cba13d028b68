package io.kinetra.core.data.registry;

/**
 * What a node that does not host a name knows about it.
 *
 * @param slot for {@code ELSEWHERE}, the member to try next, or -1 for the caller's default route
 */
public record Resolution(Status status, int slot) {
  /** The possible answers. */
  public enum Status {
    /** The name has no owner, and this node may grant it. */
    FREE,
    /** Another attempt, at {@code slot}, is expected to succeed soon. */
    ELSEWHERE,
    /** A failover is under way, and an immediate retry would not succeed. */
    UNAVAILABLE
  }

  static final Resolution FREE = new Resolution(Status.FREE, -1);
  static final Resolution UNAVAILABLE = new Resolution(Status.UNAVAILABLE, -1);

  static Resolution redirectTo(int slot) {
    return new Resolution(Status.ELSEWHERE, slot);
  }
}
