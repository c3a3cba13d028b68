package io.kinetra.events.follow;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.events.Revocations;
import io.kinetra.events.Revocations.Entries;
import io.kinetra.events.Revocations.GatewayId;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's copy of the {@link Revocations}. It confirms each version that it has applied, and
 * reports the gateways that the cluster has removed, because an actor cannot read the view.
 */
public final class RevocationFollower implements Cancellable {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Duration ENFORCEMENT_POLL_INTERVAL = Duration.ofMillis(1);
  private static final long NO_VERSION = -1;
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final ActorSystem system;
  private final Supplier<ClusterState> clusterState;
  private final StateFollower.Listener<Entries> listener;
  private final LongSupplier enforcedVersion;
  private final long instance;
  private final Cancellable follower;
  private final Cancellable retryTimer;
  private final EndedMembers endedMembers = new EndedMembers();

  /** The id under which the actor waits for this gateway, and its version at that time. */
  private @Nullable GatewayId registeredId;

  private Cancellable enforcementTimer = () -> {};
  private Runnable onDeregistered = () -> {};
  private long registeredVersion;
  private long appliedVersion = NO_VERSION;

  /** The gateways that the actor's last reply has named. */
  private List<GatewayId> suspects = List.of();

  private boolean isConfirmationDue;
  private boolean isAsking;
  private boolean isCancelled;

  /** The generation in which this copy has had every answered revocation, or 0. */
  private volatile int currentGeneration;

  /** The end of the {@link Revocations#UNSAVED_REGISTRATION_LEASE}, while that applies. */
  private volatile long leaseEndNanos = NO_DEADLINE;

  /** Begins to follow; {@code system} is that of a task on the node of {@code clusterState}. */
  public RevocationFollower(
      ActorSystem system,
      Supplier<ClusterState> clusterState,
      StateFollower.Listener<Entries> listener) {
    this(system, clusterState, listener, () -> Long.MAX_VALUE);
  }

  /**
   * For a {@code listener} whose effects follow later; they are complete up to {@code
   * enforcedVersion}.
   */
  public RevocationFollower(
      ActorSystem system,
      Supplier<ClusterState> clusterState,
      StateFollower.Listener<Entries> listener,
      LongSupplier enforcedVersion) {
    this.enforcedVersion = enforcedVersion;
    this.system = system;
    this.clusterState = clusterState;
    this.listener = listener;
    instance = system.getRandom().nextLong();
    follower =
        new StateFollower<>(
            system,
            Revocations.REF,
            new Revocations.Read(/* includesEntries= */ false),
            new Revocations.Read(/* includesEntries= */ true),
            new ConfirmingListener());
    retryTimer =
        system.scheduleAtFixedRate(
            RETRY_INTERVAL,
            (skippedCount, latenessNanos) -> {
              forgetLapsedRegistration();
              recordEndedMembers();
              isConfirmationDue |= !suspects.isEmpty() || !isCurrent();
              sendConfirmation();
            });
  }

  /** Returns whether the copy has every answered revocation; any thread may call it. */
  public boolean isCurrent() {
    int generation = currentGeneration;
    return generation != 0 && generation == clusterState.get().generation();
  }

  /**
   * Returns whether the actor may have lost this gateway's registration, which {@link #isCurrent}
   * shows only some time later. Any thread may call it.
   */
  public boolean hasLapsed(long nowNanos) {
    return nowNanos >= leaseEndNanos;
  }

  /** Cancels this, and runs {@code callback} once the actor no longer waits for this gateway. */
  public void deregisterGateway(Runnable callback) {
    onDeregistered = callback;
    cancel();
  }

  private void recordEndedMembers() {
    ClusterState state = clusterState.get();
    if (state.canFork() && state.isMember()) {
      endedMembers.addFromView(state.view());
      isConfirmationDue |= !listEndedGateways().isEmpty();
    }
  }

  private void finishDeregistration() {
    retryTimer.cancel();
    onDeregistered.run();
  }

  private void forgetLapsedRegistration() {
    if (hasLapsed(system.getNanoTime())) {
      currentGeneration = 0;
      registeredId = null;
    }
  }

  /** Stops following, and tells the actor not to wait for this gateway. */
  @Override
  public void cancel() {
    isCancelled = true;
    currentGeneration = 0;
    follower.cancel();
    enforcementTimer.cancel();
    isConfirmationDue = true;
    sendConfirmation();
  }

