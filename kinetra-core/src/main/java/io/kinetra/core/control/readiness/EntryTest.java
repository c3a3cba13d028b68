package io.kinetra.core.control.readiness;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.JoinMessages.NoticeRequest;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import io.kinetra.core.wire.PathMessages.PathProbeAck;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tests this node's paths to a view that it may join, by a stricter standard than a member's. Under
 * {@code available} it also selects the side, and a member passes it before it leaves its own.
 *
 * <p>Only the timely answer to a {@link NoticeRequest} starts a test. A delayed notice, or one from
 * a node that receives nothing, may describe a view that no longer exists.
 */
public final class EntryTest {
  private static final long REQUEST_INTERVAL_NANOS = 500 * Durations.MILLISECOND;

  /** Enough to pass over the slowest good links. */
  private static final long PASS_TIMEOUT_NANOS = 4 * Durations.SECOND;

  private final ControlContext context;
  private final PeerCycle peers;
  private final PathTest paths;
  private final Census census;

  /** The last answer from the tested view, or null if there is no such view. */
  private @Nullable ViewNotice answer;

  private NodeAddress contact = NodeAddress.NONE;
  private long answerNanos = Durations.DISTANT_PAST;
  private long nextRequestNanos;

  /** The last answer on a path that can connect a side. Other joiners answer probes too. */
  private long timelyAnswerNanos = Durations.DISTANT_PAST;

  /** From when any other side may replace the tested one. */
  private long deadlineNanos;

  /** The side that was last replaced; it has to wait for its turn, whatever its rank. */
  private @Nullable ViewNotice replacedSide;

  EntryTest(ControlContext context, Config config) {
    this.context = context;
    peers = new PeerCycle(context);
    paths = new PathTest(config, peers, /* isMember= */ false);
    census = new Census(config, peers);
  }

  public boolean hasPassed() {
    return answer != null && hasTimelyContact() && !paths.isFailing() && !census.isFailing();
  }

  public @Nullable ViewNotice getAnswer() {
    return answer;
  }

  /** Returns the sender of {@link #getAnswer}. */
  public NodeAddress getContact() {
    return contact;
  }

  /** Handles the notice of a view that this node would join; false if it tests another side. */
  public boolean handleNotice(long nowNanos, NodeAddress source, ViewNotice notice) {
    ViewNotice tested = answer == null ? notice : answer;
    boolean isOtherSide = !context.config().policy().hasOneHistory() && !isSameSide(notice, tested);
    // A member that has never heard of a quorum may have been evicted while it joined.
    boolean isUnconfirmed =
        notice.contactCount() == 0 && !context.config().policy().hasOneHistory();
    if (isUnconfirmed
        || (isOtherSide && !isPreferred(notice, tested) && nowNanos < deadlineNanos)) {
      return false;
    }
    if (hasLostTestedPeers(notice, tested)) {
      restart(nowNanos);
    }
    if (notice.members().isEmpty()) {
      if (isOtherSide || nowNanos - timelyAnswerNanos > REQUEST_INTERVAL_NANOS) {
        peers.send(source, new NoticeRequest(nowNanos, /* isPadded= */ true));
      }
      return !isOtherSide;
    }
    if (notice.echoNanos() > nowNanos || hasExpired(nowNanos, notice.echoNanos())) {
      return false;
    }
    if (isOtherSide) {
      replacedSide = tested;
      restart(nowNanos);
    } else if (notice.contactCount() < tested.contactCount()) {
      // The removed members may have been the ones that answered.
      census.finish(/* hasFailed= */ true);
    }
    if (answer == null || (hasPassed() && notice.hasQuorum())) {
      deadlineNanos = nowNanos + PASS_TIMEOUT_NANOS;
    }
    answer = notice;
    answerNanos = nowNanos;
    if (!context.config().separatesSides(nowNanos - notice.echoNanos())) {
      timelyAnswerNanos = nowNanos;
    }
    contact = source;
    nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
    peers.setSample(notice.members());
    return true;
  }

  /** Discards the result, which says nothing about the next tested view. */
  void restart(long nowNanos) {
    answer = null;
    timelyAnswerNanos = Durations.DISTANT_PAST;
    peers.setSample(List.of());
    paths.start(nowNanos, context.random());
    census.finish(/* hasFailed= */ true);
  }

  void handleAck(long nowNanos, NodeAddress source, PathProbeAck ack) {
    if (paths.isTimely(nowNanos, ack)) {
      census.handleAck(source, ack);
    }
    paths.handleAck(nowNanos, ack);
  }

  /** Runs the test, but sends no probe while {@code isOnProbation}. */
  void poll(long nowNanos, boolean isOnProbation) {
    if (answer == null) {
      return;
    }
    if (hasExpired(nowNanos, answerNanos)) {
      restart(nowNanos);
      return;
    }
    if (nowNanos >= nextRequestNanos) {
      nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
      peers.send(contact, new NoticeRequest(nowNanos, /* isPadded= */ true));
    }
    if (isOnProbation) {
      peers.setSample(List.of());
    } else if (census.isFailing()) {
      census.start(nowNanos);
    }
    if (paths.isFullSizeLost()) {
      census.padPings();
    }
    paths.poll(nowNanos);
    census.poll(nowNanos);
  }

  long getNextDeadlineNanos() {
    long probeNanos = Math.min(paths.getNextDeadlineNanos(), census.getNextDeadlineNanos());
    return answer == null ? Durations.NEVER : Math.min(nextRequestNanos, probeNanos);
  }

  /** A side that is left with half of the tested peers may have lost all that passed trials. */
  private boolean hasLostTestedPeers(ViewNotice notice, ViewNotice tested) {
    return !context.config().policy().hasOneHistory()
        && isSameSide(notice, tested)
        && notice.view().number() > tested.view().number()
        && 2 * notice.contactCount() <= peers.countPeers();
  }

  private boolean hasTimelyContact() {
    return !hasExpired(answerNanos, timelyAnswerNanos);
  }

  private boolean isPreferred(ViewNotice notice, ViewNotice tested) {
    return notice.hasQuorum()
        && (!tested.hasQuorum() || (!hasPassed() && notice.outranks(tested)))
        && !isSameSide(notice, replacedSide);
  }

  private static boolean isSameSide(ViewNotice notice, @Nullable ViewNotice other) {
    return other != null
        && notice.oldestGeneration() == other.oldestGeneration()
        && notice.oldestAddress().equals(other.oldestAddress());
  }

  private boolean hasExpired(long nowNanos, long contactNanos) {
    return nowNanos - contactNanos > context.config().getTimeouts().getSlowEvictionNanos();
  }
}
