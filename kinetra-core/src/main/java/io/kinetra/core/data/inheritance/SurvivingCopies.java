package io.kinetra.core.data.inheritance;

import io.kinetra.api.Owner;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.ledger.Origin;
import io.kinetra.core.data.ledger.Origin.Evidence;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.wire.RegistryMessages.Reserve;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The states and copies that this node had when a recovery ended its generation. All survivors
 * reserve theirs, and the newest of each name continues if the {@link SurvivorProof} holds.
 * Otherwise it is only the newest state that is left.
 */
final class SurvivingCopies extends DataComponent {
  private static final long RETRY_NANOS = 250_000_000;

  private static final class Copy {
    final Remnant remnant;
    final Reserve reservation;
    final SurvivorProof proof;
    long deadlineNanos = Long.MAX_VALUE;

    Copy(Remnant remnant, SurvivorProof proof) {
      this.remnant = remnant;
      this.proof = proof;
      reservation = remnant.createRankedReservation();
    }
  }

  private final Inheritances owner;
  private ObjectLinkedOpenHashSet<Copy> copies = new ObjectLinkedOpenHashSet<>(0);

  /** The sources of the copies that have yet to be reserved in this generation. */
  private final ArrayDeque<Iterator<Copy>> unreserved = new ArrayDeque<>(0);

  private @Nullable SurvivorProof proof;

  SurvivingCopies(DataContext context, Inheritances owner) {
    super(context);
    this.owner = owner;
  }

  boolean isEmpty() {
    return copies.isEmpty() && unreserved.isEmpty();
  }

  /** Adds the remnants of the generation before a recovery; {@link #handleFirstView} follows. */
  void addAll(SurvivorProof newProof, Stream<Remnant> remnants) {
    proof = newProof;
    unreserved.add(remnants.map(remnant -> new Copy(remnant, newProof)).iterator());
  }

  /** Consumes the unreserved copies, so it is only for a loop that runs no more. */
  void forEachRecord(BiConsumer<ActorKey, ReplicaRecord> visitor) {
    unreserved.forEach(source -> source.forEachRemaining(copies::add));
    copies.forEach(copy -> visitor.accept(copy.remnant.key(), copy.remnant.record()));
  }

  void handleView() {
    if (proof != null) {
      proof.handleView(cluster.getView());
      proof = isEmpty() ? null : proof;
    }
  }

  /** The copies stay for the next generation, in which they are doubtful. */
  void handleGenerationEnd() {
    if (proof != null) {
      proof.invalidate();
    }
    if (!copies.isEmpty()) {
      unreserved.add(copies.iterator());
      copies = new ObjectLinkedOpenHashSet<>(0);
    }
  }

  /** Reserves and claims each name. */
  void handleFirstView() {
    int generation = cluster.getState().generation();
    if (!unreserved.isEmpty()) {
      owner.reserver.addAll(() -> reserveNext(generation));
    }
  }

  private @Nullable Reserve reserveNext(int generation) {
    while (!unreserved.isEmpty() && !unreserved.element().hasNext()) {
      unreserved.remove();
    }
    if (unreserved.isEmpty()) {
      return null;
    }
    Copy copy = unreserved.element().next();
    copies.add(copy);
    time.defer(() -> tryClaim(copy, generation));
    return copy.reservation;
  }

  private void tryClaim(Copy copy, int generation) {
    ActorKey key = copy.remnant.key();
    if (cluster.getState().generation() != generation) {
      return;
    }
    // The host has kept the row complete if a holder lacked the kind.
    if (time.getNowNanos() >= copy.deadlineNanos || !owner.canHost(key)) {
      remove(copy);
    } else if (copy.proof.getState(time.getNowNanos()) == SurvivorProof.State.AWAITED) {
      retryClaim(copy, generation);
    } else if (owner.registrar.find(key) != null || isVoid(copy)) {
      awaitOwner(copy, generation);
    } else {
      CopyClaim start =
          new CopyClaim(
              actor -> start(copy, actor), winner -> handleDenial(copy, generation, winner));
      if (owner.checkAdmission(key, /* ignoresDrain= */ true) != null
          || !owner.tryClaimInherited(copy.reservation, copy.remnant.record(), start)) {
        retryClaim(copy, generation);
      }
    }
  }

  /** The reservation of such a copy only keeps the older copies of a moved actor from starting. */
  private static boolean isVoid(Copy copy) {
    return CopyHeader.decode(copy.remnant.record().metadata()).use() == CopyHeader.Use.DISCARD;
  }

  private boolean isProven(Copy copy) {
    return copy.remnant.source() != Remnant.Source.DOUBTFUL
        && copy.proof.getState(time.getNowNanos()) == SurvivorProof.State.VALID;
  }

  private void start(Copy copy, MovableActor actor) {
    remove(copy);
    boolean isProven = isProven(copy);
    // An actor whose row is complete starts only if it was running, and has had no owner since.
    boolean isResumed = isProven && copy.deadlineNanos == Long.MAX_VALUE;
    owner.replicas.startFromCopy(
        actor,
        new Origin(
            copy.remnant.record(),
            isProven ? Evidence.FINAL : Evidence.DOUBTFUL,
            /* isReturned= */ !isResumed,
            time::defer));
  }

  /** A winner with a token from before the recovery is the reservation of a newer copy. */
  private void handleDenial(Copy copy, int generation, @Nullable Owner winner) {
    if (winner == null || copy.proof.precedesRecovery(winner.fencingToken())) {
      remove(copy);
    } else {
      awaitOwner(copy, generation);
    }
  }

  private void awaitOwner(Copy copy, int generation) {
    copy.deadlineNanos =
        Math.min(copy.deadlineNanos, time.getNowNanos() + ReturnedCopies.OWNER_TIMEOUT_NANOS);
    retryClaim(copy, generation);
  }

  private void retryClaim(Copy copy, int generation) {
    time.scheduleAfter(RETRY_NANOS, () -> tryClaim(copy, generation));
  }

  private void remove(Copy copy) {
    copies.remove(copy);
    owner.reserver.remove(copy.reservation);
  }
}
