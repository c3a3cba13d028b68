package io.kinetra.core.data.placement;

import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Load;
import io.kinetra.core.wire.PlacementMessages.LoadOffer;
import io.kinetra.core.wire.PlacementMessages.LoadReport;
import io.kinetra.core.wire.PlacementMessages.LoadRequest;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares this node's load with that of random peers, and agrees transfers with them.
 *
 * <p>A node estimates the mean from the reports of the last seconds. One that is far from it probes
 * several peers each round until it is close again. The receiver always sets the size of a transfer
 * and reserves it, so many donors cannot overfill one node. Neither side crosses the other's load,
 * and neither ends far enough from the mean to start a transfer of its own.
 */
final class LoadBalancer {
  /** The balancer's messages and its choice of peers. */
  interface Peers {
    /** Returns the number of other members that run the same kinds. */
    int getCount();

    /** Returns one of them to probe, or -1 if none answers. */
    int drawSlot(boolean isUnderloaded);

    /** Sends a {@link LoadReport} or a {@link LoadRequest}. */
    void send(int slot, DataMessage message);
  }

  private enum State {
    BALANCED,
    OVERLOADED,
    UNDERLOADED
  }

  private record Report(Load load, long expiryNanos) {}

  private record Reservation(long cost, long expiryNanos) {}

  /** A node starts to balance at this distance from the mean, and stops at the next. */
  private static final double START_DEVIATION = 0.13;

  private static final double STOP_DEVIATION = 0.05;

  /** A node that helps another goes at most this far from the mean. */
  private static final double HELPER_DEVIATION = 0.07;

  /**
   * Unless a node is busy or has had moves, this many standard deviations of random placement are
   * no imbalance.
   */
  private static final double NOISE_FACTOR = 4;

  /** A tenth of a core. */
  static final long BUSY_COST = 100_000_000;

  /** A node with a lower cost, that of 64 idle actors, has nothing to give away. */
  private static final long MIN_PROBING_COST = 64 * LoadMeter.COST_PER_ACTOR;

  private static final int MIN_REPORT_COUNT = 24;
  private static final int MAX_REPORT_COUNT = 96;
  private static final int PROBES_PER_ROUND = 4;
  private static final int ADMISSION_PROBE_COUNT = 2;

  /** A moderate imbalance must last this long. */
  private static final long PERSISTENCE_NANOS = 4_000_000_000L;

  private static final double LARGE_DEVIATION = 0.5;

  /**
   * A node that has given load takes none for this long, and the reverse, so that none oscillates.
   */
  private static final long DIRECTION_NANOS = 15_000_000_000L;

  /** That does not hold between two nodes whose loads differ by this factor. */
  private static final double URGENT_RATIO = 1.2;

  private static final long MEAN_NANOS = 15_000_000_000L;
  private static final long CONGESTION_NANOS = 10_000_000_000L;

  /** For this long after its saturation has moved actors, a node's low cost shows no spare time. */
  private static final long RELIEF_NANOS = 300_000_000_000L;

  private static final long STRICT_NANOS = 120_000_000_000L;
  private static final long REPORT_NANOS = 4_000_000_000L;
  private static final long RESERVATION_NANOS = 5_000_000_000L;
  private static final long PROBE_INTERVAL_NANOS = 4_000_000_000L;
  private static final long SURVEY_NANOS = 3_000_000_000L;

  /** A node that has moved nothing for this long cannot improve, and rests for as long. */
  private static final long STALL_NANOS = 8_000_000_000L;

  /** An idle node without recent moves probes and surveys this many times less often. */
  private static final int IDLE_FACTOR = 8;

  private final LoadMeter meter;
  private final Peers peers;

  /** By slot, oldest first. */
  private final Int2ObjectLinkedOpenHashMap<Report> reports = new Int2ObjectLinkedOpenHashMap<>(0);

