package io.kinetra.gateway.server;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.events.Cursor;
import io.kinetra.events.TopicMessage;
import io.kinetra.events.follow.SubscriberGroup;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.route.TopicAccess;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One subscription to a topic. Its events wait in the topic's log for the socket and the grant. */
final class EventChannel extends ClientChannel implements SubscriberGroup.Sink<EventFanOut.Event> {
  /** A later start is a gap, because other clients' events may precede it. */
  private static final long MAX_START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long NO_DEADLINE = Long.MAX_VALUE;

  /** About the bytes of an event's frame beside its body. */
  private static final int FRAME_OVERHEAD = 32;

  private record Membership(
      Target<?, ?> target,
      EventFanOut<?> fanOut,
      SubscriberGroup<EventFanOut.Event>.Subscriber subscriber) {}

  private final ClientFrame.Subscribe frame;
  private @Nullable Membership membership;

  /** Whether the start came late, or after a later message of the client was handled. */
  private boolean isOvertaken;

  private long startDeadlineNanos = NO_DEADLINE;

  private final EventAllowance.Share allowance;

  EventChannel(BinaryConnection connection, ClientSession session, ClientFrame.Subscribe frame) {
    super(connection, session, frame.channel(), frame.actor());
    this.frame = frame;
    allowance = connection.eventAllowance.createShare();
    if (frame.cursor().length == 0 && frame.start() == ClientFrame.Start.NEXT) {
      connection.subscriptionGate.addSubscription(this);
      startDeadlineNanos = connection.gateway.node.getNanoTime() + MAX_START_DELAY_NANOS;
    }
  }

  void markOvertaken() {
    isOvertaken = true;
  }

  @Override
  void advance(Target<?, ?> target) {
    if (membership != null) {
      membership.subscriber().resume();
      return;
    }
    GatewayContext gateway = connection.gateway;
    TopicAccess<?> access = gateway.routes.topicsByKind().get(target.route().kind().name());
    if (access == null) {
      throw new RefusedException(Reason.FORBIDDEN, "actors of this kind are no topics");
    }
    target.checkOwner(gateway.routes, session.getCaller());
    TopicMessage.Read start =
        new TopicMessage.Read(parseCursor(), frame.start() == ClientFrame.Start.OLDEST);
    connection.calls.checkReady();
    admitRequest();
    EventFanOut<?> fanOut =
        gateway.eventFeeds.acquireFanOut(access, target.ref().getName(), connection.ioThread);
    membership = new Membership(target, fanOut, fanOut.group.addSubscriber(start, this));
    if (!membership.subscriber().isStartPending()) {
      handleStart();
    }
  }

  private void handleStart() {
    isOvertaken |= connection.gateway.node.getNanoTime() > startDeadlineNanos;
    startDeadlineNanos = NO_DEADLINE;
    connection.subscriptionGate.removeSubscription(this);
  }

  private @Nullable Cursor parseCursor() {
    try {
      return frame.cursor().length == 0 ? null : Cursor.fromBytes(frame.cursor());
    } catch (MalformedMessageException e) {
      throw new RefusedException(Reason.MALFORMED, "cursor must be that of an event or a position");
    }
  }

  @Override
  boolean isResumed() {
    return membership != null || frame.cursor().length > 0;
  }

  @Override
  void releaseResources() {
    connection.subscriptionGate.removeSubscription(this);
    if (membership != null) {
      membership.subscriber().cancel();
      connection.gateway.eventFeeds.releaseFanOut(membership.fanOut());
    }
  }

  @Override
  long getLastSendIndex() {
    return allowance.getLastSendIndex();
  }

  @Override
  void handleWritable() {
    allowance.joinRound();
    if (membership != null) {
      membership.subscriber().resume();
    }
  }

  @Override
  void runPeriodicTasks() {
    allowance.expireReservation();
    if (membership != null) {
      requestAccess();
      session.grants.renewGrant(membership.target());
    }
  }

  @Override
  public boolean canSend() {
    boolean hasRoom = allowance.canSend() || connection.writer.isWritable();
    isBlocked |= !hasRoom;
    return hasRoom
        && !connection.isClosing()
        && session.grants.isGranted(Objects.requireNonNull(membership).target());
  }

  @Override
  public void sendPosition(Cursor cursor, boolean isGapInLog) {
    handleStart();
    boolean isGap = isGapInLog || (isOvertaken && cursor.offset() > 0);
    isOvertaken = false;
    if (isGap) {
      connection.gateway.metrics.gapCount.increment();
    }
    sendFrame(Update.NO_BODY, unused -> new GatewayFrame.Position(number, isGap, cursor.toBytes()));
  }

  @Override
  public boolean trySendEvent(EventFanOut.Event event) {
    byte[] body = Objects.requireNonNull(membership).fanOut().getBody(event, session.getCaller());
    if (body != null) {
      connection.gateway.metrics.eventCount.increment();
      sendFrame(body, rest -> new GatewayFrame.Event(number, event.cursor, rest));
    }
    return body != null;
  }

  private void sendFrame(byte[] body, Function<byte[], GatewayFrame> toFrame) {
    allowance.countFrame(connection.writer.isWritable() ? 0 : FRAME_OVERHEAD + body.length);
    connection.sendChannelFrame(number, body, toFrame, /* isEvent= */ true);
  }
}
