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
import io.kinetra.core.data.ledger.FinalView;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.data.ledger.Remnant.Source;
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
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.InheritanceMessages.CopySuperseded;
import io.kinetra.core.wire.InheritanceMessages.HeirMessage;
import io.kinetra.core.wire.InheritanceMessages.Step;
import io.kinetra.core.wire.InheritanceMessages.SuccessorQuery;
import io.kinetra.core.wire.InheritanceMessages.Takeover;
import io.kinetra.core.wire.Predecessor;
import io.kinetra.core.wire.RegistryMessages.Reserve;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Spliterators;
import java.util.function.Function;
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
  final RetainedCopies retained;
  final SurvivorProofs proofs;
  private final ActorHost actorHost;

  // What the ended generation has left, until the next one shows whether a recovery ended it.
  private View lastView = View.EMPTY;
  private long lastClusterId;
  private int selfSlot;
  private List<Remnant> ownStates = new ArrayList<>(0);
  private final List<RemainingCopies> heldCopies = new ArrayList<>(0);

  /** What the previous process has left, until this one's first view. */
  private List<FinalState> finalStates = List.of();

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
    proofs = new SurvivorProofs(context);
    retained = new RetainedCopies(context, this, actorHost);
    replicas.setRemnantListener(retained::add);
  }

  /** Returns whether this node could leave without taking a state along. */
  public boolean isEmpty() {
    return inheritancesByHost.isEmpty()
        && ownStates.isEmpty()
        && retained.isEmpty()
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
    if (previous.getView().getMemberCount() == 0) {
      handleFirstView();
    } else {
      proofs.handleView(cluster.getView());
    }
    lastView = cluster.getView();
    lastClusterId = cluster.getState().clusterId();
    selfSlot = cluster.getSelfSlot();
  }

  private void handleFirstView() {
    if (retained.isEmpty() || !isRecoveredFrom(lastView)) {
      proofs.invalidateAll();
    }
    if (isRecoveredFrom(lastView)) {
      retainSurvivingCopies();
    } else {
      retainReturnedCopies();
    }
    if (!finalStates.isEmpty()) {
      retainFinalStates();
    }
    ownStates = new ArrayList<>(0);
    heldCopies.clear();
    retained.handleFirstView();
  }

  private boolean isRecoveredFrom(View earlier) {
    return earlier.getNumber() > 0
        && earlier.getStoreEpoch().foundingId() != cluster.getView().getStoreEpoch().foundingId();
  }

  /** The newest copy of each name continues if the {@link SurvivorProof} holds. */
  private void retainSurvivingCopies() {
    SurvivorProof newProof = proofs.startProof(lastView);
    Function<Remnant, RetainedCopy> toCopy =
        remnant -> {
          RetainedCopy copy = new RetainedCopy(remnant);
          copy.survivorProof = newProof;
          return copy;
        };
    if (!ownStates.isEmpty()) {
      retained.addAll(ownStates.stream().map(toCopy));
    }
    for (RemainingCopies held : heldCopies) {
      retained.addAll(streamRemnants(held).map(toCopy));
    }
  }

  /**
   * After an eviction, this node's own states continue unless heirs could take over, or the row
   * tells of a successor. What it held for others matters only if they have failed too.
   */
  private void retainReturnedCopies() {
    int removalViewNumber = cluster.getState().evictionViewNumber();
    Function<Remnant, RetainedCopy> toCopy =
        remnant -> {
          RetainedCopy copy = new RetainedCopy(remnant);
          copy.removalViewNumber = remnant.source() == Source.HOST ? removalViewNumber : 0;
          return copy;
        };
    if (!ownStates.isEmpty()) {
      retained.addAll(ownStates.stream().map(toCopy));
    }
    for (RemainingCopies held : heldCopies) {
      retained.addDeferred(
          streamRemnants(held)
              .map(remnant -> remnant.withSource(Source.DOUBTFUL))
              .map(RetainedCopy::createWriteOnly));
    }
  }

  private void retainFinalStates() {
    FinalView finalView = findFinalView();
    List<SurvivorProof> restored =
        finalView != null && isRecoveredFrom(finalView.view())
            ? proofs.restoreProofs(finalView)
            : List.of();
    // An unproven one is dropped without a load while its host's proven one awaits its turn.
    for (boolean isProven : new boolean[] {false, true}) {
      retained.addAll(
          finalStates.stream()
              .filter(state -> state.hasRecord() && state.isProven() == isProven)
              .map(
                  state ->
                      new RetainedCopy(
                          state,
                          state.view() == null || restored.isEmpty()
                              ? null
                              : restored.get(state.proofIndex()))));
    }
    finalStates = List.of();
  }

  /** Under wire version 6 only a process's memory proves copies, as in release 0.4.0. */
  private @Nullable FinalView findFinalView() {
    FinalView finalView = finalStates.isEmpty() ? null : finalStates.get(0).view();
    return finalView != null && finalView.view().getWireVersion() >= WireVersions.V7
        ? finalView
        : null;
  }

  /** Takes the states of this member's previous process, and then any others, before a view. */
  public void addFinalStates(List<FinalState> states) {
    finalStates = Stream.concat(finalStates.stream(), states.stream()).toList();
    FinalView finalView = findFinalView();
    if (finalView != null && !hasStateOfRemovedKind(finalView)) {
      output.sendCommand(new ControlCommand.ReportFinalView(finalView.address(), finalView.view()));
    }
  }

  /** A drain may have moved a state to a member that has yet to write it. */
  public boolean areFinalStatesUsed() {
    return finalStates.isEmpty()
        && isEmpty()
        && !retained.hasFinalStates()
        && !cluster.isDraining();
  }

  /** This process cannot offer such a state, so as a survivor it would prove an older copy. */
  private boolean hasStateOfRemovedKind(FinalView finalView) {
    int slot = finalView.view().findSlot(finalView.address());
    return finalStates.stream()
        .filter(FinalState::hasRecord)
        .map(state -> state.remnant().key().getKindId())
        .filter(kindId -> !replicas.isReplicated(kindId))
        .anyMatch(kindId -> slot >= 0 && finalView.view().getProfile(slot).canHost(kindId));
  }

  /**
   * Returns every state that the store may lack, for this node's next process: a stop keeps what a
   * pause would. No input may follow.
   */
  public List<FinalState> listFinalStates(CopyTable table) {
    if (lastView.getMemberCount() == 0) {
      return finalStates;
    }
    FinalStateCollector collector =
        new FinalStateCollector(
            lastClusterId,
            lastView,
            selfSlot,
            cluster.isLeased(),
            actorHost.findStoreGuard(),
            replicas.acceptances,
            retained.hasStartedAfterAcceptance);
    replicas
        .streamRemnants()
        .forEach(remnant -> collector.addState(remnant, retained.isSupplementary(remnant)));
    ownStates.forEach(collector::addRemnant);
    moved.streamRemnants().forEach(collector::addRemnant);
    retained.listAll().forEach(collector::addRetainedCopy);
    inheritancesByHost.values().forEach(collector::addInheritance);
    heldCopies.forEach(collector::addHeldCopies);
    Stream.concat(frozenCopies.stream(), table.listCopies().stream())
        .map(RemainingCopies::of)
        .forEach(collector::addHeldCopies);
    return collector.listStates(proofs.isCounted());
  }

  /** Reads {@code held} only as the stream is consumed. */
  private Stream<Remnant> streamRemnants(RemainingCopies held) {
    int slot = selfSlot;
    FrozenCopies frozen = held.frozen();
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(frozen.iterateKeys(), 0), false)
        .map(
            key -> {
              ReplicaRecord record = Objects.requireNonNull(frozen.get(key));
              frozen.release(key);
              return held.toRemnant(key, record, slot);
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
    frozenCopies.forEach(frozen -> heldCopies.add(RemainingCopies.of(frozen)));
    frozenCopies.clear();
    moved.handleGenerationEnd(ownStates::add);
    retained.handleGenerationEnd();
    reserver.handleGenerationEnd();
  }

  /** Keeps the state of {@code actor}, whose generation has ended, for this node's return. */
  public void retainState(MovableActor actor) {
    Remnant remnant = replicas.abandon(actor);
    if (remnant != null) {
      ownStates.add(remnant);
    }
  }

  /** Handles a {@link SuccessorQuery} or its answer, from the member in {@code slot}. */
  public void handleRetentionMessage(int slot, DataMessage message) {
    if (message instanceof SuccessorQuery query) {
      retained.handleQuery(slot, query);
    } else {
      retained.handleSuperseded((CopySuperseded) message);
    }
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
