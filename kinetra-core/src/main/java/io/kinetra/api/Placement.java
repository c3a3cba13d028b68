package io.kinetra.api;

/** The node on which a new actor starts. */
public enum Placement {
  /**
   * The primary of the name's shard, which callers reach in one hop without a lookup; or the node
   * of the name's {@linkplain ActorKind#withAnchor anchor}.
   */
  PRIMARY,
  /** The calling node. */
  LOCAL
}