  private final Int2ObjectLinkedOpenHashMap<Reservation> reservations =
      new Int2ObjectLinkedOpenHashMap<>(0);
  private State state = State.BALANCED;
  private @Nullable Load mean;
  private long lastProbeNanos = Long.MIN_VALUE;
  private long surveyEndNanos = Long.MIN_VALUE;
  private long restStartNanos = Long.MIN_VALUE;
  private long lastProgressNanos;
  private long meanExpiryNanos;
  private long farSinceNanos = Long.MAX_VALUE;
  private long receiptBanNanos = Long.MIN_VALUE;
  private long donationBanNanos = Long.MIN_VALUE;
  private long strictUntilNanos = Long.MIN_VALUE;
  private long congestionEndNanos = Long.MIN_VALUE;
  private int extraProbeCount;

  LoadBalancer(LoadMeter meter, Peers peers) {
    this.meter = meter;
    this.peers = peers;
  }

  /** Forgets what is known of the slots that do not pass {@code filter}. */
  void retainPeers(IntPredicate filter) {
    reports.keySet().removeIf(filter.negate());
    reservations.keySet().removeIf(filter.negate());
  }

  /** Makes a new member probe, although it has no load. */
  void handleAdmission() {
    extraProbeCount = ADMISSION_PROBE_COUNT;
  }

  /** Notes that actors have moved from or to this node, so that their number is not random. */
  void noteMoves(long nowNanos) {
    strictUntilNanos = nowNanos + STRICT_NANOS;
  }

  /**
   * Notes that this node cannot keep up. It then handles fewer messages than it gets, and so must
   * not take that as a reason to ask for more.
   */
  void noteCongestion(long nowNanos) {
    congestionEndNanos = Math.max(congestionEndNanos, nowNanos + CONGESTION_NANOS);
  }

  /**
   * Notes that actors have left because this node is saturated. At the mean cost it would be so
   * again, and so it takes only what saturated peers offer.
   */
  void noteRelief(long nowNanos) {
    congestionEndNanos = nowNanos + RELIEF_NANOS;
  }

  /** Takes the {@code offer} of a saturated peer, whatever the costs are; needs spare time. */
  void handleOffer(long nowNanos, int slot, LoadOffer offer) {
    if (nowNanos >= receiptBanNanos && !reservations.containsKey(slot)) {
      reservations.put(slot, new Reservation(offer.cost(), nowNanos + RESERVATION_NANOS));
      peers.send(slot, new LoadRequest(offer.cost(), 0, 0));
    }
  }

  /** Returns whether the next round is due soon, rather than after the idle interval. */
  boolean isActive(long nowNanos) {
    return state != State.BALANCED || nowNanos < surveyEndNanos;
  }

  /** Returns whether this node may take one more actor that wants to be near one of its own. */
  boolean hasRoom() {
    Load load = meter.getLoad();
    Load limit = mean == null ? load : mean;
    return (load.cost() < BUSY_COST || load.cost() <= limit.cost() * 1.5)
        && load.actorCount() <= limit.actorCount() * 2L + 1_024;
  }

  void runRound(long nowNanos) {
    reports.values().removeIf(report -> report.expiryNanos() <= nowNanos);
    reservations.values().removeIf(reservation -> reservation.expiryNanos() <= nowNanos);
    if (reports.size() >= Math.min(MIN_REPORT_COUNT, peers.getCount() * 3 / 4)) {
      mean = computeMean();
      meanExpiryNanos = nowNanos + MEAN_NANOS;
      updateState(mean, nowNanos);
    } else if (nowNanos >= meanExpiryNanos) {
      mean = null;
    }
    if (meter.isOutdated()) {
      surveyEndNanos = nowNanos;
      state = State.BALANCED;
    } else if (state != State.BALANCED && nowNanos - lastProgressNanos > STALL_NANOS) {
      surveyEndNanos = nowNanos;
      state = State.BALANCED;
      restStartNanos = nowNanos;
    }
    int probeCount = extraProbeCount;
    extraProbeCount = 0;
    if (isActive(nowNanos)) {
      probeCount = Math.min(PROBES_PER_ROUND, peers.getCount());
    } else if (nowNanos >= lastProbeNanos + extendIfIdle(nowNanos, PROBE_INTERVAL_NANOS)
        && meter.getLoad().cost() >= MIN_PROBING_COST) {
      lastProbeNanos = nowNanos;
      probeCount++;
    }
    for (int i = 0; i < probeCount; i++) {
      int slot = peers.drawSlot(state == State.UNDERLOADED);
      if (slot >= 0) {
        sendReport(slot, /* expectsReport= */ true);
      }
    }
  }

