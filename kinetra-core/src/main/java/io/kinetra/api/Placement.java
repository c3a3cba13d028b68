package io.kinetra.api;

/** The node on which a new actor starts. */
public enum Placement {
  /** The primary of the name's shard, which callers reach in one hop without a lookup. */
  PRIMARY,
  /** The calling node. */
  LOCAL
}
