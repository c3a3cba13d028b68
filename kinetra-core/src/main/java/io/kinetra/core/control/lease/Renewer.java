package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.LeaseMessages.Poll;
import io.kinetra.core.wire.LeaseMessages.Renewal;
import io.kinetra.core.wire.LeaseMessages.RenewalAck;
import io.kinetra.core.wire.Report;
import io.kinetra.core.wire.Timestamps;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A member's side of leasing. It renews at its leader once per interval, answers every poll with a
 * renewal, and remembers for whom it has vouched. It never searches: issuers find it by polling.
 */
final class Renewer {
  private final LeaseSender sender;
  private final ControlConfig config;
  private final Lease lease;
  private final long startNanos;
  private final RoundTripTest roundTrips;
  private final List<RemoteIssuer> issuers = new ArrayList<>(1);

  /** The issuer at which this member renews by itself; null while it leads. */
  private @Nullable RemoteIssuer leader;

  private long retryNanos = Durations.NEVER;
  private long reportedQuorumNanos = Durations.DISTANT_PAST;

  Renewer(long nowNanos, LeaseSender sender, Lease lease) {
    this.sender = sender;
    this.lease = lease;
    config = sender.context.config();
    startNanos = nowNanos;
    roundTrips = new RoundTripTest(config);
  }

  List<RemoteIssuer> getIssuers() {
    return issuers;
  }

  int getLeaderSlot() {
    return leader == null ? sender.selfSlot : leader.slot;
  }

  boolean hasSlowPath() {
    return leader != null && roundTrips.isSlow();
  }

  boolean isLeaderYielding() {
    return leader != null && leader.isYielding;
  }

  /** Returns when an issuer last had a quorum, if its ack took no time to arrive. */
  long getReportedQuorumNanos() {
    return reportedQuorumNanos;
  }

  long getMinStalenessNanos(long nowNanos) {
    long minNanos = Durations.NEVER;
    for (RemoteIssuer issuer : issuers) {
      minNanos = Math.min(minNanos, issuer.getStalenessNanos(nowNanos));
    }
    return minNanos;
  }

  /** Renews at {@code slot} from now on, or nowhere if it is this member's. */
  void follow(int slot) {
    leader = slot == sender.selfSlot ? null : findOrAdd(slot);
    retryNanos = Durations.NEVER;
  }

  /** Forgets the issuers that {@code next} removes. */
  void enterView(View previous, View next) {
    issuers.removeIf(
        issuer -> previous.getGeneration(issuer.slot) != next.getGeneration(issuer.slot));
  }

  /** Forgets the issuers whose leases on this member's word have all expired. */
  void removeExpiredIssuers(long nowNanos) {
    issuers.removeIf(
        issuer ->
            issuer.slot != getLeaderSlot()
                && nowNanos - issuer.echoArrivalNanos > 2 * config.leaseNanos());
  }

  /** Makes the ended issuers stale enough for the best ranked candidate to campaign at once. */
  void markEndedIssuers(long nowNanos, EndedMembers endedMembers) {
    for (RemoteIssuer issuer : issuers) {
      if (!issuer.hasEnded() && endedMembers.contains(issuer.slot)) {
        issuer.staleSinceNanos = nowNanos - Election.getMaxStalenessNanos(config, 0) - 1;
      }
    }
  }

  void handlePoll(long nowNanos, int slot, int relaySlot, Poll poll, Report report) {
    RemoteIssuer issuer = findOrAdd(slot);
    if (relaySlot != LeaseSender.DIRECT
        && issuer.echoNanos - poll.issuerNanos() > config.getMaxRoundTripNanos()) {
      // The issuer would keep this relay for its prompt renewals, although its acks arrive too
      // late.
      return;
    }

    issuer.recordEcho(
        nowNanos, poll.issuerNanos(), relaySlot == LeaseSender.DIRECT, config.getRenewNanos());
    if (relaySlot != LeaseSender.DIRECT) {
      issuer.relaySlot = relaySlot;
      issuer.relayNanos = nowNanos;
    }
    sendRenewal(nowNanos, issuer, relaySlot, report);
  }

