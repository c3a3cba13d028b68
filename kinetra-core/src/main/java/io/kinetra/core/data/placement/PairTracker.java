package io.kinetra.core.data.placement;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.placement.Traffic.Edge;
import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pairs of actors that exchange many messages, from a sample and in bounded memory.
 *
 * <p>A pair gets an edge only at its second sample within a few seconds, which a table of hashes
 * detects. So traffic to random names allocates nothing, and costs one array access per sample.
 */
final class PairTracker {
  /** An edge with this many samples in its window is no accident. */
  static final int MIN_SAMPLE_COUNT = 4;

  /** A burst that is over by then would not repay a move. */
  private static final long MIN_EDGE_AGE_NANOS = 1_500_000_000;

  private static final long DECAY_INTERVAL_NANOS = 8_000_000_000L;
  private static final int DECAY_STEPS_PER_ROUND = 8;
  private static final int MAX_EDGES_PER_ACTOR = 256;
  private static final int MIN_SAMPLES_PER_SECOND = 2_048;
  private static final int MAX_SAMPLES_PER_SECOND = 65_536;
  private static final int SAMPLES_PER_ACTOR_SECOND = 1;

  /** After a failover, the restarted actors' messages are remote until their pairs are found. */
  private static final int SAMPLES_PER_NEW_ACTOR = 96;

  private static final double EXTRA_SAMPLING_NANOS = 4e9;

  /** A hash stays in the filter for about this many seconds. */
  private static final int FILTER_SECONDS = 4;

  private final SeededRandom random;
  private final int maxEdgeCount;
  private final Long2ObjectOpenHashMap<Edge> edges = new Long2ObjectOpenHashMap<>(0);
  private final List<Traffic> tracked = new ArrayList<>();
  private int[] filter = new int[0];
  private int targetSampleRate = MIN_SAMPLES_PER_SECOND;

  /** The mean number of messages that one sample stands for. */
  private int stride = 1;

  private int countdown = 1;
  private long sampledMessageCount;
  private int lastActorCount;
  private double extraSampleCount;
  private long lastMaintenanceNanos;
  private double dueDecayCount;
  private int decayIndex;

  PairTracker(SeededRandom random, int maxEdgeCount, long nowNanos) {
    this.random = random;
    this.maxEdgeCount = maxEdgeCount;
    lastMaintenanceNanos = nowNanos;
  }

  /** Counts one message; returns whether it belongs to the sample. */
  boolean isSampleDue() {
    if (--countdown > 0) {
      return false;
    }
    // A fixed distance could always hit the same message of a periodic pattern.
    countdown = 1 + random.nextInt(2 * stride - 1);
    return true;
  }

  /** Adds a sampled message; returns its edge, or null if the pair has none yet. */
  @Nullable Edge addSample(PlacedActor sender, ActorKey target, long nowNanos) {
    sampledMessageCount += stride;
    long hash = computeHash(sender, target);
    Edge edge = sender.traffic == null ? null : edges.get(hash);
    if (edge == null && !target.equals(sender.getKey()) && passesFilter(hash)) {
      edge = tryAddEdge(sender, target, hash, nowNanos);
    }
    if (sender.traffic != null) {
      sender.traffic.sentCount += stride;
    }
    if (edge != null) {
      edge.messageCount += stride;
      edge.sampleCount++;
    }
    return edge;
  }

  /** Notes that the last sample, along {@code edge}, went to {@code receiver} on this node. */
  void addLocalReceipt(PlacedActor sender, Edge edge, PlacedActor receiver, long nowNanos) {
    Traffic traffic = track(receiver, nowNanos);
    if (!edge.isFollowing || traffic.followers.isEmpty()) {
      edge.isFollowing = true;
      traffic.addFollower(sender);
    }
    traffic.locallyReceivedCount += stride;
  }

  /** Returns the traffic of {@code actor}, and starts to measure it if necessary. */
  Traffic track(PlacedActor actor, long nowNanos) {
    if (actor.traffic == null) {
      actor.traffic = new Traffic(actor, nowNanos);
      tracked.add(actor.traffic);
    }
    return actor.traffic;
  }

  /** Returns the live list of measured actors, which may include some that have ended. */
  List<Traffic> getTracked() {
    return tracked;
  }

