package io.kinetra.core.control.lifecycle;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.readiness.Readiness;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.control.recovery.Joiner;
import io.kinetra.core.control.recovery.RecoveryHost;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodePhase;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.StoreIds;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewDelta.Admission;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewHistory.FencedView;
import io.kinetra.core.wire.RecoveryMessages.StateReport;
import io.kinetra.core.wire.Report.Intent;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sequence of memberships of one process. Transitions: JOINING to MEMBER on an admission or a
 * founding; MEMBER to JOINING on a removal or a seal; and any state to LEFT, finally, once a
 * graceful stop needs no more views. A stopping process that is evicted with actors rejoins,
 * because only a member can move them. So does a sealed host, because the copies of all survivors
 * are doubtful unless each of them joins.
 */
final class Lifecycle implements RecoveryHost {
  private final ControlContext context;
  private final ClusterMemory memory;
  private final ControlOutput output;
  private final Readiness readiness;
  private final StatePublisher publisher;
  private @Nullable Joiner joiner;
  private @Nullable MemberSession session;
  private boolean isStopping;
  private Intent drainIntent = Intent.DRAIN;
  private boolean hasLeft;
  private boolean isSealing;
  private boolean isAwaitedSurvivor;

  /** False while other cores of this process may need this one, unless a view has let it leave. */
  private boolean isExitAllowed;

  /** The latest generation, or 0 once the data loop holds no actor that could still move. */
  private int hostingGeneration;

  Lifecycle(
      long nowNanos,
      ControlContext context,
      ClusterMemory memory,
      Readiness readiness,
      ControlOutput output) {
    this.readiness = readiness;
    this.context = context;
    this.memory = memory;
    this.output = output;
    isExitAllowed = context.identity().profile().core().count() == 1;
    publisher = new StatePublisher(context, memory, output);
    joiner = new Joiner(nowNanos, context, memory, readiness);
  }

  @Override
  public @Nullable Joiner getJoiner() {
    return joiner;
  }

  @Nullable MemberSession getSession() {
    return session;
  }

  @Override
  public ClusterState getState() {
    return publisher.getState();
  }

  NodePhase getPhase() {
    if (hasLeft || readiness.isStuck()) {
      return hasLeft ? NodePhase.LEFT : NodePhase.STUCK;
    }
    if (session == null) {
      return NodePhase.JOINING;
    }
    return isStopping ? NodePhase.DRAINING : NodePhase.MEMBER;
  }

  @Override
  public boolean isActive() {
    return session != null || joiner != null;
  }

  void becomeMember(long nowNanos, ViewHistory history) {
    if (joiner == null) {
      throw new IllegalStateException(
          "phase transition: phase="
              + getPhase()
              + " cannot become a member of view="
              + history.getView().getRef());
    }
    joiner = null;
    session = new MemberSession(nowNanos, context, memory, readiness, publisher, history);
    hostingGeneration = session.getGeneration();
    isAwaitedSurvivor = false;
    if (isStopping) {
      session.setIntent(drainIntent);
    }
  }

  @Override
  public void foundView(
      long nowNanos,
      List<MemberRecord> founders,
      Map<NodeAddress, StateReport> reports,
      boolean needsFence,
      boolean isCommanded) {
    int wireVersion = needsFence ? memory.getStore().getWireVersion() : findCommonVersion(reports);
    List<Admission> admissions = new ArrayList<>();
    List<MemberProfile> profiles = new ArrayList<>();
    for (MemberRecord founder : founders) {
      StateReport report = Objects.requireNonNull(reports.get(founder.address()));
      if (!report.profile().supportsWireVersion(wireVersion)) {
        continue;
      }
      profiles.add(report.profile());
      admissions.add(
          new Admission(
              admissions.size(),
              founder.address(),
              report.machineId(),
              founder.memberId(),
              report.joinId(),
              profiles.size()));
    }
    IntList none = IntList.of();
    long nonce = context.random().nextLong();
    StoreEpoch epoch = findLatestEpoch(reports);
    View view =
        new ViewDelta(
                founders.get(0).viewNumber(),
                none,
                none,
                none,
                admissions,
                profiles,
                wireVersion,
                none,
                none,
                isCommanded ? StoreIds.FLOOR_REQUIRED : StoreIds.FLOOR_EXPECTED,
                needsFence ? memory.getStore().getDiscardViewNumber() : 0,
                List.of(),
                // The store of such a cluster has no epoch, and belongs to a founding with the id
                // 0.
                needsFence && memory.getStore().predatesEpochs() && epoch.equals(StoreEpoch.NONE)
                    ? epoch
                    : epoch.withFounding(founders.get(0).viewNumber(), nonce, isCommanded),
                none,
                none,
                List.of(),
                PauseSetting.NONE,
                none)
            .applyTo(new View(0, nonce, 0, List.of()));
    long fenceNanos =
        nowNanos + context.config().getUpperBound(context.config().getBaseLeaseNanos());
    becomeMember(
        nowNanos,
        new ViewHistory(
            new FencedView(view, needsFence ? fenceNanos : ClusterState.NO_FENCE), new byte[0]));
  }

