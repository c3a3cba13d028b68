package io.kinetra.core.data.inheritance;

import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.ShardedMap;
import io.kinetra.core.data.inheritance.InheritedCopy.Role;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.ledger.Origin;
import io.kinetra.core.data.ledger.Origin.Evidence;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.replica.FrozenCopies;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.wire.InheritanceMessages.CopiesSent;
import io.kinetra.core.wire.InheritanceMessages.HeirMessage;
import io.kinetra.core.wire.InheritanceMessages.IndexPage;
import io.kinetra.core.wire.InheritanceMessages.NewerCopy;
import io.kinetra.core.wire.InheritanceMessages.Position;
import io.kinetra.core.wire.InheritanceMessages.Step;
import io.kinetra.core.wire.InheritanceMessages.Takeover;
import io.kinetra.core.wire.RegistryMessages.Reserve;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The copies of one removed host on one of its heirs. The heirs reserve the names and exchange
 * their copies. For each name, one then starts the actor, and the other keeps its copy until that
 * activation has copies of its own.
 */
final class Inheritance extends DataComponent {
  /** The slot of the other heir if the pair had one member, or if that heir has been removed. */
  static final int NO_PEER = Remnant.NO_SLOT;

  private static final long RETRY_NANOS = 100_000_000;

  /** A claim counts as this many records of a step. */
  static final int CLAIM_WEIGHT = 4;

  private enum Phase {
    RESERVING,
    EXCHANGING,
    TAKING,
    CLOSED
  }

  private final Inheritances owner;
  final FrozenCopies frozen;
  private final ShardedMap<InheritedCopy> copiesByName = new ShardedMap<>();
  private final CopyExchange exchange;
  private final IncrementalTask roleTask;
  final MemberRef host;
  final List<InheritedCopy> copies = new ArrayList<>(0);
  int peerSlot;

  private Phase phase = Phase.RESERVING;

  /** Whether this node has, or can still get, the copies of every heir. */
  private boolean isProven;

  /** Whether the other heir was removed after it may have started actors. */
  private boolean hasLostPeer;

  private int roleIndex;

  Inheritance(
      DataContext context,
      Inheritances owner,
      FrozenCopies frozen,
      int peerSlot,
      boolean isProven) {
    super(context);
    this.owner = owner;
    host = frozen.getHost();
    this.frozen = frozen;
    this.peerSlot = peerSlot;
    this.isProven = isProven;
    exchange = new CopyExchange(context, this);
    roleTask = new IncrementalTask(time, this::assignNextRole);
  }

  /** Must run while the removal is installed, so that its view waits for the reservations. */
  void start() {
    Iterator<ActorKey> keys = frozen.iterateKeys();
    owner.reserver.addAll(
        () -> {
          if (keys.hasNext()) {
            ActorKey key = keys.next();
            InheritedCopy copy = addCopy(key, Objects.requireNonNull(frozen.get(key)));
            exchange.addToIndex(copy);
            return copy.reservation;
          }
          phase = Phase.EXCHANGING;
          exchange.finishIndex();
          advance();
          return null;
        });
  }

  boolean hasPeer() {
    return peerSlot != NO_PEER;
  }

  @Nullable InheritedCopy findCopy(ActorKey key) {
    return copiesByName.get(key);
  }

  void sendToPeer(HeirMessage message) {
    if (hasPeer()) {
      sender.send(peerSlot, message);
    }
  }

  void handlePeerRemoval() {
    peerSlot = NO_PEER;
    if (phase == Phase.TAKING) {
      hasLostPeer = true;
      roleIndex = 0;
      roleTask.start();
    } else {
      isProven = false;
      advance();
    }
  }

  RemainingCopies getRemainingCopies() {
    return new RemainingCopies(frozen, isProven, phase == Phase.TAKING ? NO_PEER : peerSlot);
  }

  RemainingCopies handleGenerationEnd() {
    RemainingCopies remaining = getRemainingCopies();
    phase = Phase.CLOSED;
    peerSlot = NO_PEER;
    return remaining;
  }

