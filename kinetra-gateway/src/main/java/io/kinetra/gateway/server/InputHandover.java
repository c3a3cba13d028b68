package io.kinetra.gateway.server;

import java.util.Collection;
import java.util.List;

/**
 * Tells a client, before an orderly close, which of its inputs no actor has had. The next gateway
 * could not know that if the actor has lost the session, and would end them as unknown.
 */
final class InputHandover {
  /** Twice the time within which a durable actor begins to write an input. */
  private static final long TIMEOUT_MILLIS = 500;

  private final BinaryConnection connection;
  private boolean isWaiting;
  private boolean hasTimedOut;

  InputHandover(BinaryConnection connection) {
    this.connection = connection;
  }

  /** Returns false while outcomes are awaited. A channel that then lacks one keeps its session. */
  boolean tryEndSessions(Collection<ClientChannel> channels) {
    List<InputChannel> inputChannels =
        channels.stream()
            .filter(InputChannel.class::isInstance)
            .map(InputChannel.class::cast)
            .toList();
    if (!hasTimedOut
        && connection.gateway.node.getClusterState().isLeased(connection.gateway.node.getNanoTime())
        && !connection.gateway.isClosing
        && inputChannels.stream().anyMatch(InputChannel::hasRelayedInput)) {
      if (!isWaiting) {
        isWaiting = true;
        connection.ioThread.schedule(
            TIMEOUT_MILLIS,
            () -> {
              hasTimedOut = true;
              connection.handleIdle();
            });
      }
      return false;
    }
    isWaiting = false;
    inputChannels.forEach(InputChannel::endSettledSession);
    return true;
  }

  /** Runs when a channel has no input left that its actor may have. */
  void handleSettledChannel() {
    if (isWaiting) {
      connection.ioThread.execute(connection::handleIdle);
    }
  }
}