  /** Returns the latest store epoch that a responder's disk knows for this cluster. */
  private StoreEpoch findLatestEpoch(Map<NodeAddress, StateReport> reports) {
    return reports.values().stream()
        .filter(report -> report.sender().clusterId() == memory.getClusterId())
        .map(StateReport::storeEpoch)
        .max(StoreEpoch.RECENCY)
        .orElse(StoreEpoch.NONE);
  }

  /** Returns the wire version of a new cluster: the newest that every responder supports. */
  private int findCommonVersion(Map<NodeAddress, StateReport> reports) {
    return Math.max(
        context.identity().profile().minWireVersion(),
        reports.values().stream()
            .mapToInt(report -> report.sender().maxWireVersion())
            .reduce(WireVersions.NEWEST, Math::min));
  }

  @Override
  public void restartJoining(long nowNanos) {
    isAwaitedSurvivor |=
        session != null
            && !session.hasEnded()
            && !context.identity().profile().kinds().isEmpty()
            && memory.getStore().hasViewWithHolders();
    deactivate(nowNanos);
    if (!hasLeft) {
      joiner = new Joiner(nowNanos, context, memory, readiness);
    }
  }

  @Override
  public void setSealing(boolean newIsSealing) {
    isSealing = newIsSealing;
  }

  @Override
  public void sendNotice(long nowNanos, NodeAddress destination) {
    if (session != null) {
      session.getNotices().send(nowNanos, destination);
    }
  }

  /** Ends the present generation or join attempt, and stays silent. */
  private void deactivate(long nowNanos) {
    joiner = null;
    if (session != null) {
      endSession(nowNanos, session);
    }
    if (mayExit() && !hasLeft) {
      hasLeft = true;
      output.onLeft();
    }
  }

  /** Asks for a view that marks this node as draining, or that removes it. */
  void requestStop(long nowNanos, Intent intent) {
    isStopping = true;
    drainIntent = intent == Intent.TRY_DRAIN ? intent : Intent.DRAIN;
    if (intent == Intent.LEAVE) {
      hostingGeneration = 0;
    }
    if (session != null && session.getIntent() != Intent.LEAVE) {
      session.setIntent(intent);
    }
    exitIfNonMember(nowNanos);
  }

  /** Withdraws a drain, unless the process is about to exit without actors. */
  void cancelStop() {
    if (!mayExit()) {
      isStopping = false;

      if (session != null) {
        session.setIntent(Intent.STAY);
      }
    }
  }

  void allowExit() {
    isExitAllowed = true;
  }

  void handleNoActors(int generation) {
    if (generation == hostingGeneration) {
      hostingGeneration = 0;
    }
  }

  /** Lets a stopping process exit with its actors if the members refuse it for good. */
  void checkBlocker(Supplier<Blocker> blocker) {
    if (isStopping && joiner != null) {
      Blocker.Reason reason = blocker.get().reason();
      if (reason == Blocker.Reason.WIRE_VERSION || reason == Blocker.Reason.CONFLICT) {
        hostingGeneration = 0;
        isAwaitedSurvivor = false;
      }
    }
  }

  private boolean mayExit() {
    return isStopping
        && hostingGeneration == 0
        && isExitAllowed
        && !isSealing
        && !isAwaitedSurvivor;
  }

  private void exitIfNonMember(long nowNanos) {
    if (!mayExit() || session != null) {
      return;
    }
    if (joiner != null && joiner.mayBeAdmitted(nowNanos)) {
      // An admitted process that has exited would hold its shards until it is evicted.
      joiner.withdraw();
    } else {
      deactivate(nowNanos);
    }
  }

  /** Starts to rejoin if the session has learned of its removal. */
  void checkSession(long nowNanos) {
    if (session != null && session.hasEnded()) {
      NodeAddress informer = session.getInformer();
      isExitAllowed |= session.getIntent() == Intent.LEAVE;
      restartJoining(nowNanos);
      if (joiner != null) {
        joiner.suggestContact(informer);
      }
    }
  }

  void poll(long nowNanos) {
    readiness.observations.setPeersStalled(session != null && session.hasStalledPeers(nowNanos));
    readiness.poll(nowNanos, session != null && session.hasQuorumReport(nowNanos));
    if (mayExit() && getPhase() == NodePhase.STUCK) {
      deactivate(nowNanos);
    }
    if (session != null) {
      session.poll(nowNanos);
      checkSession(nowNanos);
    }
    exitIfNonMember(nowNanos);
    if (joiner != null) {
      joiner.poll(nowNanos);
    }
  }

  long getNextDeadlineNanos() {
    if (session != null) {
      return session.getNextDeadlineNanos();
    }
    return joiner == null ? Durations.NEVER : joiner.getNextDeadlineNanos();
  }

  private void endSession(long nowNanos, MemberSession ended) {
    session = null;
    readiness.leaveView();
    View view = ended.getView();
    memory.recordDeparture(ended.getGeneration(), ended.getMinRemovalViewNumber());
    ObjectSet<NodeAddress> leftAddresses = new ObjectOpenHashSet<>();
    if (ended.getIntent() == Intent.LEAVE) {
      leftAddresses.add(context.selfAddress());
    }
    context
        .membership()
        .applyView(
            nowNanos,
            memory.getClusterId(),
            view.withoutMember(view.findSlot(context.selfAddress())),
            -1,
            leftAddresses);
    context.messenger().setGeneration(0);
    publisher.publishNonMember();
  }
}