  void handleMessage(HeirMessage message) {
    if (message instanceof IndexPage page) {
      exchange.handlePage(page);
    } else if (message instanceof NewerCopy newer) {
      replaceCopy(newer);
    } else if (message instanceof CopiesSent) {
      exchange.handleCopiesSent();
    } else {
      handleTakeover((Takeover) message);
    }
  }

  /** Begins the takeovers once the exchange is complete or impossible. */
  void advance() {
    if (phase == Phase.EXCHANGING && (!hasPeer() || exchange.isComplete())) {
      phase = Phase.TAKING;
      roleTask.start();
      closeIfEmpty();
    }
  }

  private InheritedCopy addCopy(ActorKey key, ReplicaRecord record) {
    InheritedCopy copy = new InheritedCopy(record, createReservation(key, record));
    copies.add(copy);
    copiesByName.put(key, copy);
    return copy;
  }

  private Reserve createReservation(ActorKey key, ReplicaRecord record) {
    return new Reserve(key, record.token(), isProven && isSufficient(record));
  }

  private boolean isSufficient(ReplicaRecord record) {
    return !frozen.isDemoted() && CopyHeader.decode(record.metadata()).isSufficient();
  }

  /** The other heir must ask the store, unless it takes a record that lets it continue. */
  Remnant toRemnant(ActorKey key, ReplicaRecord record) {
    InheritedCopy copy = findCopy(key);
    boolean isFinal =
        copy != null
            && copy.evidence != Evidence.DOUBTFUL
            && (copy.role == Role.TAKING || !CopyHeader.decode(record.metadata()).isSufficient());
    return new Remnant(key, record, isFinal ? Remnant.Source.PROVEN : Remnant.Source.DOUBTFUL);
  }

  private void replaceCopy(NewerCopy newer) {
    Position position = newer.position();
    ReplicaRecord record =
        new ReplicaRecord(position.token(), position.sequence(), newer.metadata(), newer.state());
    InheritedCopy copy = findCopy(position.key());
    Reserve replaced = copy == null ? null : copy.reservation;
    copy = copy == null ? addCopy(position.key(), record) : copy;
    copy.record = record;
    frozen.put(copy.key, record);
    copy.reservation = createReservation(copy.key, record);
    copy.isAtPeer = true;
    if (!copy.reservation.equals(replaced)) {
      owner.reserver.add(copy.reservation);
      if (replaced != null) {
        owner.reserver.remove(replaced);
      }
    }
  }

  private int assignNextRole() {
    if (phase != Phase.TAKING || roleIndex == copies.size()) {
      return IncrementalTask.COMPLETE;
    }
    InheritedCopy copy = copies.get(roleIndex++);
    if (copy.role == Role.EXCHANGING) {
      CopyHeader header = CopyHeader.decode(copy.record.metadata());
      if (header.use() == CopyHeader.Use.DISCARD) {
        drop(copy);
        return 1;
      }
      if (isProven) {
        copy.evidence =
            isSufficient(copy.record) && !hasLostPeer ? Evidence.SUFFICIENT : Evidence.FINAL;
      }
      boolean isTaker =
          !hasPeer() || header.prefersLowerHolder() == (cluster.getSelfSlot() < peerSlot);
      copy.role = Role.KEEPING;
      if (isTaker || copy.isPassed) {
        takeOver(copy);
      }
    } else if (copy.role == Role.KEEPING && !hasPeer()) {
      // The taker may have started the actor, but has served only if the row tells of it.
      copy.evidence = Evidence.FINAL;
      takeOver(copy);
    } else if (copy.role == Role.RELEASING && !hasPeer()) {
      finishRelease(copy);
    }
    return CLAIM_WEIGHT;
  }

