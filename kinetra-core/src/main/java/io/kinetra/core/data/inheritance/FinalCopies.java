package io.kinetra.core.data.inheritance;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.Origin;
import io.kinetra.core.data.ledger.Origin.Evidence;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.wire.RegistryMessages.Reserve;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The {@link FinalState}s of this node's previous process. Each reserves and claims its name, and
 * starts an activation that only writes the row.
 */
final class FinalCopies extends DataComponent {
  private static final long MIN_RETRY_NANOS = 250_000_000;

  /** An activation refuses a lost name for half as long. */
  private static final long MAX_RETRY_NANOS = 4_000_000_000L;

  private static final class Copy {
    final FinalState state;

    /** It ranks below an heir's reservation of the same activation. */
    final Reserve reservation;

    /**
     * Since when the name has had another owner, while this node could claim and the store
     * answered.
     */
    long ownedNanos = Long.MAX_VALUE;

    long retryNanos = MIN_RETRY_NANOS;

    Copy(FinalState state) {
      this.state = state;
      reservation = new Reserve(state.key(), state.token() - 1, /* isTakeover= */ false);
    }
  }

  private final Inheritances owner;
  private final BooleanSupplier isStoreResponsive;

  /** Each stays until its activation has read the row, and so has its own state. */
  private final ObjectLinkedOpenHashSet<Copy> copies = new ObjectLinkedOpenHashSet<>(0);

  /** What this process cannot use, but a later one may, as one that has the kind again. */
  private final List<FinalState> unusableStates = new ArrayList<>(0);

  FinalCopies(DataContext context, Inheritances owner, BooleanSupplier isStoreResponsive) {
    super(context);
    this.owner = owner;
    this.isStoreResponsive = isStoreResponsive;
  }

  boolean isEmpty() {
    return copies.isEmpty();
  }

  void addAll(List<FinalState> states) {
    states.forEach(state -> copies.add(new Copy(state)));
  }

  Stream<FinalState> streamStates() {
    return Stream.concat(copies.stream().map(copy -> copy.state), unusableStates.stream());
  }

  /** Reserves and claims each name; the view is the first of a generation. */
  void handleFirstView() {
    if (cluster.getView().getWireVersion() < WireVersions.V6) {
      // That version has no reservations.
      copies.forEach(copy -> unusableStates.add(copy.state));
      copies.clear();
    }
    if (copies.isEmpty()) {
      return;
    }
    int generation = cluster.getState().generation();
    ArrayDeque<Copy> unreserved = new ArrayDeque<>(copies);
    owner.reserver.addAll(
        () -> {
          Copy copy = unreserved.poll();
          if (copy == null) {
            return null;
          }
          copy.ownedNanos = Long.MAX_VALUE;
          time.defer(() -> tryClaim(copy, generation));
          return copy.reservation;
        });
  }

  private void tryClaim(Copy copy, int generation) {
    ActorKey key = copy.state.key();
    if (cluster.getState().generation() != generation) {
      return;
    }
    if (copy.state.clusterId() != cluster.getState().clusterId() || !owner.canHost(key)) {
      unusableStates.add(copy.state);
      remove(copy);
    } else if (owner.checkAdmission(key, /* ignoresDrain= */ true) != null) {
      copy.ownedNanos = Long.MAX_VALUE;
      retryClaim(copy, generation);
    } else if (owner.registrar.find(key) != null) {
      awaitOwner(copy, generation);
    } else {
      owner.claim(
          copy.reservation,
          0,
          new CopyClaim(actor -> start(copy, actor), winner -> awaitOwner(copy, generation)));
    }
  }

  private void start(Copy copy, MovableActor actor) {
    owner.reserver.remove(copy.reservation);
    owner.replicas.startFromCopy(
        actor,
        new Origin(
            copy.state.toRecord(),
            copy.state.isProven() ? Evidence.FINAL : Evidence.DOUBTFUL,
            /* isReturned= */ true,
            listener -> {
              copies.remove(copy);
              time.defer(listener);
            }));
  }

  /** An owner that lasts although it can ask the store is a successor, and does not refuse. */
  private void awaitOwner(Copy copy, int generation) {
    long nowNanos = time.getNowNanos();
    copy.ownedNanos =
        isStoreResponsive.getAsBoolean() ? Math.min(copy.ownedNanos, nowNanos) : nowNanos;
    if (nowNanos - copy.ownedNanos >= ReturnedCopies.OWNER_TIMEOUT_NANOS) {
      remove(copy);
    } else {
      retryClaim(copy, generation);
    }
  }

  private void retryClaim(Copy copy, int generation) {
    time.scheduleAfter(copy.retryNanos, () -> tryClaim(copy, generation));
    copy.retryNanos = Math.min(2 * copy.retryNanos, MAX_RETRY_NANOS);
  }

  private void remove(Copy copy) {
    copies.remove(copy);
    owner.reserver.remove(copy.reservation);
  }
}
