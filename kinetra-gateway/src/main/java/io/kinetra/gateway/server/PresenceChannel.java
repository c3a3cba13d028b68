package io.kinetra.gateway.server;

import io.kinetra.core.codec.DeltaCodec;
import io.kinetra.gateway.auth.FriendSource;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.Frame;
import io.kinetra.protocol.GatewayFrame;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The watch of a player's online friends. No actor has that state, so this gateway renders it. */
final class PresenceChannel extends ClientChannel {
  /** Every gateway continues the client's sequence under this token. */
  private static final long FENCING_TOKEN = 1;

  /** A list is renewed after this many authorization intervals, and ends after twice as many. */
  private static final int RENEWAL_FACTOR = 6;

  private final PresenceTable table;
  private final long renewalNanos;
  private @Nullable FriendList friends;
  private long listNanos;
  private long sequence;

  /** The body that the client has. */
  private byte @Nullable [] base;

  private boolean isListing;

  /** Whether a revocation has followed the start of the pending listing. */
  private boolean isListingOutdated;

  PresenceChannel(
      BinaryConnection connection,
      ClientSession session,
      ClientFrame.Watch frame,
      PresenceTable table) {
    super(connection, session, frame.channel(), frame.actor());
    this.table = table;
    sequence = Math.min(frame.sequence(), Frame.MAX_UINT / 2);
    renewalNanos = RENEWAL_FACTOR * connection.gateway.limits.authorizationIntervalNanos();
  }

  @Override
  void advance(Target<?, ?> target) {
    if (isListing || (friends != null && System.nanoTime() - listNanos < renewalNanos)) {
      return;
    }
    target.checkOwner(connection.gateway.routes, session.getCaller());
    admitRequest();
    FriendSource source = Objects.requireNonNull(connection.gateway.routes.friendSource());
    connection.calls.<Collection<String>>consultHook(
        session.getCaller(), target, source::listFriends, this::handleFriends, this::handleFailure);
    isListing = true;
    isListingOutdated = false;
  }

  private void handleFriends(Collection<String> ids) {
    isListing = false;
    if (isListingOutdated) {
      requestAccess();
    } else if (!isEnded()) {
      connection.gateway.failures.runUnlessRefused(
          null,
          () -> {
            friends = new FriendList(ids);
            listNanos = System.nanoTime();
            sendChanges();
          },
          this::handleFailure);
    }
  }

  private void handleFailure(Result.Refused refusal) {
    isListing = false;
    if (!isEnded()) {
      handleRefusal(refusal);
    }
  }

  @Override
  void recheckAccess() {
    friends = null;
    isListingOutdated = true;
    requestAccess();
  }

  @Override
  void runPeriodicTasks() {
    requestAccess();
    if (friends != null && System.nanoTime() - listNanos > 2 * renewalNanos) {
      friends = null;
    }
    if (friends == null && base != null) {
      base = null;
      connection.sendChannelFrame(
          number, Update.NO_BODY, unused -> new GatewayFrame.Detached(number));
    }
    sendChanges();
  }

  @Override
  void handleWritable() {
    sendChanges();
  }

  private void sendChanges() {
    isBlocked = !connection.channel.isWritable();
    if (friends == null || isBlocked || !friends.pollTable(table)) {
      return;
    }
    byte[] body = friends.renderBody();
    if (Arrays.equals(body, base)) {
      return;
    }
    byte[] edits = base == null ? null : DeltaCodec.encode(base, body);
    long newSequence = ++sequence;
    base = body;
    if (edits == null) {
      connection.sendChannelFrame(
          number, body, rest -> new GatewayFrame.State(number, FENCING_TOKEN, newSequence, rest));
    } else {
      connection.sendChannelFrame(number, edits, rest -> new GatewayFrame.Delta(number, 1, rest));
    }
  }

  @Override
  boolean isResumed() {
    return sequence > 0;
  }

  @Override
  void releaseResources() {
    friends = null;
    base = null;
  }
}
