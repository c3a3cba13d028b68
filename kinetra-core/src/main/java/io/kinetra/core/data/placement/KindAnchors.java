package io.kinetra.core.data.placement;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.core.codec.ActorKey;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Evaluates the functions of {@link ActorKind#withAnchor}, which are application code. */
public final class KindAnchors {
  private static final int MAX_CHAIN_LENGTH = 8;

  private KindAnchors() {}

  /**
   * Returns the last actor in the chain of anchors that begins at {@code key}, or null if that name
   * has no anchor or the chain is invalid.
   */
  public static @Nullable ActorRef<?, ?> findRoot(ActorKind<?, ?> kind, ActorKey key) {
    return findRoot(kind, key, failure -> {});
  }

  /** Also passes the cause of an invalid chain to {@code failureListener}. */
  public static @Nullable ActorRef<?, ?> findRoot(
      ActorKind<?, ?> kind, ActorKey key, Consumer<Throwable> failureListener) {
    try {
      return kind.anchorFunction() == null ? null : followChain(new ActorRef<>(kind, key, 0));
    } catch (RuntimeException | LinkageError | AssertionError | StackOverflowError failure) {
      failureListener.accept(failure);
      return null;
    }
  }

  private static @Nullable ActorRef<?, ?> followChain(ActorRef<?, ?> actor) {
    ActorRef<?, ?> current = actor;
    for (int length = 0; length <= MAX_CHAIN_LENGTH; length++) {
      var function = current.kind().anchorFunction();
      ActorRef<?, ?> next = function == null ? null : function.apply(current.getName());
      if (next == null || next.key().equals(current.key())) {
        return length == 0 ? null : current.pinTo(0);
      }
      current = next;
    }
    throw new IllegalStateException(
        "the chain of anchors from actor="
            + actor
            + " is a cycle or has more than "
            + MAX_CHAIN_LENGTH
            + " anchors");
  }
}