  void handleReport(long nowNanos, int slot, LoadReport report) {
    Load peer = report.load();
    long peerMeanCost = report.meanCost();
    Load own = meter.getLoad();
    // One far report may come from an outlier, which probes many peers.
    Load previousPeer = reports.isEmpty() ? peer : reports.get(reports.lastIntKey()).load();
    reports.putAndMoveToLast(slot, new Report(peer, nowNanos + REPORT_NANOS));
    if (reports.size() > MAX_REPORT_COUNT) {
      reports.removeFirst();
    }
    if (report.expectsReport()) {
      sendReport(slot, /* expectsReport= */ false);
    }
    if (state == State.UNDERLOADED && mean != null) {
      requestTransfer(
          nowNanos, slot, peer, (double) mean.cost(), mean.cost() * (1 - HELPER_DEVIATION));
    } else if (peerMeanCost > 0) {
      requestTransfer(
          nowNanos, slot, peer, peerMeanCost * (1 + HELPER_DEVIATION), (double) peerMeanCost);
    } else if (state == State.BALANCED
        && nowNanos >= restStartNanos + extendIfIdle(nowNanos, STALL_NANOS)
        && !meter.isOutdated()
        && isFarFrom(own, peer, nowNanos)
        && isFarFrom(own, previousPeer, nowNanos)) {
      // A survey's own reports must not prolong it.
      surveyEndNanos = nowNanos + SURVEY_NANOS;
      restStartNanos = surveyEndNanos;
    }
  }

  /** Handles the answer to a request: the actors that the member in {@code slot} now moves here. */
  void handleTransfer(long nowNanos, int slot, Load moved) {
    reservations.remove(slot);
    addMoved(nowNanos, slot, moved);
    donationBanNanos = moved.actorCount() == 0 ? donationBanNanos : nowNanos + DIRECTION_NANOS;
  }

  /** Returns the highest cost that this node may give in answer to {@code request}. */
  long getDonationLimit(long nowNanos, LoadRequest request) {
    long cost = meter.getLoad().cost();
    boolean isAllowed =
        nowNanos >= donationBanNanos || cost > (1 + START_DEVIATION) * request.minDonorCost();
    return isAllowed ? Math.min(request.maxCost(), cost - request.minDonorCost()) : 0;
  }

  /** Notes that this node has begun to move {@code moved} to the member in {@code slot}. */
  void handleDonation(long nowNanos, int slot, Load moved) {
    addMoved(nowNanos, slot, new Load(-moved.cost(), -moved.actorCount()));
    receiptBanNanos = moved.actorCount() == 0 ? receiptBanNanos : nowNanos + DIRECTION_NANOS;
  }

  private void addMoved(long nowNanos, int slot, Load moved) {
    meter.add(moved);
    reports.computeIfPresent(
        slot,
        (unused, report) ->
            new Report(
                new Load(
                    Math.max(0, report.load().cost() - moved.cost()),
                    Math.max(0, report.load().actorCount() - moved.actorCount())),
                report.expiryNanos()));
    lastProgressNanos = moved.actorCount() == 0 ? lastProgressNanos : nowNanos;
  }