  /** Handles an ack. One of another view proves a contact, but neither leases nor settles. */
  void handleAck(long nowNanos, int slot, int relaySlot, RenewalAck ack, Report report) {
    if (ack.echoNanos() < Timestamps.roundDown(startNanos) || ack.echoNanos() > nowNanos) {
      return;
    }
    RemoteIssuer issuer = findOrAdd(slot);
    boolean isDirect = relaySlot == LeaseSender.DIRECT;
    boolean wasEchoStale = nowNanos - issuer.echoArrivalNanos > config.getRenewNanos() * 3 / 2;
    issuer.recordEcho(nowNanos, ack.issuerNanos(), isDirect, config.getRenewNanos());
    boolean isTimely = nowNanos - ack.echoNanos() <= config.getMaxRoundTripNanos();
    issuer.relaySlot = isDirect && isTimely ? LeaseSender.DIRECT : issuer.relaySlot;
    if (relaySlot == issuer.relaySlot
        && nowNanos - ack.echoNanos() <= 2 * config.getMaxRoundTripNanos()) {
      issuer.relayNanos = nowNanos;
    }
    issuer.quorumAgeNanos = getQuorumAgeNanos(config, ack.issuerNanos(), ack.quorumNanos());
    // A distant issuer would otherwise seem to fail after each ack, and the role would never
    // settle.
    issuer.ackDueNanos =
        nowNanos
            + (config.separatesSides(nowNanos - ack.echoNanos())
                ? config.getLeaderTimeoutNanos()
                : config.getRenewNanos());
    issuer.isYielding = ack.isYielding();
    issuer.contactCount = ack.contactCount();
    issuer.isAwaitingAck = false;
    // A pause of either end must not pass for a slow path.
    issuer.roundTripNanos = Math.min(nowNanos - ack.echoNanos(), config.getRenewNanos() / 2);
    boolean isCurrent = ack.view().equals(sender.getView().getRef());
    if (isCurrent && ack.leaseStartNanos() != 0) {
      lease.extend(nowNanos, convertToLocal(ack, ack.leaseStartNanos()), ack.view().number());
    }
    if (ack.quorumNanos() != 0) {
      lease.recordQuorum(convertToLocal(ack, ack.quorumNanos()), ack.contactCount());
      reportedQuorumNanos = Math.max(reportedQuorumNanos, nowNanos - issuer.quorumAgeNanos);
    }
    lease.recordSettledView(isCurrent ? Math.min(ack.settledViewNumber(), ack.view().number()) : 0);
    if (slot == getLeaderSlot() && isCurrent) {
      retryNanos = Durations.NEVER;
      roundTrips.recordRoundTrip(
          nowNanos, nowNanos - ack.echoNanos(), sender.getView().getPauseSetting());
      lease.recordFullSlots(ack.fullSlots());
      if (wasEchoStale && issuer.echoArrivalNanos == nowNanos) {
        // The answered renewal proved only an old contact, and so earned a short lease.
        renew(nowNanos, report);
      }
    }
  }

  /** Returns the age of a quorum's contact, at most one at which it counts as lost. */
  static long getQuorumAgeNanos(ControlConfig config, long nowNanos, long quorumNanos) {
    long limitNanos = Math.max(config.leaseNanos(), config.getLeaderTimeoutNanos());
    return quorumNanos <= 0
        ? limitNanos
        : Math.max(0, Math.min(nowNanos - quorumNanos, limitNanos));
  }

  /** Renews at the leader, and repeats that until an ack arrives or the lease has ended. */
  void renew(long nowNanos, Report report) {
    if (leader == null) {
      return;
    }
    if (!leader.isAwaitingAck) {
      leader.isAwaitingAck = true;
      leader.ackDueNanos = Math.max(leader.ackDueNanos, nowNanos + leader.roundTripNanos);
    }
    if (nowNanos - leader.relayNanos > config.evictionTimeoutNanos()) {
      // While a relay delivers the renewals, the leader tries no other, even if no ack returns.
      leader.relaySlot = LeaseSender.DIRECT;
    }

    sendRenewal(nowNanos, leader, LeaseSender.DIRECT, report);
    if (leader.relaySlot != LeaseSender.DIRECT) {
      sendRenewal(nowNanos, leader, leader.relaySlot, report);
    }
    boolean isLapsed =
        nowNanos > Math.max(lease.getExpiryNanos(), startNanos + config.leaseNanos());
    retryNanos =
        isLapsed
            ? Durations.NEVER
            : nowNanos + Math.max(config.getRenewNanos() / 5, 2 * leader.roundTripNanos);
  }

  /** Brings the next renewal forward, and with it the time at which a silent leader is noticed. */
  void scheduleRenewal(long nanos) {
    if (leader != null) {
      retryNanos = Math.min(retryNanos, nanos);
      leader.ackDueNanos = nanos;
    }
  }

  long getRetryDeadlineNanos() {
    return retryNanos;
  }

  /**
   * Returns a local time that is not later than {@code nanos} on the issuer's clock. The issuer
   * read its clock after the echoed renewal was sent, so a delay can only shorten a lease.
   */
  private long convertToLocal(RenewalAck ack, long nanos) {
    long ageNanos = Math.max(0, ack.issuerNanos() - nanos) + Timestamps.UNIT_NANOS;
    return ack.echoNanos() - config.getUpperBound(ageNanos);
  }

  private void sendRenewal(long nowNanos, RemoteIssuer issuer, int relaySlot, Report report) {
    long heldNanos = Math.min(nowNanos - issuer.echoArrivalNanos, config.getRenewNanos());
    if (!report.hasAccepted()) {
      issuer.vouchedNanos = Math.max(issuer.vouchedNanos, issuer.echoArrivalNanos + heldNanos);
    }
    sender.send(
        issuer.slot,
        relaySlot,
        new Renewal(
            sender.getView().getRef(),
            nowNanos,
            issuer.echoNanos,
            config.getLowerBound(heldNanos),
            issuer.isEchoDirect,
            report));
  }

  private RemoteIssuer findOrAdd(int slot) {
    for (RemoteIssuer issuer : issuers) {
      if (issuer.slot == slot) {
        return issuer;
      }
    }
    issuers.add(new RemoteIssuer(slot));
    return issuers.get(issuers.size() - 1);
  }
}
