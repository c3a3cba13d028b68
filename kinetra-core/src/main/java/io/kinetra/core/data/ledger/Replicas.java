package io.kinetra.core.data.ledger;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.ActivationRecord;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.actor.ReplicaEffects.Change;
import io.kinetra.core.actor.ReplicaEffects.Restore;
import io.kinetra.core.actor.ReplicaEffects.Restored;
import io.kinetra.core.actor.ReplicaEffects.RowClaim;
import io.kinetra.core.actor.ReplicaEffects.Verdict;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.ArrayPool;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.data.AcceptanceTracker;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardedMap;
import io.kinetra.core.data.migration.HostSelector;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.registry.ShardSweep;
import io.kinetra.core.data.replica.CopySender;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.wire.InheritanceMessages.MovedReleased;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link Replica} of each replicated activation of this node. */
public final class Replicas extends DataComponent {
  /** Row writes get this part of the copies' share of the heap, and at most two full batches. */
  private static final int WRITE_BUDGET_DIVISOR = 16;

  private static final long MAX_WRITE_BUDGET_BYTES = 16 << 20;

  /** A claim id has 30 bits. */
  private static final int CLAIM_ID_SHIFT = Long.SIZE - 30;

  public final CopySender copies;
  private final Consumer<Call<?>> effectStarter;
  private final LongSupplier wallOffsetNanos;
  private final List<String> restartedKindNames;
  private final IntList replicatedKindIds;
  private final Map<String, ReplicaEffects.Factory> factoriesByKind = new LinkedHashMap<>(0);
  private final HostSelector hosts = new HostSelector(cluster);
  final String nodeAddress;
  final RowWriteBudget writeBudget;
  final OfferPacer offerPacer = new OfferPacer(time);

  /** The result of each confirmed change. */
  final Outcome<?> confirmation;

  /** The result of a change whose activation the store has fenced. */
  final Outcome<?> rejection;

  final ArrayPool stateArrays = new ArrayPool();
  private final ShardedMap<Replica> replicasByName = new ShardedMap<>();
  private final ShardSweep sweep;
  private BiConsumer<ActorKey, ReplicaRecord> handOverListener = (key, record) -> {};
  private Consumer<Remnant> remnantListener = remnant -> {};
  private boolean isStoreRequired;
  private boolean canBeInherited;
  private int withdrawalNumber;
  private boolean isAwaitingFirstPair;

  private IntSet unhostedKinds = IntSet.of();

  public final AcceptanceTracker acceptances;
  private long storeEpochNumber;

  /** Whether the state of an actor that has ended stays, although its row is complete. */
  private boolean isRetainingSavedStates;

  /** By kind id, the replicas that serve, and whose rows may lack a confirmed change. */
  final Int2IntOpenHashMap incompleteCounts = new Int2IntOpenHashMap(0);

  public Replicas(
      DataContext context,
      CopySender copies,
      Consumer<Call<?>> effectStarter,
      String nodeAddress,
      ApplicationCatalog catalog,
      LongSupplier wallOffsetNanos,
      AcceptanceTracker acceptances) {
    super(context);
    this.copies = copies;
    this.acceptances = acceptances;
    this.effectStarter = effectStarter;
    this.nodeAddress = nodeAddress;
    this.wallOffsetNanos = wallOffsetNanos;
    restartedKindNames =
        catalog.getKinds().stream()
            .filter(ApplicationCatalog::isRestarted)
            .map(ActorKind::name)
            .toList();
    for (ActorKind<?, ?> kind : catalog.getKinds()) {
      if (kind.factory() instanceof ReplicaEffects.Factory factory) {
        factoriesByKind.put(kind.name(), factory);
      }
    }
    replicatedKindIds =
        IntArrayList.toList(
            catalog.listReplicatedKindNames().stream().mapToInt(ActorKey::computeKindId));
    confirmation = createResult(new byte[] {1});
    rejection = createResult(new byte[] {0});
    writeBudget =
        new RowWriteBudget(
            Math.min(
                MAX_WRITE_BUDGET_BYTES,
                config.get(DataConfig.MAX_COPY_SIZE) / WRITE_BUDGET_DIVISOR));
    sweep = new ShardSweep(time, this::advanceShard);
  }

