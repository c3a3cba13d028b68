package io.kinetra.core.control.consensus;

import io.kinetra.core.control.Broadcast;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewRef;
import io.kinetra.core.wire.ConsensusMessages.CatchUpRequest;
import io.kinetra.core.wire.ConsensusMessages.Decision;
import io.kinetra.core.wire.ControlMessageType;
import io.kinetra.core.wire.ViewMessage;
import org.jspecify.annotations.Nullable;

/**
 * Spreads and learns decisions. The proposer announces each one, and every later message between
 * two members with different views makes the lagging one catch up.
 */
public final class Learner {
  private static final int ANNOUNCEMENT_ROUND_COUNT = 4;

  /** A larger delta is sent only on request, since most members have accepted it already. */
  private static final int MAX_UNSOLICITED_LENGTH = 320;

  private static final long REQUEST_INTERVAL_NANOS = 50 * Durations.MILLISECOND;

  /** After this long, no member is likely to have the missing decision in its log. */
  private static final long MAX_LAG_NANOS = 12 * Durations.SECOND;

  private final ControlContext context;
  private final ViewHistory history;
  private final Broadcast announcement;
  private long nextRequestNanos;

  /** The time for which members that are ahead have been in contact, in the current view. */
  private long lagNanos;

  public Learner(ControlContext context, ViewHistory history) {
    this.context = context;
    this.history = history;
    announcement = new Broadcast(context.messenger());
  }

  /** Returns whether {@code message} belongs to the current view, and repairs a difference. */
  public boolean compareViews(long nowNanos, NodeAddress source, ViewMessage message) {
    ViewRef senderView = message.view();
    if (senderView.equals(history.getView().getRef())) {
      announcement.acknowledge(source);
      return true;
    }
    noteNewerView(nowNanos, source, senderView.number());
    if (isRequest(message.getType())) {
      sendDecision(nowNanos, source, senderView, /* isRequested= */ false);
    }
    return false;
  }

  /** Sends the decision that followed {@code parent}, if it is logged. */
  public void sendDecision(
      long nowNanos, NodeAddress destination, ViewRef parent, boolean isRequested) {
    ViewDelta delta = history.findDelta(parent);
    if (delta != null) {
      context.send(
          destination,
          createDecision(parent, delta, history.getFenceNanos() - nowNanos, isRequested));
    }
  }

  /** Asks for the next decision if {@code viewNumber} is ahead of the current view. */
  public void noteNewerView(long nowNanos, NodeAddress source, int viewNumber) {
    View view = history.getView();
    if (viewNumber <= view.getNumber() || nowNanos < nextRequestNanos) {
      return;
    }
    // Asking a random member first spares the proposer from sending a large delta to everyone.
    NodeAddress member = view.getAddress(context.random().nextInt(view.getSlotCount()));
    boolean asksSource = member.isNone() || nextRequestNanos != 0;
    context.send(asksSource ? source : member, new CatchUpRequest(view.getRef()));
    long intervalNanos = context.config().getTimeouts().shortenRetry(REQUEST_INTERVAL_NANOS);
    lagNanos +=
        Math.min(nowNanos - nextRequestNanos + intervalNanos, context.config().getRenewNanos());
    nextRequestNanos = nowNanos + intervalNanos;
  }

  /** Returns the delta that follows the current view, if {@code decision} determines it. */
  public @Nullable ViewDelta learn(
      long nowNanos, NodeAddress source, Decision decision, @Nullable ViewDelta acceptedValue) {
    ViewRef current = history.getView().getRef();
    ViewDelta delta = decision.value() == null ? acceptedValue : decision.value();
    boolean isNext =
        decision.parent().equals(current)
            && delta != null
            && delta.deriveRef(current).equals(decision.next());
    if (!isNext) {
      noteNewerView(nowNanos, source, decision.latestViewNumber());
    }
    return isNext ? delta : null;
  }

  /** Announces that {@code delta} follows the current view, before this node installs it. */
  public void announce(long nowNanos, ViewDelta delta, long fenceNanos, int selfSlot) {
    View view = history.getView();
    announcement.start(
        createDecision(view.getRef(), delta, fenceNanos - nowNanos, /* isRequested= */ false),
        view,
        slot -> slot != selfSlot,
        ANNOUNCEMENT_ROUND_COUNT);
    announcement.poll(nowNanos);
  }

  public boolean isAnnouncing() {
    return !announcement.isAcknowledged();
  }

  /** Goes on to the next view at once, if {@code source} has said that it has one. */
  public void continueCatchUp(NodeAddress source, int latestViewNumber) {
    if (latestViewNumber > history.getView().getNumber()) {
      context.send(source, new CatchUpRequest(history.getView().getRef()));
    }
  }

  public void enterView() {
    nextRequestNanos = 0;
    lagNanos = 0;
  }

  /** Forgets the requests so far, whose answers this member's own fault may have lost. */
  public void resetLag() {
    lagNanos = 0;
  }

  /** Returns whether this member is too far behind to catch up, and must join again. */
  public boolean hasFailed() {
    return lagNanos > MAX_LAG_NANOS;
  }

  public void poll(long nowNanos) {
    announcement.poll(nowNanos);
  }

  public long getNextDeadlineNanos() {
    return announcement.getNextDeadlineNanos();
  }

  /** Replies that arrive just after a decision are normal, and need no answer. */
  private static boolean isRequest(ControlMessageType type) {
    return type != ControlMessageType.PROMISE
        && type != ControlMessageType.ACCEPTED
        && type != ControlMessageType.RENEWAL_ACK;
  }

  private Decision createDecision(
      ViewRef parent, ViewDelta delta, long fenceRemainingNanos, boolean isRequested) {
    boolean includesValue = isRequested || delta.encode().length <= MAX_UNSOLICITED_LENGTH;
    return new Decision(
        parent,
        delta.deriveRef(parent),
        Math.max(delta.number(), history.getView().getNumber()),
        Math.max(0, fenceRemainingNanos),
        includesValue ? delta : null);
  }
}
