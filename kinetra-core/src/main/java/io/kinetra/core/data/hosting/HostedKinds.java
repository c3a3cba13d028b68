package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.StateTypes;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.migration.ActorHost;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.migration.PendingStart;
import io.kinetra.core.data.placement.KindAnchors;
import io.kinetra.core.data.placement.WorkCounters;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.data.routing.AnchorSource;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.Predecessor;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The kinds that this node runs; it creates the records of their actors. */
final class HostedKinds implements ActorHost, AnchorSource {
  private final ClusterContext cluster;
  private final Registrar<HostedActor> registrar;
  private final Mailboxes mailboxes;
  private final Admission admission;
  private final Effects effects;
  private final ActorRuntime runtime;

  private final Int2ObjectLinkedOpenHashMap<HostedKind> kindsById =
      new Int2ObjectLinkedOpenHashMap<>();

  HostedKinds(ClusterContext cluster, ApplicationCatalog catalog, ActorRuntime runtime) {
    this.cluster = cluster;
    this.runtime = runtime;
    registrar = runtime.registrar;
    mailboxes = runtime.mailboxes;
    admission = runtime.admission;
    effects = runtime.effects;
    for (ActorKind<?, ?> kind : catalog.getKinds()) {
      HostedKind hosted = new HostedKind(kind, runtime);
      kindsById.put(ActorKey.computeKindId(kind.name()), hosted);
    }
  }

  List<KindStatus> getStatuses() {
    return kindsById.values().stream().map(HostedKind::getStatus).toList();
  }

  void setLeaseTerm(int leaseTerm) {
    kindsById.values().forEach(kind -> kind.leaseTerm = leaseTerm);
  }

  WorkCounters sumWork() {
    WorkCounters sum = new WorkCounters(0, 0, 0);
    for (HostedKind kind : kindsById.values()) {
      sum =
          new WorkCounters(
              sum.handledCount() + kind.handledCount,
              sum.handlerNanos() + kind.handlerNanos,
              sum.slowHandlerNanos() + kind.slowHandlerNanos);
    }
    return sum;
  }

  @Nullable HostedActor find(ActorKey key) {
    return registrar.find(key);
  }

  /** Returns whether this member advertises the kind of {@code key}. */
  boolean canHost(ActorKey key) {
    return cluster.getState().isMember()
        && cluster.getView().getProfile(cluster.getSelfSlot()).canHost(key.getKindId());
  }

  @Override
  public boolean hasActor(ActorKey key) {
    return find(key) != null;
  }

  @Override
  public boolean hasAnchorFunction(ActorKey key) {
    HostedKind kind = kindsById.get(key.getKindId());
    return kind != null && kind.kind.anchorFunction() != null;
  }

  @Override
  public @Nullable ActorRef<?, ?> findAnchor(ActorKey key) {
    return KindAnchors.findRoot(getKind(key).kind, key);
  }

  /** Creates a record that is not yet registered; {@code start} learns whether its actor starts. */
  HostedActor createActor(ActorKey key, @Nullable PendingStart start) {
    HostedKind kind = getKind(key);
    HostedActor actor = new HostedActor(kind, key, kind.runtime.inlineTurns.serialExecutor);
    mailboxes.getMailbox(actor).pendingStart = start;
    return actor;
  }

  @Override
  public @Nullable Refusal checkAdmission(ActorKey key) {
    if (!cluster.isLeased() || cluster.isDraining()) {
      return Refusal.UNAVAILABLE;
    }
    return canHost(key) ? admission.checkStart(key, registrar.getCount()) : Refusal.UNKNOWN_KIND;
  }

  /** See {@link StartLimiter#admitStart}. */
  @Nullable Outcome<?> admitStoreWork(ActorKey key) {
    return effects.startLimiter.admitStart(key);
  }

  @Override
  public boolean isStartedBy(Envelope envelope) {
    return envelope.type() == DataMessageType.CREATE
        || (envelope.isActivating() && getKind(envelope.key()).kind.isActivatedOnDemand());
  }

  @Override
  public boolean isQuarantined(ActorKey key) {
    return admission.quarantine.contains(key);
  }

  @Override
  public boolean isWatchedByActor(ActorKey key) {
    return getKind(key).runtime.subscriptions.hasActorSubscriber(key);
  }

  @Override
  public void prepareOffer(ActorKey key, int slot) {
    runtime.streamWatermarks.sendWatermarks(key, slot);
    runtime.inheritances.moved.handleOffer(key, slot);
  }

  @Override
  public long getUncopiedOfferBytes(int slot) {
    return runtime.inheritances.moved.getUnreleasedBytes(slot);
  }

  @Override
  public boolean isAwaitingStoreEpoch() {
    return runtime.acceptances.isAwaitingEpoch();
  }

  @Override
  public boolean isStoreResponsive() {
    return effects.isStoreResponsive();
  }

  @Override
  public StoreEpochLink.@Nullable Guard findStoreGuard() {
    StoreEpochLink link = runtime.catalog.fencedStores.findEpochLink();
    return link == null ? null : link.guard;
  }

  @Override
  public void claim(ActorKey key, @Nullable Predecessor predecessor, PendingStart start) {
    registrar.claim(createActor(key, start), predecessor);
  }

  @Override
  public void awaitFinalWrites(MovableActor actor, Runnable listener) {
    runtime.replicas.awaitClose(
        actor, () -> effects.finalWrites.awaitWrites((HostedActor) actor, listener));
  }

  @Override
  public boolean hasReplica(MovableActor actor) {
    return runtime.replicas.hasReplica(actor);
  }

  @Override
  public @Nullable ReplicaRecord tryTakeFailedReplica(MovableActor actor) {
    return runtime.replicas.tryStartRestart(actor);
  }

  @Override
  public byte @Nullable [] tryTakeFinishedState(MovableActor actor) {
    ReplicaRecord record = runtime.replicas.tryStartLateMove(actor);
    return record == null
        ? null
        : MovedStates.encodeContent(
            new MovedStates.Content(null, StateTypes.NONE, record, new byte[0], new byte[0]));
  }

  @Override
  public boolean hasUnfinishedActorEffect() {
    return effects.hasUnfinishedActorCall() || effects.finalWrites.getCount() > 0;
  }

  @Override
  public boolean areEffectsComplete() {
    return effects.areCallsComplete() && effects.finalWrites.getCount() == 0;
  }

  @Override
  public boolean hasWaitingFinalEffect() {
    return effects.hasWaitingFinalCall();
  }

  @Override
  public void setEffectsClosed(boolean isClosed) {
    effects.setClosed(isClosed);
  }

  @Override
  public void setRetainingFinalWrites(boolean isRetaining) {
    effects.finalWrites.isRetaining = isRetaining;
  }

  HostedKind getKind(ActorKey key) {
    return Objects.requireNonNull(kindsById.get(key.getKindId()));
  }
}
