package io.kinetra.core.data.inheritance;

import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.Replicas;
import io.kinetra.core.data.migration.ActorHost;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.migration.PendingStart;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.registry.Reserver;
import io.kinetra.core.data.registry.TransferQueue;
import io.kinetra.core.data.replica.CopyTable;
import io.kinetra.core.data.replica.FrozenCopies;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.InheritanceMessages.HeirMessage;
import io.kinetra.core.wire.InheritanceMessages.Step;
import io.kinetra.core.wire.InheritanceMessages.Takeover;
import io.kinetra.core.wire.Predecessor;
import io.kinetra.core.wire.RegistryMessages.Reserve;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterators;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** The states on this node whose hosts have been removed, until their actors run again. */
public final class Inheritances extends DataComponent {
  final Registrar<? extends MovableActor> registrar;
  final Replicas replicas;
  final Reserver reserver;
  public final MovedCopies moved;
  public final TakeoverPacer pacer;
  private final ActorHost actorHost;
  private final ReturnedCopies returned;
  private final SurvivingCopies surviving;
  private final FinalCopies finalCopies;

  // What the ended generation has left, until the next one shows whether a recovery ended it.
  private View lastView = View.EMPTY;
  private int selfSlot;
  private List<Remnant> ownStates = new ArrayList<>(0);
  private final List<RemainingCopies> heldCopies = new ArrayList<>(0);

  private final List<FrozenCopies> frozenCopies = new ArrayList<>(0);
  private final Map<MemberRef, Inheritance> inheritancesByHost =
      new Object2ObjectLinkedOpenHashMap<>(0);

  public Inheritances(
      DataContext context,
      ActorHost actorHost,
      Registrar<? extends MovableActor> registrar,
      Replicas replicas,
      TransferQueue transfers,
      TakeoverPacer pacer) {
    super(context);
    this.pacer = pacer;
    this.actorHost = actorHost;
    this.registrar = registrar;
    this.replicas = replicas;
    reserver = new Reserver(context, transfers);
    moved = new MovedCopies(context, this);
    returned = new ReturnedCopies(context, this);
    finalCopies = new FinalCopies(context, this, actorHost::isStoreResponsive);
    surviving = new SurvivingCopies(context, this);
  }

  /** Returns whether this node could leave without taking a state along. */
  public boolean isEmpty() {
    return inheritancesByHost.isEmpty()
        && returned.isEmpty()
        && surviving.isEmpty()
        && finalCopies.isEmpty()
        && moved.isEmpty();
  }

  public void handleView(ShardTable previous) {
    reserver.handleView(previous);
    for (Inheritance inheritance : List.copyOf(inheritancesByHost.values())) {
      if (inheritance.hasPeer()
          && !cluster.getShards().hasSameMember(inheritance.peerSlot, previous)) {
        inheritance.handlePeerRemoval();
      }
    }
    frozenCopies.forEach(this::startInheritance);
    frozenCopies.clear();
    surviving.handleView();
    if (previous.getView().getMemberCount() == 0) {
      handleFirstView();
    }
    lastView = cluster.getView();
    selfSlot = cluster.getSelfSlot();
  }

  /** After an eviction, other members have dealt with the copies that this one held. */
  private void handleFirstView() {
    boolean isRecovered =
        lastView.getWireVersion() >= WireVersions.V6
            && cluster.getView().getWireVersion() >= WireVersions.V6
            && lastView.getStoreEpoch().foundingId()
                != cluster.getView().getStoreEpoch().foundingId();
    if (isRecovered) {
      SurvivorProof proof = new SurvivorProof(lastView, cluster.getState(), time.getNowNanos());
      surviving.addAll(proof, ownStates.stream());
      for (RemainingCopies held : heldCopies) {
        surviving.addAll(proof, streamRemnants(held.frozen(), held.isProvable().test(proof)));
      }
    } else {
      ownStates.forEach(state -> returned.add(state.key(), state.record()));
    }
    ownStates = new ArrayList<>(0);
    heldCopies.clear();
    returned.handleFirstView();
    surviving.handleFirstView();
    finalCopies.handleFirstView();
  }

  /** Takes the states of this node's previous process, before the first view. */
  public void addFinalStates(List<FinalState> states) {
    finalCopies.addAll(states);
  }

  /**
   * Returns the states for this node's next process; the loop must run no more. Without a lease,
   * nothing shows that any other member still has a record, so all of them count.
   */
  public List<FinalState> listFinalStates(CopyTable table) {
    Set<FinalState> states = new LinkedHashSet<>();
    Stream.concat(finalCopies.streamStates(), replicas.streamFinalStates()).forEach(states::add);
    if (!cluster.isLeased()) {
      long clusterId = cluster.getState().clusterId();
      BiConsumer<ActorKey, ReplicaRecord> collector =
          (key, record) ->
              Stream.ofNullable(FinalState.of(clusterId, key, record, /* isProven= */ false))
                  .forEach(states::add);
      table.forEachCopy(collector);
      forEachRecord(collector);
    }
    return List.copyOf(states);
  }