  private long extendIfIdle(long nowNanos, long intervalNanos) {
    return meter.isIdle() && nowNanos >= strictUntilNanos
        ? IDLE_FACTOR * intervalNanos
        : intervalNanos;
  }

  private void sendReport(int slot, boolean expectsReport) {
    long meanCost = state == State.OVERLOADED && mean != null ? mean.cost() : 0;
    peers.send(slot, new LoadReport(meter.getLoad(), meanCost, expectsReport));
  }

  private void requestTransfer(
      long nowNanos, int slot, Load donor, double maxOwnCost, double minDonorCost) {
    long ownCost = meter.getLoad().cost();
    for (Reservation reservation : reservations.values()) {
      ownCost += reservation.cost();
    }
    double cost =
        Math.min(
            (donor.cost() - ownCost) / 2.0,
            Math.min(maxOwnCost - ownCost, donor.cost() - minDonorCost));
    // Each transfer makes its donor search its actors.
    if (cost >= Math.max(LoadMeter.COST_PER_ACTOR, maxOwnCost / 100)
        && !reservations.containsKey(slot)
        && nowNanos >= congestionEndNanos
        && (nowNanos >= receiptBanNanos || donor.cost() > URGENT_RATIO * ownCost)) {
      reservations.put(slot, new Reservation((long) cost, nowNanos + RESERVATION_NANOS));
      int maxIdleCount = Math.max(0, donor.actorCount() - meter.getLoad().actorCount()) / 2;
      peers.send(slot, new LoadRequest((long) cost, (long) minDonorCost, maxIdleCount));
    }
  }

  private Load computeMean() {
    Load own = meter.getLoad();
    double cost = 0;
    double actorCount = 0;
    for (Report report : reports.values()) {
      cost += report.load().cost();
      actorCount += report.load().actorCount();
    }
    // The reports stand for all peers, so an outlier does not overweight itself.
    double scale = (double) peers.getCount() / Math.max(1, reports.size());
    int memberCount = peers.getCount() + 1;
    return new Load(
        (long) ((cost * scale + own.cost()) / memberCount),
        (int) ((actorCount * scale + own.actorCount()) / memberCount));
  }

  private void updateState(Load currentMean, long nowNanos) {
    Load own = meter.getLoad();
    double deviation = (double) own.cost() / Math.max(1, currentMean.cost()) - 1;
    if (state == State.BALANCED) {
      boolean isFar = isActive(nowNanos) && isFarFrom(own, currentMean, nowNanos);
      farSinceNanos = isFar ? Math.min(farSinceNanos, nowNanos) : Long.MAX_VALUE;
      surveyEndNanos =
          isFar ? Math.max(surveyEndNanos, nowNanos + SURVEY_NANOS / 3) : surveyEndNanos;
      if (isFar
          && (nowNanos - farSinceNanos >= PERSISTENCE_NANOS
              || Math.abs(deviation) > LARGE_DEVIATION)) {
        farSinceNanos = Long.MAX_VALUE;
        state = deviation > 0 ? State.OVERLOADED : State.UNDERLOADED;
        lastProgressNanos = nowNanos;
      }
    } else if ((state == State.OVERLOADED ? deviation : -deviation) < STOP_DEVIATION) {
      state = State.BALANCED;
    }
  }

  private boolean isFarFrom(Load load, Load reference, long nowNanos) {
    long higherCost = Math.max(load.cost(), reference.cost());
    double threshold = START_DEVIATION;
    if (higherCost < BUSY_COST && nowNanos >= strictUntilNanos) {
      threshold =
          Math.max(threshold, NOISE_FACTOR / Math.sqrt(Math.max(1, reference.actorCount())));
    }
    return higherCost >= MIN_PROBING_COST
        && Math.abs(load.cost() - reference.cost())
            > threshold * reference.cost() + NOISE_FACTOR * LoadMeter.estimateNoise(reference);
  }
}