  /** Throws unless the kinds of {@code catalog} can keep their promises under {@code config}. */
  public static void checkPolicy(ApplicationCatalog catalog, Config config) {
    List<String> names = catalog.listReplicatedKindNames();
    if (!names.isEmpty() && !config.get(ControlConfig.POLICY).hasOneHistory()) {
      throw new IllegalArgumentException(
          "kind '"
              + names.get(0)
              + "' has withReplication(), which needs ownership.policy=exclusive: under available,"
              + " both sides of a split would confirm different states");
    }
  }

  /** Returns whether {@code call} is one for {@link #handleCall}. */
  public static boolean isReplicaCall(Call<?> call) {
    return call.isCallOf(ReplicaEffects.REPLICATE) || call.isCallOf(ReplicaEffects.RESTORE);
  }

  /** Returns whether the store has every confirmed change of the kinds that need it. */
  public boolean areRowsComplete() {
    return incompleteCounts.int2IntEntrySet().stream()
        .noneMatch(entry -> entry.getIntValue() > 0 && copies.isStoreRequired(entry.getIntKey()));
  }

  /** Begins the replica of {@code actor}, which has just been granted its name. */
  public void startFromCopy(MovableActor actor, Origin offered) {
    // The store's other user may have changed the state.
    Origin origin = acceptances.isTakenOver() ? offered.withoutSufficiency() : offered;
    actor.hasRestored |= origin.record().state().length > 0;
    actor.isOriginBeforeAcceptance =
        origin.age() != Origin.Age.SUPERSEDED
            && acceptances.precedesAcceptance(origin.record().token());
    Replica replica = add(actor, getOwnClaimId(), 0, origin);
    // A record has no age, so a holder would continue from a superseded one.
    if (origin.evidence() == Origin.Evidence.FINAL && origin.age() != Origin.Age.SUPERSEDED) {
      copies.write(replica.key, origin.createInterimRecord(), replica.records);
    }
    replica.advance();
  }

  /** Begins the replica of {@code actor}, which stops once its row is complete. */
  public void startFromDecision(MovableActor actor, PendingDecision decision) {
    Replica replica = add(actor, getOwnClaimId(), 0, null);
    replica.setDecision(decision);
    replica.advance();
  }

  /** Returns whether {@code actor} only refuses its name. */
  public boolean isLost(MovableActor actor) {
    Replica replica = find(actor);
    return replica != null && replica.isLost();
  }

  /** Handles a call of {@code actor}, which has not ended. */
  public void handleCall(MovableActor actor, Call<?> call) {
    Replica replica = find(actor);
    if (call.isCallOf(ReplicaEffects.RESTORE)) {
      Restore restore = Codecs.fromBytes(ReplicaEffects.RESTORE.inputCodec(), call.takePayload());
      replica =
          replica != null ? replica : add(actor, restore.claimId(), restore.writeCount(), null);
      replica.handleRestore(call);
    } else if (replica != null) {
      replica.handleChange(call, Change.read(call.readPayload(), stateArrays::take));
    }
  }

  /** Makes {@code actor} continue on the same heir as {@code anchor}, if that has its host. */
  public void setAnchor(MovableActor actor, ActorKey anchor) {
    Replica replica = find(actor);
    if (replica != null) {
      replica.setGroupHash(anchor.hashCode());
    }
  }

  /** Returns a number that the actors of one anchor share. */
  public int getGroupHash(MovableActor actor) {
    Replica replica = find(actor);
    return replica == null ? 0 : replica.groupHash;
  }

  /** Sets what keeps the state of an actor that has moved, until its successor has copies. */
  public void setHandOverListener(BiConsumer<ActorKey, ReplicaRecord> listener) {
    handOverListener = listener;
  }

  /** Sets what keeps the state of an activation that the store has fenced. */
  public void setRemnantListener(Consumer<Remnant> listener) {
    remnantListener = listener;
  }

