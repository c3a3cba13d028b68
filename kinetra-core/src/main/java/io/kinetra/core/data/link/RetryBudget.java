package io.kinetra.core.data.link;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A token bucket for the probes that one node sends to one machine, served in FIFO order.
 *
 * <p>A link with one segment in flight has no window to shrink, and 36,000 such links can keep a
 * machine overloaded with probes alone. So acks earn most tokens, and time earns only this node's
 * share of a rate that any machine can absorb.
 */
final class RetryBudget {
  /** The probes per second that all members together may send to a machine that answers nothing. */
  private static final long CLUSTER_PROBE_RATE = 2_000;

  /** The rate grows in proportion for a machine with more nodes than this. */
  private static final int NODES_PER_MACHINE = 32;

  private static final int ACKS_PER_TOKEN = 10;
  private static final int MIN_BURST_COUNT = 8;
  private static final long MIN_BURST_NANOS = 200_000_000;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final ArrayDeque<Link> waitingLinks = new ArrayDeque<>(2);

  /** The head of {@link #waitingLinks}, so that an ack reads neither the deque nor its array. */
  private @Nullable Link firstWaitingLink;

  /** The time that earns one token. The balance is kept in the same unit. */
  private long tokenNanos = 1;

  private long balanceNanos = Long.MAX_VALUE / 2;
  private long refillNanos;

  /** Until then the machine counts as directly reachable, so waiting links need no relay. */
  private long directRecoveryEndNanos;

  /** The members on the machine; {@link LinkTable} counts them for each view. */
  int nodeCount;

  void updateRate(int memberCount) {
    long rate = CLUSTER_PROBE_RATE * Math.max(nodeCount, NODES_PER_MACHINE) / NODES_PER_MACHINE;
    tokenNanos = NANOS_PER_SECOND * memberCount / rate;
  }

  /** Returns the link whose turn is next. */
  @Nullable Link findFirstWaitingLink() {
    return firstWaitingLink;
  }

  void addWaitingLink(Link link) {
    waitingLinks.add(link);
    firstWaitingLink = waitingLinks.peek();
  }

  void removeWaitingLink(Link link) {
    waitingLinks.remove(link);
    firstWaitingLink = waitingLinks.peek();
  }

  /** Returns when a waiting {@code link} may probe, or {@link Link#NEVER} until it is first. */
  long getGrantNanos(long nowNanos, Link link) {
    if (firstWaitingLink != link) {
      return Link.NEVER;
    }
    addBalance(nowNanos - refillNanos);
    refillNanos = nowNanos;
    return nowNanos + Math.max(0, tokenNanos - balanceNanos);
  }

  /** Pays for one probe and returns whether a copy of it should go through a relay. */
  boolean spendProbe(long nowNanos, boolean isStalled) {
    boolean hasRelayCopy =
        isStalled && (waitingLinks.size() == 1 || nowNanos >= directRecoveryEndNanos);
    balanceNanos -= hasRelayCopy ? 2 * tokenNanos : tokenNanos;
    return hasRelayCopy;
  }

  void addToken() {
    addBalance(tokenNanos);
  }

  void addAckedSegments(int count) {
    addBalance(count * tokenNanos / ACKS_PER_TOKEN);
  }

  /** Refunds a probe that ended a stall; a direct one in part, which bounds the recovery rate. */
  void addRecovery(long nowNanos, boolean isDirect) {
    addBalance(isDirect ? tokenNanos * 3 / 4 : 2 * tokenNanos);
    if (isDirect) {
      directRecoveryEndNanos = nowNanos + NANOS_PER_SECOND;
    }
  }

  private void addBalance(long nanos) {
    balanceNanos =
        Math.min(balanceNanos + nanos, Math.max(MIN_BURST_COUNT * tokenNanos, MIN_BURST_NANOS));
  }
}
