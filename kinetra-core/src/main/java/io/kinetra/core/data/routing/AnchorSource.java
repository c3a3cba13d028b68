package io.kinetra.core.data.routing;

import io.kinetra.api.ActorRef;
import io.kinetra.core.codec.ActorKey;
import org.jspecify.annotations.Nullable;

/** The anchors of the kinds in this node's catalog. A sender's reference does not affect them. */
public interface AnchorSource {
  /** Returns whether the kind of {@code key} has an anchor function; the result never changes. */
  boolean hasAnchorFunction(ActorKey key);

  /** Returns the root of the anchors of {@code key}, whose kind is in the catalog; or null. */
  @Nullable ActorRef<?, ?> findAnchor(ActorKey key);

  /** Returns whether this node has an actor with the name {@code key}. */
  boolean hasActor(ActorKey key);
}