  /**
   * Precedes the {@link #handleEnd} of an actor that moves. Returns the record for its successor,
   * or null if that must restore from the store.
   */
  public @Nullable ReplicaRecord tryStartMove(MovableActor actor) {
    Replica replica = find(actor);
    return replica == null ? null : replica.tryStartMove();
  }

  /**
   * Follows the {@link #handleEnd} of an actor that a message should start again. Returns the
   * record for a successor on this node, or null if that must wait for the complete row.
   */
  public @Nullable ReplicaRecord tryStartRestart(MovableActor actor) {
    Replica replica = find(actor);
    return replica == null ? null : replica.tryStartRestart();
  }

  /**
   * Like {@link #tryStartMove} after the {@link #handleEnd} of an actor. The successor of one that
   * a message could restart from memory runs, so that it stays available without the store.
   */
  public @Nullable ReplicaRecord tryStartLateMove(MovableActor actor) {
    Replica replica = find(actor);
    if (replica == null || !canMoveFinishedStates()) {
      return null;
    }
    ReplicaRecord record = replica.tryStartRestart();
    record = record == null ? replica.tryStartMove() : record;
    replica.advance();
    return record;
  }

  /** Under wire version 6, the target may run release 0.4.0. */
  boolean canMoveFinishedStates() {
    return cluster.getView().getWireVersion() >= WireVersions.V7;
  }

  public void handleSourceRelease(MovedReleased message) {
    Replica replica = replicasByName.get(message.key());
    if (replica != null) {
      replica.handleSourceRelease(message.token());
    }
  }

  /** Returns whether {@code actor} has started only so that its row is completed. */
  public boolean isFinished(MovableActor actor) {
    Replica replica = find(actor);
    return replica != null && replica.isFinished();
  }

  /** Returns whether the row or a backup has a state of {@code actor}. */
  public boolean hasConfirmedState(MovableActor actor) {
    Replica replica = find(actor);
    return replica != null && replica.hasConfirmedState();
  }

  public boolean hasReplica(MovableActor actor) {
    return find(actor) != null;
  }

  /** Starts to complete the row of the ended {@code actor}, unless its state moves. */
  public void handleEnd(MovableActor actor, StopReason reason) {
    Replica replica = find(actor);
    if (replica != null) {
      replica.handleEnd(reason);
    }
  }

  /** Runs {@code listener} once a successor of the ended {@code actor} may start. */
  public void awaitClose(MovableActor actor, Runnable listener) {
    Replica replica = find(actor);
    if (replica == null) {
      listener.run();
    } else {
      replica.closeListener = listener;
    }
  }

  /** Forgets {@code actor}, whose node was removed. Returns its record if the row may lack it. */
  public @Nullable Remnant abandon(MovableActor actor) {
    Replica replica = find(actor);
    if (replica == null) {
      return null;
    }
    remove(replica);
    return replica.abandon();
  }

  /**
   * Lets every replica react if the pair or the store has changed in a way that matters to its row.
   */
  public void poll() {
    if (isStoreRequired != copies.isStoreRequired()
        || canBeInherited != copies.canBeInherited()
        || withdrawalNumber != copies.getWithdrawalNumber()
        || isAwaitingFirstPair != copies.isAwaitingFirstPair()
        || storeEpochNumber != acceptances.getEpochNumber()
        || (isRetainingSavedStates && !mustRetainSavedStates())
        || !unhostedKinds.equals(copies.getUnhostedKinds())) {
      storeEpochNumber = acceptances.getEpochNumber();
      isRetainingSavedStates = isRetainingSavedStates && mustRetainSavedStates();
      unhostedKinds = copies.getUnhostedKinds();
      isStoreRequired = copies.isStoreRequired();
      canBeInherited = copies.canBeInherited();
      withdrawalNumber = copies.getWithdrawalNumber();
      isAwaitingFirstPair = copies.isAwaitingFirstPair();
      if (replicasByName.getCount() > 0 && cluster.getState().isMember()) {
        sweep.addShards(replicasByName.listShards());
      }
    }
  }