  private void sendConfirmation() {
    ClusterState state = clusterState.get();
    if (!isConfirmationDue || isAsking || !state.isMember()) {
      return;
    }
    if (appliedVersion == NO_VERSION) {
      if (isCancelled) {
        finishDeregistration();
      }
      return;
    }
    GatewayId id = new GatewayId(system.getNodeAddress(), state.generation(), instance);
    List<GatewayId> endedGateways = isCancelled ? List.of(id) : listEndedGateways();
    isConfirmationDue = false;
    isAsking = true;
    long sendNanos = system.getNanoTime();
    system.ask(
        Revocations.REF,
        new Revocations.Confirm(id, appliedVersion, endedGateways),
        outcome -> {
          isAsking = false;
          if (!(outcome instanceof Outcome.Ok<Entries> ok)) {
            isConfirmationDue = true;
          } else if (endedGateways.contains(id)) {
            finishDeregistration();
          } else {
            endedMembers.markReported(endedGateways);
            handleReply(id, ok.value(), sendNanos);
          }
        });
  }

  private void handleReply(GatewayId id, Entries reply, long sendNanos) {
    forgetLapsedRegistration();
    boolean wasSaved = id.equals(registeredId) && leaseEndNanos == NO_DEADLINE;
    // The activation of another side would not know of a lease.
    long leaseNanos =
        clusterState.get().canFork() ? 0 : Revocations.UNSAVED_REGISTRATION_LEASE.toNanos();
    leaseEndNanos =
        wasSaved || !reply.gateways().contains(id) ? NO_DEADLINE : sendNanos + leaseNanos;
    if (!id.equals(registeredId)) {
      registeredId = id;
      registeredVersion = reply.version();
    }
    updateCurrentGeneration();
    suspects = reply.gateways();
    isConfirmationDue |= !listEndedGateways().isEmpty();
    sendConfirmation();
  }

  /** The revocations up to {@link #registeredVersion} have not waited for this gateway. */
  private void updateCurrentGeneration() {
    if (registeredId != null
        && appliedVersion >= registeredVersion
        && !isCancelled
        && !hasLapsed(system.getNanoTime())) {
      currentGeneration = registeredId.generation();
    }
  }

  /** Returns the suspects and the unreported members that can no longer serve a player. */
  private List<GatewayId> listEndedGateways() {
    ClusterState state = clusterState.get();
    if (!state.isMember() || system.getNanoTime() < state.fenceNanos()) {
      return List.of();
    }
    Stream<GatewayId> endedSuspects =
        suspects.stream()
            .filter(
                gateway ->
                    state.canFork()
                        ? endedMembers.containsMemberOf(gateway) || hasEnded(state.view(), gateway)
                        : isRemoved(state.view(), gateway));
    return Stream.concat(endedSuspects, endedMembers.listUnreported().stream()).toList();
  }

  /** An evicted member may continue on another side, unless its process is known to have ended. */
  private static boolean hasEnded(View view, GatewayId gateway) {
    int slot = view.findLastSlot(NodeAddress.parse(gateway.nodeAddress()));
    if (slot < 0 || view.getLastGeneration(slot) < gateway.generation()) {
      return false;
    }
    return view.getLastGeneration(slot) > gateway.generation() || EndedMembers.hasEnded(view, slot);
  }

  private static boolean isRemoved(View view, GatewayId gateway) {
    int slot = view.findSlot(NodeAddress.parse(gateway.nodeAddress()));
    return view.getNumber() >= gateway.generation()
        && (slot < 0 || view.getGeneration(slot) != gateway.generation());
  }

  private final class ConfirmingListener implements StateFollower.Listener<Entries> {
    @Override
    public void replaceState(Entries state) {
      listener.replaceState(state);
      confirmVersion(state.version());
    }

    @Override
    public void applyChange(Entries change) {
      listener.applyChange(change);
      confirmVersion(change.version());
    }

    private void confirmVersion(long version) {
      enforcementTimer.cancel();
      long completeVersion = Math.min(version, enforcedVersion.getAsLong());
      if (completeVersion < version) {
        enforcementTimer =
            system.schedule(ENFORCEMENT_POLL_INTERVAL, () -> confirmVersion(version));
      }
      if (completeVersion == version || completeVersion != appliedVersion) {
        appliedVersion = completeVersion;
        updateCurrentGeneration();
        isConfirmationDue = true;
        sendConfirmation();
      }
    }
  }
}