  int getEdgeCount() {
    return edges.size();
  }

  /** Adapts the sampling to the message rate, and decays a share of the actors. */
  void maintain(long nowNanos, int actorCount, int stepSize) {
    long elapsedNanos = Math.max(1, nowNanos - lastMaintenanceNanos);
    lastMaintenanceNanos = nowNanos;
    targetSampleRate =
        (int)
            Math.min(
                MAX_SAMPLES_PER_SECOND,
                Math.max(MIN_SAMPLES_PER_SECOND, (long) SAMPLES_PER_ACTOR_SECOND * actorCount));
    extraSampleCount =
        extraSampleCount * Math.max(0, 1 - elapsedNanos / EXTRA_SAMPLING_NANOS)
            + SAMPLES_PER_NEW_ACTOR * Math.max(0, actorCount - lastActorCount);
    lastActorCount = actorCount;
    double sampleRate =
        Math.min(
            MAX_SAMPLES_PER_SECOND,
            targetSampleRate + extraSampleCount * 1e9 / EXTRA_SAMPLING_NANOS);
    stride = 1 + (int) (sampledMessageCount * 1e9 / elapsedNanos / sampleRate);
    sampledMessageCount = 0;
    dueDecayCount += tracked.size() * Math.min(1, (double) elapsedNanos / DECAY_INTERVAL_NANOS);
    dueDecayCount = Math.min(dueDecayCount, DECAY_STEPS_PER_ROUND * stepSize);
    for (; dueDecayCount >= 1 && !tracked.isEmpty(); dueDecayCount--) {
      decayIndex = decayIndex < tracked.size() ? decayIndex : 0;
      if (decay(tracked.get(decayIndex), nowNanos)) {
        decayIndex++;
      } else {
        tracked.set(decayIndex, tracked.get(tracked.size() - 1));
        tracked.remove(tracked.size() - 1);
      }
    }
  }

  /** Returns whether {@code traffic} is still needed. */
  private boolean decay(Traffic traffic, long nowNanos) {
    PlacedActor actor = traffic.actor;
    if (actor.isEnded()) {
      traffic.edges.forEach(edge -> edges.remove(computeHash(actor, edge.peer)));
      return false;
    }
    if (traffic.getWindowNanos(nowNanos) < DECAY_INTERVAL_NANOS / 2) {
      return true;
    }
    traffic.decay(nowNanos);
    traffic.edges.removeIf(
        edge -> edge.sampleCount < 0.5 && edges.remove(computeHash(actor, edge.peer), edge));
    boolean isNeeded =
        !traffic.edges.isEmpty()
            || traffic.locallyReceivedCount >= 1
            || !traffic.followers.isEmpty()
            || traffic.anchor != null
            || traffic.drainGraceNanos > 0
            || traffic.restUntilNanos > nowNanos;
    actor.traffic = isNeeded ? traffic : null;
    return isNeeded;
  }

  private boolean passesFilter(long hash) {
    if (filter.length < targetSampleRate * FILTER_SECONDS) {
      filter = new int[HashCommon.nextPowerOfTwo(targetSampleRate * FILTER_SECONDS)];
    }
    int index = (int) hash & (filter.length - 1);
    int previousTag = filter[index];
    filter[index] = (int) (hash >>> Integer.SIZE);
    return previousTag == filter[index];
  }

  private @Nullable Edge tryAddEdge(PlacedActor sender, ActorKey target, long hash, long nowNanos) {
    if (edges.size() >= maxEdgeCount || edges.containsKey(hash)) {
      return null;
    }
    Traffic traffic = track(sender, nowNanos);
    if (traffic.edges.size() >= MAX_EDGES_PER_ACTOR) {
      return null;
    }
    Edge edge = new Edge(target, nowNanos + MIN_EDGE_AGE_NANOS);
    traffic.edges.add(edge);
    edges.put(hash, edge);
    return edge;
  }

  /** The token keeps the edges of an activation that has ended apart from its successor's. */
  private static long computeHash(PlacedActor sender, ActorKey target) {
    return SeededRandom.mix(
        sender.getKey().getHash() * 31 + sender.getFencingToken() + target.getHash());
  }
}