  /** Returns whether the caller must keep a saved state, until a later {@link Replica#advance}. */
  boolean tryRetainSavedState() {
    boolean isRetained = mustRetainSavedStates();
    isRetainingSavedStates |= isRetained;
    return isRetained;
  }

  /** A stop of all hosts leaves the actors with the states of the database. */
  private boolean mustRetainSavedStates() {
    return acceptances.areSavesInDoubt() && replicatedKindIds.intStream().anyMatch(hosts::hasHost);
  }

  /** Returns what the store still lacks; it is only for a loop that runs no more. */
  public Stream<Remnant> streamRemnants() {
    return Arrays.stream(replicasByName.listShards())
        .boxed()
        .flatMap(shard -> replicasByName.getShardEntries(shard).values().stream())
        .map(Replica::findRemnant)
        .filter(Objects::nonNull);
  }

  RowClient createRowClient(
      MovableActor actor,
      RowClaim claim,
      long writeCount,
      @Nullable Origin origin,
      RowClient.Listener listener) {
    Consumer<Call<?>> starter =
        call -> {
          call.rowOwner = (ActivationRecord) actor;
          effectStarter.accept(call);
        };
    ReplicaEffects.Factory factory = Objects.requireNonNull(factoriesByKind.get(claim.kind()));
    AcceptanceMarker marker = new AcceptanceMarker(this, factory, origin);
    return new RowClient(time, starter, claim, writeCount, writeBudget, marker, listener);
  }

  public boolean isReplicated(int kindId) {
    return replicatedKindIds.contains(kindId);
  }

  /** Returns whether actors of the kind start again without a message. */
  public boolean isRestarted(String kindName) {
    return restartedKindNames.contains(kindName);
  }

  long getWallMillis() {
    return Math.floorDiv(time.getNowNanos() + wallOffsetNanos.getAsLong(), 1_000_000L);
  }

  Cancellable scheduleAfter(long delayNanos, Runnable task) {
    return time.scheduleAfter(delayNanos, task);
  }

  public Outcome<?> createResult(byte[] encodedValue) {
    return new Outcome.Ok<>(encodedValue, nodeAddress, 0);
  }

  Outcome<?> createRestoreResult(Verdict verdict, long claimToken, RowClient row, byte[] state) {
    long token =
        row.isNameUnused() && verdict == Verdict.PROVEN ? Restored.UNUSED_NAME : claimToken;
    Restored restored =
        new Restored(verdict, token, state.length == 0 ? state : row.marker.markState(state));
    return createResult(Codecs.toBytes(ReplicaEffects.RESTORE.outputCodec(), restored));
  }

  void handOver(Replica replica, ReplicaRecord record) {
    remove(replica);
    handOverListener.accept(replica.key, record);
  }

  void retain(Remnant remnant) {
    remnantListener.accept(remnant);
  }

  void remove(Replica replica) {
    replicasByName.remove(replica.key, replica);
  }

  private int getOwnClaimId() {
    return (int) (cluster.getState().clusterId() >>> CLAIM_ID_SHIFT);
  }

  private @Nullable Replica find(MovableActor actor) {
    Replica replica = replicasByName.getCount() == 0 ? null : replicasByName.get(actor.getKey());
    return replica != null && replica.token == actor.getFencingToken() ? replica : null;
  }

  private Replica add(MovableActor actor, int claimId, long writeCount, @Nullable Origin origin) {
    ActorKey key = actor.getKey();
    RowClaim claim =
        new RowClaim(actor.getKindName(), key.getName(), actor.getFencingToken(), claimId);
    Replica replica = new Replica(this, actor, claim, writeCount, origin);
    replicasByName.put(key, replica);
    return replica;
  }

  private int advanceShard(int shard) {
    List<Replica> replicas = List.copyOf(replicasByName.getShardEntries(shard).values());
    replicas.forEach(Replica::advance);
    return replicas.size();
  }

  void reportRefusal(ActorKey key) {
    events.onCopyRefusal(time.getNowNanos(), key);
  }
}
