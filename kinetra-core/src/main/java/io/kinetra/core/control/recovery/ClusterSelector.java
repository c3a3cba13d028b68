package io.kinetra.core.control.recovery;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.recovery.ClusterEvidence.Contact;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.RecoveryMessages.PeerInfo;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cluster of a process that has not been a member yet: the only one with its name among
 * its seeds. The fastest answer does not decide: it waits for every seed, briefly if most of them
 * agree, and otherwise for longer than a healthy process pauses. If they name none, it takes one
 * that has announced itself. A disk's own cluster is given up if it stays silent and every seed
 * denies it, or if it stays without a quorum while most seeds serve another.
 */
final class ClusterSelector {
  private static final long REQUEST_INTERVAL_NANOS = 200 * Durations.MILLISECOND;

  /** How long the other seeds have once most have answered; they are asked four times. */
  private static final long MAJORITY_WAIT_NANOS = 200 * Durations.MILLISECOND;

  private static final long CLUSTER_TIMEOUT_NANOS = 10 * Durations.SECOND;

  /** By then a process has moved to the cluster of its seeds, if it is going to. */
  static final long SWITCH_TIMEOUT_NANOS = CLUSTER_TIMEOUT_NANOS + 2 * StateQuery.TIMEOUT_NANOS;

  private final ControlContext context;
  private final ClusterMemory memory;
  private final RecoveryHost host;
  private final ClusterEvidence evidence;
  private final ObjectLinkedOpenHashSet<NodeAddress> sample = new ObjectLinkedOpenHashSet<>();
  private final Object2ObjectLinkedOpenHashMap<NodeAddress, PeerInfo> answers =
      new Object2ObjectLinkedOpenHashMap<>();
  private long roundEndNanos = Durations.DISTANT_PAST;
  private long nextRequestNanos;
  private long clusterHeardNanos;
  private boolean hasHeardOwnCluster;
  private boolean hasHeardOtherCluster;
  private Blocker blocker = Blocker.NONE;

  /** Whether the last count showed that another serving cluster lacks a majority of the seeds. */
  private boolean keepsCluster;

  ClusterSelector(
      long nowNanos,
      ControlContext context,
      ClusterMemory memory,
      RecoveryHost host,
      ClusterEvidence evidence) {
    this.evidence = evidence;
    this.context = context;
    this.memory = memory;
    this.host = host;
    clusterHeardNanos = nowNanos;
  }

  Blocker getBlocker(long nowNanos) {
    Contact other = findCompetingCluster(nowNanos);
    if (other != null && keepsCluster) {
      return Blocker.of(
          Blocker.Reason.SEVERAL_CLUSTERS, List.of(other.address(), context.selfAddress()));
    } else if (other != null) {
      return Blocker.of(
          memory.getStore().hasJoined()
              ? Blocker.Reason.SUPERSEDED_CLUSTER
              : Blocker.Reason.SWITCHING_CLUSTER,
          List.of(other.address()));
    } else if (!isSelecting(nowNanos)) {
      return Blocker.NONE;
    }
    Blocker founding = evidence.getFoundingBlocker(nowNanos);
    return blocker.reason() == Blocker.Reason.NO_CLUSTER && founding.reason() != Blocker.Reason.NONE
        ? founding
        : blocker;
  }

  /** Returns whether another cluster serves, and may have most of the seeds. */
  boolean mayBeSuperseded(long nowNanos) {
    return !keepsCluster && findCompetingCluster(nowNanos) != null;
  }

  /** Returns whether another cluster with this name has answered before this process has joined. */
  boolean hasHeardOtherCluster() {
    return hasHeardOtherCluster && !memory.getStore().hasJoined();
  }

  /** Treats {@code founder}, which may include this process in a new cluster, as a seed. */
  void addFounder(NodeAddress founder) {
    sample.add(founder);
  }

  void handlePeer(long nowNanos, NodeAddress source, PeerInfo peer) {
    boolean isInCluster = hasOwnName(peer) && peer.clusterId() != 0;
    hasHeardOtherCluster |= isInCluster && peer.clusterId() != memory.getClusterId();
    if (isInCluster && peer.clusterId() == memory.getClusterId()) {
      clusterHeardNanos = nowNanos;
      hasHeardOwnCluster = true;
    }
    if (isQuerying(nowNanos) && roundEndNanos != Durations.DISTANT_PAST) {
      if (sample.contains(source)) {
        answers.put(source, peer);
      }
      if (answers.size() == sample.size() || (!isEarly(nowNanos) && isMajorityInCluster())) {
        evaluateAnswers(nowNanos);
      }
    }
  }

  void poll(long nowNanos) {
    if (!isQuerying(nowNanos)) {
      keepsCluster = false;
      sample.clear();
      answers.clear();
      roundEndNanos = Durations.DISTANT_PAST;
      nextRequestNanos = Durations.NEVER;
      return;
    }
    if (nowNanos >= roundEndNanos) {
      if (roundEndNanos != Durations.DISTANT_PAST) {
        evaluateAnswers(nowNanos);
      }
      startRound(nowNanos);
    }
    if (nowNanos >= nextRequestNanos) {
      boolean isEarly = isEarly(nowNanos);
      nextRequestNanos = nowNanos + (isEarly ? MAJORITY_WAIT_NANOS / 4 : REQUEST_INTERVAL_NANOS);
      if (!isEarly && isMajorityInCluster()) {
        evaluateAnswers(nowNanos);
      }
      for (NodeAddress seed : sample) {
        if (!answers.containsKey(seed) || (!isEarly && answers.get(seed).clusterId() == 0)) {
          memory.sendDiscoveryRequest(seed);
        }
      }
    }
  }

