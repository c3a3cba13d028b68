package io.kinetra.verify.check;

import io.kinetra.verify.model.Limits;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * The causal order of the activations of one shard's names, for the nodes whose clocks cannot
 * decide it. A stop precedes a start if its host then released the name, and the successor's host,
 * or the primary that granted the successor's token, had received that release.
 */
final class ReleaseOrder {
  /** When a host first released an activation's name. */
  enum Release {
    NONE,
    WHILE_RUNNING,
    AFTER_STOP
  }

  /** A name, and a node or a fencing token. */
  private record Key(long nameId, long value) {}

  private record Token(long fencingToken, long timeNanos) {}

  private final long clockErrorNanos;
  private final NameTable names;

  /** By name and node, the release that the node has received and not yet acted on. */
  private final Map<Key, Token> receivedReleases = new LinkedHashMap<>();

  /** By name and token, the token whose release preceded it. */
  private final Map<Key, Token> predecessors = new LinkedHashMap<>();

  ReleaseOrder(long clockErrorNanos, NameTable names) {
    this.clockErrorNanos = clockErrorNanos;
    this.names = names;
  }

  void onRegistration(NameEvent.Registration event) {
    long nameId = event.step().name().id();
    long token = event.step().fencingToken();
    switch (event.step().event()) {
      case RELEASE_SENT -> {
        Activation activation = names.find(nameId, event.node(), token);
        if (activation != null && activation.release == Release.NONE) {
          activation.release =
              activation.runEndNanos == Limits.NEVER ? Release.WHILE_RUNNING : Release.AFTER_STOP;
        }
      }
      case RELEASE_RECEIVED ->
          receivedReleases.put(new Key(nameId, event.node()), new Token(token, event.timeNanos()));
      case GRANTED -> linkToRelease(nameId, event.node(), token);
    }
  }

  void onStart(Activation activation) {
    if (!receivedReleases.isEmpty()) {
      linkToRelease(activation.nameId, activation.getHost(), activation.fencingToken);
    }
  }

  /** Returns whether the events prove that {@code earlier} stopped before {@code later} started. */
  boolean isOrdered(Activation earlier, Activation later) {
    long token = later.fencingToken;
    // A token in between was granted and released without a start.
    while (token > earlier.fencingToken) {
      Token predecessor = predecessors.get(new Key(later.nameId, token));
      if (predecessor == null) {
        return false;
      }
      token = predecessor.fencingToken();
    }
    return token == earlier.fencingToken && earlier.release == Release.AFTER_STOP;
  }

  /** Returns the token whose release preceded the start of {@code activation}, or 0. */
  long findPredecessorToken(Activation activation) {
    Token predecessor = predecessors.get(new Key(activation.nameId, activation.fencingToken));
    return predecessor == null ? 0 : predecessor.fencingToken();
  }

  /** Forgets the releases that the clocks can order with any start that is still unchecked. */
  void expire(long nowNanos) {
    long limitNanos = nowNanos - 4 * clockErrorNanos - Limits.SECOND;
    receivedReleases.values().removeIf(token -> token.timeNanos() < limitNanos);
    predecessors.values().removeIf(token -> token.timeNanos() < limitNanos);
  }

  private void linkToRelease(long nameId, int node, long token) {
    Token released = receivedReleases.remove(new Key(nameId, node));
    if (released != null && released.fencingToken() < token) {
      predecessors.merge(
          new Key(nameId, token),
          released,
          BinaryOperator.maxBy(Comparator.comparingLong(Token::fencingToken)));
    }
  }
}