  /** Visits the records that no activation has, of this generation and of the ended one. */
  private void forEachRecord(BiConsumer<ActorKey, ReplicaRecord> visitor) {
    ownStates.forEach(state -> visitor.accept(state.key(), state.record()));
    moved.forEachRecord(visitor);
    returned.forEachRecord(visitor);
    surviving.forEachRecord(visitor);
    List<FrozenCopies> sources = new ArrayList<>(frozenCopies);
    heldCopies.forEach(held -> sources.add(held.frozen()));
    inheritancesByHost.values().forEach(inheritance -> sources.add(inheritance.frozen));
    for (FrozenCopies frozen : sources) {
      frozen
          .iterateKeys()
          .forEachRemaining(key -> visitor.accept(key, Objects.requireNonNull(frozen.get(key))));
    }
  }

  /** Reads {@code frozen} only as the stream is consumed. */
  private Stream<Remnant> streamRemnants(FrozenCopies frozen, boolean isProvable) {
    int slot = selfSlot;
    boolean isLowerHolder = frozen.getHeirs().stream().allMatch(heir -> heir.slot() >= slot);
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(frozen.iterateKeys(), 0), false)
        .map(
            key -> {
              ReplicaRecord record = Objects.requireNonNull(frozen.get(key));
              frozen.release(key);
              return isProvable
                  ? Remnant.ofHolder(key, record, isLowerHolder)
                  : new Remnant(key, record, Remnant.Source.DOUBTFUL);
            });
  }

  /** Takes the copies of a host before {@link #handleView} or {@link #handleGenerationEnd}. */
  public void addFrozenCopies(FrozenCopies frozen) {
    frozenCopies.add(frozen);
  }

  private void startInheritance(FrozenCopies frozen) {
    int peerSlot = Inheritance.NO_PEER;
    boolean isProven = true;
    for (MemberRef heir : frozen.getHeirs()) {
      if (!heir.isIn(cluster.getView())) {
        isProven = false;
      } else if (heir.slot() != cluster.getSelfSlot()) {
        peerSlot = heir.slot();
      }
    }
    Inheritance inheritance = new Inheritance(context, this, frozen, peerSlot, isProven);
    inheritancesByHost.put(frozen.getHost(), inheritance);
    inheritance.start();
  }

  /** Ends the takeovers, since the remaining heirs no longer wait for this node. */
  public void handleGenerationEnd() {
    inheritancesByHost
        .values()
        .forEach(inheritance -> heldCopies.add(inheritance.handleGenerationEnd()));
    inheritancesByHost.clear();
    for (FrozenCopies frozen : frozenCopies) {
      heldCopies.add(
          new RemainingCopies(
              frozen, proof -> frozen.getCause() == FrozenCopies.Cause.GENERATION_ENDED));
    }
    frozenCopies.clear();
    moved.handleGenerationEnd(this::addOwnState);
    surviving.handleGenerationEnd();
    reserver.handleGenerationEnd();
  }

  /** Keeps the state of {@code actor}, whose generation has ended, for this node's return. */
  public void retainState(MovableActor actor) {
    ReplicaRecord record = replicas.abandon(actor);
    if (record != null) {
      addOwnState(actor.getKey(), record);
    }
  }

  private void addOwnState(ActorKey key, ReplicaRecord record) {
    ownStates.add(new Remnant(key, record, Remnant.Source.HOST));
  }

  /** Handles a message of the other heir, which is in {@code slot}. */
  public void handleMessage(int slot, HeirMessage message) {
    Inheritance inheritance = inheritancesByHost.get(message.host());
    if (inheritance != null && inheritance.peerSlot == slot) {
      inheritance.handleMessage(message);
    }
    if (message instanceof Takeover takeover && takeover.step() == Step.RELEASE) {
      sender.send(slot, new Takeover(takeover.host(), takeover.key(), Step.RELEASED));
    }
  }

  /** Handles a call of {@link ReplicaEffects#DECIDE_LOSS}. */
  public void decideLoss(Call<?> call) {
    new LossDecisionCall(context, this, call).start();
  }

  void remove(Inheritance inheritance) {
    inheritancesByHost.remove(inheritance.host);
  }

  boolean canHost(ActorKey key) {
    return cluster.getView().getProfile(cluster.getSelfSlot()).canHost(key.getKindId());
  }

  /** Returns null if {@code key} may start here now; a drain then moves it on. */
  @Nullable Refusal checkAdmission(ActorKey key, boolean ignoresDrain) {
    boolean isOnlyDraining = cluster.isDraining() && cluster.isLeased() && canHost(key);
    return ignoresDrain && isOnlyDraining ? null : actorHost.checkAdmission(key);
  }

  /** Like {@link #claim} for a copy of another host, unless the heap must be checked first. */
  boolean tryClaimInherited(Reserve reservation, ReplicaRecord record, CopyClaim start) {
    if (!pacer.tryStartClaim(time.getNowNanos(), record.state().length)) {
      return false;
    }
    claim(reservation, 0, start.withEndListener(() -> pacer.finishClaim(time.getNowNanos())));
    return true;
  }

  /** See {@link Predecessor#isInherited} for {@code proofViewNumber}, which may be 0. */
  void claim(Reserve reservation, int proofViewNumber, PendingStart start) {
    Predecessor predecessor =
        new Predecessor(
            cluster.getSelfSlot(),
            cluster.getState().generation(),
            reservation.token(),
            proofViewNumber,
            /* isInherited= */ true,
            reservation.rank());
    actorHost.claim(reservation.key(), predecessor, start);
  }
}