  private void handleTakeover(Takeover message) {
    InheritedCopy copy = findCopy(message.key());
    if (copy == null) {
      return;
    }
    switch (message.step()) {
      case PASS -> {
        copy.isPassed = true;
        if (copy.role == Role.KEEPING) {
          takeOver(copy);
        }
      }
      case RELEASE -> drop(copy);
      case RELEASED -> finishRelease(copy);
    }
  }

  private void takeOver(InheritedCopy copy) {
    copy.role = Role.TAKING;
    tryClaim(copy, /* hasWaited= */ false);
  }

  /** An heir that drains passes a name on once, and takes it if it comes back. */
  private void tryClaim(InheritedCopy copy, boolean hasWaited) {
    if (phase != Phase.TAKING || copy.role != Role.TAKING) {
      return;
    }
    MovableActor local = owner.registrar.find(copy.key);
    Refusal refusal = owner.checkAdmission(copy.key, copy.isPassed || !hasPeer());
    if (local != null && local.getFencingToken() > copy.record.token()) {
      yieldName(copy);
    } else if (!owner.canHost(copy.key) && (copy.isPassed || !hasPeer())) {
      discard(copy); // Its host kept the row complete, because a holder lacked the kind.
    } else if (local == null && refusal == null) {
      CopyClaim start =
          new CopyClaim(actor -> handleGrant(copy, actor), winner -> handleDenial(copy, winner));
      if (!owner.tryClaimInherited(copy.reservation, copy.record, start)) {
        time.scheduleAfter(RETRY_NANOS, () -> tryClaim(copy, hasWaited));
      }
    } else if (local == null && hasPeer() && cluster.isLeased() && (hasWaited || !copy.isPassed)) {
      copy.role = Role.KEEPING;
      sendToPeer(new Takeover(host, copy.key, Step.PASS));
    } else {
      time.scheduleAfter(RETRY_NANOS, () -> tryClaim(copy, /* hasWaited= */ true));
    }
  }

  /** The source of a move keeps its name, under the older token, until it learns the result. */
  private void handleDenial(InheritedCopy copy, @Nullable Owner winner) {
    if (winner != null && winner.fencingToken() < copy.record.token()) {
      time.scheduleAfter(RETRY_NANOS, () -> tryClaim(copy, /* hasWaited= */ false));
    } else {
      yieldName(copy);
    }
  }

  /** The later activation or reservation may lack the state, or have no copies yet. */
  private void yieldName(InheritedCopy copy) {
    if (phase == Phase.TAKING && copy.role == Role.TAKING) {
      owner.retained.add(toRemnant(copy.key, copy.record));
    }
    discard(copy);
  }

  private void handleGrant(InheritedCopy copy, MovableActor actor) {
    owner.reserver.remove(copy.reservation);
    owner.replicas.startFromCopy(
        actor,
        new Origin(
            copy.record,
            copy.evidence,
            /* isReturned= */ false,
            listener -> startRelease(copy, listener)));
  }

  private void startRelease(InheritedCopy copy, Runnable listener) {
    copy.role = Role.RELEASING;
    copy.releaseListener = listener;
    if (hasPeer()) {
      sendToPeer(new Takeover(host, copy.key, Step.RELEASE));
    } else {
      time.defer(() -> finishRelease(copy));
    }
  }

  private void finishRelease(InheritedCopy copy) {
    Runnable listener = copy.releaseListener;
    drop(copy);
    listener.run();
  }

  private void discard(InheritedCopy copy) {
    sendToPeer(new Takeover(host, copy.key, Step.RELEASE));
    drop(copy);
  }

  private void drop(InheritedCopy copy) {
    if (copy.role != Role.DROPPED && phase != Phase.CLOSED) {
      copy.clear();
      copiesByName.remove(copy.key);
      frozen.release(copy.key);
      owner.reserver.remove(copy.reservation);
      closeIfEmpty();
    }
  }

  private void closeIfEmpty() {
    if (phase == Phase.TAKING && copiesByName.getCount() == 0) {
      phase = Phase.CLOSED;
      owner.remove(this);
    }
  }
}
