package io.kinetra.core.data.inheritance;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ledger.FinalView;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.Survivor;
import io.kinetra.core.model.View;
import java.util.ArrayList;
import java.util.List;

/** The {@link SurvivorProof} of each recovery from which this node may still have copies. */
final class SurvivorProofs extends DataComponent {
  private final List<SurvivorProof> proofs = new ArrayList<>(0);

  /** The hosts that the last seal has listed, until they join. */
  private final List<Survivor> awaitedHosts = new ArrayList<>(0);

  private long deadlineNanos;
  private boolean isCounted;

  SurvivorProofs(DataContext context) {
    super(context);
  }

  /** Ends all proofs, since the present generation does not follow a recovery. */
  void invalidateAll() {
    proofs.forEach(SurvivorProof::invalidate);
    proofs.clear();
    awaitedHosts.clear();
    isCounted = false;
  }

  /** Returns the proof of the recovery from {@code lastView}, and continues the earlier ones. */
  SurvivorProof startProof(View lastView) {
    return startProof(lastView, new SurvivingMembers(lastView, cluster.getState().survivors()));
  }

  /** Returns the proofs of the previous process's states, by {@code FinalState.proofIndex}. */
  List<SurvivorProof> restoreProofs(FinalView finalView) {
    ClusterState first = cluster.getState();
    SurvivingMembers members = new SurvivingMembers(finalView.view(), first.survivors());
    startProof(finalView.view(), members);
    finalView
        .pendingProofs()
        .forEach(
            pending ->
                proofs.add(SurvivorProof.restore(pending, members, first, time.getNowNanos())));
    return List.copyOf(proofs);
  }

  private SurvivorProof startProof(View lastView, SurvivingMembers members) {
    ClusterState first = cluster.getState();
    long nowNanos = time.getNowNanos();
    proofs.forEach(proof -> proof.resume(lastView, members, first, nowNanos));
    proofs.removeIf(proof -> proof.getState(nowNanos) == SurvivorProof.State.INVALID);
    SurvivorProof proof = SurvivorProof.create(members, first, nowNanos);
    proofs.add(proof);
    View view = first.view();
    awaitedHosts.clear();
    awaitedHosts.addAll(first.survivors().listHosts());
    Survivor self =
        new Survivor(view.getAddress(first.selfSlot()), view.getJoinId(first.selfSlot()));
    isCounted = view.getWireVersion() >= WireVersions.V7 && awaitedHosts.contains(self);
    awaitedHosts.removeIf(host -> host.isIn(view));
    deadlineNanos = nowNanos + SurvivorProof.JOIN_TIMEOUT_NANOS;
    return proof;
  }

  /** Follows a view other than a generation's first. */
  void handleView(View view) {
    proofs.forEach(proof -> proof.handleView(view));
    awaitedHosts.removeIf(host -> host.isIn(view));
  }

  /** Returns whether the proofs of other hosts may rely on this one to offer all its copies. */
  boolean isCounted() {
    return isCounted;
  }

  /** Returns whether a host that may have a provable copy has yet to join. */
  boolean isAwaitingHosts() {
    return !awaitedHosts.isEmpty() && time.getNowNanos() < deadlineNanos;
  }
}