  long getNextDeadlineNanos() {
    return nextRequestNanos;
  }

  /** Returns another cluster that serves while this process's own does not, or null. */
  private @Nullable Contact findCompetingCluster(long nowNanos) {
    Joiner joiner = host.getJoiner();
    boolean isServing =
        joiner == null ? host.getState().isLeased(nowNanos) : joiner.hasServingContact();
    return isServing ? null : evidence.findOtherServingCluster(nowNanos);
  }

  private boolean isQuerying(long nowNanos) {
    return isSelecting(nowNanos) || findCompetingCluster(nowNanos) != null;
  }

  private boolean isSelecting(long nowNanos) {
    // A cluster that this process has only heard of has no stored state to lose.
    long timeoutNanos = CLUSTER_TIMEOUT_NANOS / (memory.getStore().getClusterId() == 0 ? 2 : 1);
    return host.getJoiner() != null
        && !memory.getStore().hasJoined()
        && (memory.getClusterId() == 0 || nowNanos - clusterHeardNanos > timeoutNanos);
  }

  private boolean isEarly(long nowNanos) {
    return nowNanos < roundEndNanos - StateQuery.TIMEOUT_NANOS + MAJORITY_WAIT_NANOS;
  }

  private boolean isMajorityInCluster() {
    return answers.values().stream()
                .filter(peer -> hasOwnName(peer) && peer.clusterId() != 0)
                .count()
            * 2
        > sample.size();
  }

  private boolean hasOwnName(PeerInfo peer) {
    return peer.clusterName().equals(context.identity().clusterName());
  }

  private void startRound(long nowNanos) {
    sample.clear();
    answers.clear();
    sample.addAll(memory.drawSeedSample());
    roundEndNanos = nowNanos + StateQuery.TIMEOUT_NANOS;
    nextRequestNanos = nowNanos;
  }

  private void evaluateAnswers(long nowNanos) {
    if (isSelecting(nowNanos)) {
      selectCluster(nowNanos);
    }
    Contact other = findCompetingCluster(nowNanos);
    keepsCluster = other != null && !hasSeedMajority(other);
    Joiner joiner = host.getJoiner();
    if (other != null
        && !keepsCluster
        && joiner != null
        && !memory.getStore().hasJoined()
        && joiner.getIsolationNanos(nowNanos) > CLUSTER_TIMEOUT_NANOS) {
      switchCluster(nowNanos, joiner, other.clusterId(), other.address());
    }
  }

  /** A silent seed counts against {@code other}, and one without a cluster does not count. */
  private boolean hasSeedMajority(Contact other) {
    int margin = other.isInvitation() && !sample.contains(other.address()) ? 1 : 0;
    margin -= memory.isSeed() && hasHeardOwnCluster ? 1 : 0;
    for (NodeAddress seed : sample) {
      PeerInfo peer = answers.get(seed);
      if (peer == null || (hasOwnName(peer) && peer.clusterId() != 0)) {
        margin += peer != null && peer.clusterId() == other.clusterId() ? 1 : -1;
      }
    }
    return margin > 0;
  }

  private void switchCluster(long nowNanos, Joiner joiner, long clusterId, NodeAddress contact) {
    memory.getStore().forgetCluster();
    memory.setClusterId(clusterId);
    clusterHeardNanos = nowNanos;
    joiner.switchCluster(nowNanos, contact);
  }

  private void selectCluster(long nowNanos) {
    Long2ObjectLinkedOpenHashMap<NodeAddress> seedsByCluster = new Long2ObjectLinkedOpenHashMap<>();
    List<NodeAddress> otherNameSeeds = new ArrayList<>();
    List<NodeAddress> silentSeeds = new ArrayList<>();
    for (NodeAddress seed : sample) {
      PeerInfo peer = answers.get(seed);
      if (peer == null || !hasOwnName(peer)) {
        (peer == null ? silentSeeds : otherNameSeeds).add(seed);
      } else if (peer.clusterId() != 0) {
        seedsByCluster.putIfAbsent(peer.clusterId(), seed);
      }
    }
    boolean hasStoredCluster = memory.getStore().getClusterId() != 0;
    if (seedsByCluster.isEmpty() && !hasStoredCluster) {
      evidence
          .listAnnouncers(nowNanos)
          .forEach(contact -> seedsByCluster.put(contact.clusterId(), contact.address()));
    }
    Joiner joiner = host.getJoiner();
    blocker = Blocker.NONE;
    if (seedsByCluster.size() > 1) {
      blocker =
          Blocker.of(Blocker.Reason.SEVERAL_CLUSTERS, new ArrayList<>(seedsByCluster.values()));
    } else if (seedsByCluster.size() == 1) {
      if (joiner != null && (silentSeeds.isEmpty() || !hasStoredCluster)) {
        long clusterId = seedsByCluster.firstLongKey();
        switchCluster(nowNanos, joiner, clusterId, seedsByCluster.get(clusterId));
      }
    } else if (!otherNameSeeds.isEmpty()) {
      blocker = Blocker.of(Blocker.Reason.OTHER_NAME, otherNameSeeds);
    } else if (!hasStoredCluster) {
      boolean isKnown = silentSeeds.isEmpty() && memory.hasResolvedSeeds();
      memory.setClusterId(isKnown ? 0 : memory.getClusterId());
      blocker =
          Blocker.of(
              isKnown ? Blocker.Reason.NO_CLUSTER : Blocker.Reason.SILENT_SEEDS, silentSeeds);
    }
  }
}
