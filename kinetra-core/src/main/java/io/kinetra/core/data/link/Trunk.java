package io.kinetra.core.data.link;

import io.kinetra.core.wire.link.Frames;

/**
 * The additional state of a link between the routers of two machines. A link is reliable and
 * ordered, so both ends always agree on what each alias means.
 */
final class Trunk {
  /** The endpoints that this node has defined, by alias. */
  final long[] sentEndpoints = new long[2 * Frames.ALIAS_COUNT];

  /** The endpoints that the peer has defined, by alias; 0 names no member. */
  final long[] receivedEndpoints = new long[2 * Frames.ALIAS_COUNT];
}
