package io.kinetra.core.data.inheritance;

import io.kinetra.api.Cancellable;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.ledger.Origin;
import io.kinetra.core.data.ledger.Origin.Evidence;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.replica.CopyListener;
import io.kinetra.core.data.replica.CopyRefusal;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.wire.InheritanceMessages.MovedReleased;
import io.kinetra.core.wire.InheritanceMessages.ReleaseMoved;
import io.kinetra.core.wire.Predecessor;
import io.kinetra.core.wire.RegistryMessages.Reserve;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of the move of a replicated actor, which needs no store. The source keeps the state
 * until the successor has copies, and starts it again if the target fails first. The successor
 * serves once the source's own copies are void, or the row tells of it.
 */
public final class MovedCopies extends DataComponent {
  private static final long CHECK_INTERVAL_NANOS = 250_000_000;
  private static final byte[] DISCARD_METADATA = new CopyHeader(CopyHeader.Use.DISCARD, 0).encode();

  private final class MovedCopy implements CopyListener {
    final ReplicaRecord record;
    final Reserve reservation;

    /** The last member that was offered the state. */
    @Nullable MemberRef target;

    boolean isReleased;
    Cancellable timer = () -> {};

    MovedCopy(ActorKey key, ReplicaRecord record) {
      this.record = record;
      reservation = new Reserve(key, record.token(), /* isTakeover= */ false);
    }

    @Override
    public void onConfirmed(ActorKey key, long token, long sequence) {
      if (token == record.token() && sequence > record.sequence() && remove(this)) {
        owner.replicas.copies.retire(key, token);
        addDiscard(key, createDiscard(record));
        if (target != null && target.isIn(cluster.getView())) {
          sender.send(target.slot(), new MovedReleased(key, token));
        }
      }
    }

    /** The successor then waits for its row instead. */
    @Override
    public void onRefused(ActorKey key, ReplicaRecord refused, CopyRefusal refusal) {
      discard(this);
    }
  }

  private final Inheritances owner;
  private final Map<ActorKey, MovedCopy> copiesByName = new Object2ObjectLinkedOpenHashMap<>(0);

  /** The confirmed discard records that a holder may still lack. */
  private final Map<ActorKey, ReplicaRecord> discardsByName =
      new Object2ObjectLinkedOpenHashMap<>(0);

  private final Int2LongOpenHashMap unreleasedBytesBySlot = new Int2LongOpenHashMap(0);

  MovedCopies(DataContext context, Inheritances owner) {
    super(context);
    this.owner = owner;
    owner.replicas.setHandOverListener(this::add);
  }

  public boolean isEmpty() {
    return copiesByName.isEmpty();
  }

  /**
   * Returns whether the pair may be withdrawn. One that has lost a holder may never confirm a
   * discard record, and none of its heirs continues from a copy.
   */
  public boolean allowsWithdrawal() {
    return isEmpty()
        || (!owner.replicas.copies.canBeInherited()
            && copiesByName.values().stream().allMatch(copy -> copy.isReleased));
  }

  /** Notes that the member in {@code slot} may start the successor of {@code key}. */
  public void handleOffer(ActorKey key, int slot) {
    MovedCopy copy = isEmpty() ? null : copiesByName.get(key);
    if (copy != null) {
      countUnreleased(copy, -1);
      copy.target = MemberRef.of(cluster.getView(), slot);
      countUnreleased(copy, 1);
    }
  }

  /** Returns the bytes of the states whose successors in {@code slot} have no copy yet. */
  public long getUnreleasedBytes(int slot) {
    return unreleasedBytesBySlot.get(slot);
  }

  private void countUnreleased(MovedCopy copy, long sign) {
    if (copy.target != null && !copy.isReleased) {
      unreleasedBytesBySlot.addTo(copy.target.slot(), sign * copy.record.state().length);
    }
  }

  /** Begins the replica of {@code actor}, which has the name and the record of {@code source}. */
  public void startSuccessor(MovableActor actor, Predecessor source, ReplicaRecord record) {
    MemberRef member = new MemberRef(source.slot(), source.generation());
    ActorKey key = actor.getKey();
    MovedCopy own = copiesByName.get(key);
    if (own != null) {
      remove(own); // The new activation's first record replaces its copies.
    }
    owner.replicas.startFromCopy(
        actor,
        new Origin(
            record,
            Evidence.SUFFICIENT,
            /* isReturned= */ false,
            listener -> {
              if (member.isIn(cluster.getView()) && member.slot() == cluster.getSelfSlot()) {
                time.defer(listener);
              } else if (member.isIn(cluster.getView())) {
                sender.send(member.slot(), new ReleaseMoved(key, record.token()));
              }
            }));
  }

