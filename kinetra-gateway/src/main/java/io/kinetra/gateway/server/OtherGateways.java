package io.kinetra.gateway.server;

import io.kinetra.node.GatewayUrls;
import io.kinetra.node.KinetraNode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the gateways to which each client can fail over. It is thread-safe. */
final class OtherGateways {
  private static final int MAX_CHOICE_SIZE = 8;

  private record Snapshot(GatewayUrls source, Set<String> urls) {}

  private final KinetraNode node;
  private volatile @Nullable Snapshot snapshot;

  OtherGateways(KinetraNode node) {
    this.node = node;
  }

  /** Each choice is random, so that the clients of a failed gateway spread over all others. */
  List<String> chooseUrls() {
    return node.getGatewayUrls().chooseAlternatives(MAX_CHOICE_SIZE);
  }

  /** Returns whether one of {@code chosenUrls} has left, or a new choice would be longer. */
  boolean isOutdated(List<String> chosenUrls) {
    GatewayUrls source = node.getGatewayUrls();
    Snapshot current = snapshot;
    if (current == null || !current.source().hasSameView(source)) {
      current = new Snapshot(source, Set.copyOf(source.chooseAlternatives(Integer.MAX_VALUE)));
      snapshot = current;
    }
    return chosenUrls.size() < Math.min(MAX_CHOICE_SIZE, current.urls().size())
        || !current.urls().containsAll(chosenUrls);
  }
}
