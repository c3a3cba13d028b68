package io.kinetra.api;

import io.kinetra.core.codec.ActorKey;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, thread-safe reference to a name, obtained from {@link ActorKind#getRef}.
 *
 * @param pinnedToken the fencing token of the only activation to reach, or 0 for the current owner
 */
public record ActorRef<M, R>(ActorKind<M, R> kind, ActorKey key, long pinnedToken) {
  public ActorRef {
    Objects.requireNonNull(kind, "kind");
    Objects.requireNonNull(key, "key");
  }

  /** Returns the actor's name within its kind. */
  public String getName() {
    return key.getName();
  }

  /** Returns a reference whose messages are refused instead of reaching a successor. */
  public ActorRef<M, R> pinTo(long fencingToken) {
    return new ActorRef<>(kind, key, fencingToken);
  }

  /** Compares kinds by the id in {@link #key}, since a node may run a decorated copy of a kind. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ActorRef<?, ?> ref
        && key.equals(ref.key)
        && pinnedToken == ref.pinnedToken;
  }

  @Override
  public int hashCode() {
    return 31 * key.hashCode() + Long.hashCode(pinnedToken);
  }

  @Override
  public String toString() {
    return kind.name() + "/" + getName();
  }
}