  public void handleRelease(ReleaseMoved release) {
    MovedCopy copy = copiesByName.get(release.key());
    if (copy != null && copy.record.token() == release.token()) {
      countUnreleased(copy, -1);
      copy.isReleased = true;
      owner.reserver.remove(copy.reservation);
      voidCopies(copy);
    }
  }

  private void voidCopies(MovedCopy copy) {
    owner.replicas.copies.write(copy.reservation.key(), createDiscard(copy.record), copy);
  }

  private static ReplicaRecord createDiscard(ReplicaRecord last) {
    return new ReplicaRecord(last.token(), last.sequence() + 1, DISCARD_METADATA, new byte[0]);
  }

  private void addDiscard(ActorKey key, ReplicaRecord discard) {
    discardsByName.put(key, discard);
    time.scheduleAfter(
        CHECK_INTERVAL_NANOS,
        () -> {
          if (discardsByName.remove(key, discard) && isRetiring(key, discard)) {
            addDiscard(key, discard);
          }
        });
  }

  private boolean isRetiring(ActorKey key, ReplicaRecord discard) {
    ReplicaRecord confirmed = owner.replicas.copies.findConfirmed(key);
    return confirmed != null && confirmed.token() == discard.token();
  }

  /**
   * A successor confirms nothing without the row while this node has the state. Afterwards, the
   * discard record keeps a lagging holder's copy from passing as proven.
   */
  Stream<Remnant> streamRemnants() {
    boolean isMember = cluster.getState().isMember();
    return Stream.concat(
        copiesByName.values().stream().map(MovedCopies::toRemnant),
        discardsByName.entrySet().stream()
            .filter(entry -> !isMember || isRetiring(entry.getKey(), entry.getValue()))
            .map(entry -> new Remnant(entry.getKey(), entry.getValue(), Remnant.Source.HOST)));
  }

  private static Remnant toRemnant(MovedCopy copy) {
    return new Remnant(copy.reservation.key(), copy.record, Remnant.Source.PROVEN);
  }

  /** Passes each state to {@code retainer}. */
  void handleGenerationEnd(Consumer<Remnant> retainer) {
    streamRemnants().forEach(retainer);
    copiesByName.values().forEach(copy -> copy.timer.cancel());
    copiesByName.clear();
    discardsByName.clear();
    unreleasedBytesBySlot.clear();
  }

  private void add(ActorKey key, ReplicaRecord record) {
    MovedCopy previous = copiesByName.get(key);
    if (previous != null) {
      remove(previous);
    }
    MovedCopy copy = new MovedCopy(key, record);
    copiesByName.put(key, copy);
    owner.reserver.add(copy.reservation);
    scheduleCheck(copy);
  }

  private void scheduleCheck(MovedCopy copy) {
    copy.timer = time.scheduleAfter(CHECK_INTERVAL_NANOS, () -> claimIfOrphaned(copy));
  }

  /** A successor that has failed may have served, but then the row tells of it. */
  private void claimIfOrphaned(MovedCopy copy) {
    ActorKey key = copy.reservation.key();
    MovableActor local = owner.registrar.find(key);
    if (local != null && local.getFencingToken() > copy.record.token()) {
      yieldName(copy);
    } else if (copy.isReleased) {
      voidCopies(copy); // An activation that has come and gone here may have superseded the first.
      scheduleCheck(copy);
    } else if (local != null
        || (copy.target != null && copy.target.isIn(cluster.getView()))
        || owner.checkAdmission(key, /* ignoresDrain= */ true) != null) {
      scheduleCheck(copy);
    } else {
      owner.claim(
          copy.reservation,
          0,
          new CopyClaim(actor -> restart(copy, actor), winner -> yieldName(copy)));
    }
  }

  private void restart(MovedCopy copy, MovableActor actor) {
    remove(copy);
    owner.replicas.startFromCopy(
        actor, new Origin(copy.record, Evidence.FINAL, /* isReturned= */ false, time::defer));
  }

  /** The later activation may have started without the state, or have no copies yet. */
  private void yieldName(MovedCopy copy) {
    if (!copy.isReleased && copy.equals(copiesByName.get(copy.reservation.key()))) {
      owner.retained.add(toRemnant(copy));
    }
    discard(copy);
  }

  private void discard(MovedCopy copy) {
    if (remove(copy)) {
      owner.replicas.copies.retire(copy.reservation.key(), copy.record.token());
    }
  }

  /** Returns false if {@code copy} had been removed. */
  private boolean remove(MovedCopy copy) {
    boolean isRemoved = copiesByName.remove(copy.reservation.key(), copy);
    if (isRemoved) {
      countUnreleased(copy, -1);
      copy.timer.cancel();
      owner.reserver.remove(copy.reservation);
    }
    return isRemoved;
  }
}
