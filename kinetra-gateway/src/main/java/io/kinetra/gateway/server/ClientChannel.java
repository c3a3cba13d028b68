package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.protocol.GatewayFrame;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One watch, one subscription, or the inputs to one actor, on a connection of the binary protocol.
 */
abstract class ClientChannel {
  private static final long RETRY_MILLIS = 250;
  private static final long RATE_RETRY_MILLIS = 20;

  final BinaryConnection connection;
  final ClientSession session;
  final long number;
  final String actor;

  /** Whether output of this channel waits for {@link #handleWritable}. */
  boolean isBlocked;

  private boolean isAuthorizing;
  private boolean isRetryScheduled;
  private boolean isEnded;
  private boolean isAdmitted;

  ClientChannel(BinaryConnection connection, ClientSession session, long number, String actor) {
    this.connection = connection;
    this.session = session;
    this.number = number;
    this.actor = actor;
  }

  static void resumeBlockedChannels(Collection<ClientChannel> channels) {
    List<ClientChannel> blocked =
        channels.stream()
            .filter(open -> open.isBlocked)
            .sorted(Comparator.comparingLong(ClientChannel::getLastSendIndex))
            .toList();
    for (ClientChannel open : blocked) {
      open.isBlocked = false;
      open.handleWritable();
    }
  }

  /** Does the work that waited for access to {@code target}, or throws a refusal. */
  abstract void advance(Target<?, ?> target);

  /** Ends this channel, and tells the client why after the channel's earlier frames. */
  void refuse(Result.Refused refusal) {
    end();
    connection.gateway.metrics.countResult(refusal);
    connection.sendChannelFrame(
        number,
        Update.NO_BODY,
        unused ->
            new GatewayFrame.Closed(number, refusal.reason().getStatus(), 0, refusal.message()));
  }

  /** Runs once, when this channel has ended for any reason. */
  abstract void releaseResources();

  /** Runs about once a second. */
  void runPeriodicTasks() {}

  /** Runs when the socket takes bytes again, in the order of {@link #getLastSendIndex}. */
  void handleWritable() {}

  /** Returns a number that is lower for a subscription that has sent less recently. */
  long getLastSendIndex() {
    return 0;
  }

  /** Runs when the token has changed, or a grant has been revoked. */
  void recheckAccess() {
    requestAccess();
  }

  void handleClientClose() {
    end();
  }

  /** Returns whether a failure of the route's hook is transient, because the channel has worked. */
  abstract boolean isResumed();

  /** Calls {@link #advance} now, or once the caller has access and no transient refusal occurs. */
  final void requestAccess() {
    if (isAuthorizing || isRetryScheduled || isEnded) {
      return;
    }
    try {
      Target<?, ?> target = session.resolveTarget(actor);
      if (session.grants.isGranted(target)) {
        advance(target);
      } else {
        admitRequest();
        session.grants.requestGrant(target, this::handleDecision);
        isAuthorizing = true;
      }
    } catch (Throwable e) {
      handleRefusal(connection.gateway.failures.toRefusal(e));
    }
  }

  /** Counts a request of this channel against the caller's rate, or throws a refusal. */
  final void admitRequest() {
    session.admitRequest();
    if (!isAdmitted) {
      isAdmitted = true;
      connection.refundChannelFrames();
    }
  }

  private void handleDecision(Result.@Nullable Refused refusal) {
    isAuthorizing = false;
    if (refusal == null) {
      requestAccess();
    } else if (!isEnded) {
      handleRefusal(refusal);
    }
  }

  /** Ends this channel, or repeats {@link #requestAccess} later. */
  final void handleRefusal(Result.Refused refusal) {
    Reason reason = refusal.reason();
    if (reason.isTransient() || (reason == Reason.INTERNAL_ERROR && isResumed())) {
      isRetryScheduled = true;
      connection.ioThread.schedule(
          reason == Reason.RATE_LIMITED ? RATE_RETRY_MILLIS : RETRY_MILLIS,
          () -> {
            isRetryScheduled = false;
            requestAccess();
          });
    } else {
      refuse(refusal);
    }
  }

  final boolean isEnded() {
    return isEnded;
  }

  final void end() {
    if (!isEnded) {
      isEnded = true;
      connection.removeChannel(this);
      releaseResources();
    }
  }
}
