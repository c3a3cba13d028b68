package io.kinetra.core.data.inheritance;

import io.kinetra.api.Owner;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ledger.Origin;
import io.kinetra.core.data.ledger.Origin.Evidence;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.wire.RegistryMessages.Reserve;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The states that this node had when it was removed. They have every change that it confirmed, so
 * after its return they continue, unless the heirs could take over or the row tells of a successor.
 * That also repairs a name that is refused as lost.
 */
final class ReturnedCopies extends DataComponent {
  private static final long RETRY_NANOS = 250_000_000;

  /** Several times as long as an activation refuses a lost name. A later owner is a successor. */
  static final long OWNER_TIMEOUT_NANOS = 10_000_000_000L;

  private static final int UNKNOWN_VIEW = -1;

  private static final class Copy {
    final ReplicaRecord record;

    /** It ranks below an heir's reservation of the same activation. */
    final Reserve reservation;

    /** The view that removed this node, or 0 if nothing can be proven about the time since. */
    int removalViewNumber = UNKNOWN_VIEW;

    long deadlineNanos = Long.MAX_VALUE;

    Copy(ActorKey key, ReplicaRecord record) {
      this.record = record;
      reservation = new Reserve(key, record.token() - 1, /* isTakeover= */ false);
    }
  }

  private final Inheritances owner;
  private final ObjectLinkedOpenHashSet<Copy> copies = new ObjectLinkedOpenHashSet<>(0);

  ReturnedCopies(DataContext context, Inheritances owner) {
    super(context);
    this.owner = owner;
  }

  boolean isEmpty() {
    return copies.isEmpty();
  }

  void add(ActorKey key, ReplicaRecord record) {
    copies.add(new Copy(key, record));
  }

  void forEachRecord(BiConsumer<ActorKey, ReplicaRecord> visitor) {
    copies.forEach(copy -> visitor.accept(copy.reservation.key(), copy.record));
  }

  /** Reserves and claims each name; the view is the first of a generation. */
  void handleFirstView() {
    int generation = cluster.getState().generation();
    int removalViewNumber = cluster.getState().evictionViewNumber();
    if (cluster.getView().getWireVersion() < WireVersions.V6) {
      copies.clear(); // That version has no reservations, and only the store confirms.
    }
    ArrayDeque<Copy> unreserved = new ArrayDeque<>(copies);
    if (unreserved.isEmpty()) {
      return;
    }
    for (Copy copy : unreserved) {
      if (copy.removalViewNumber == UNKNOWN_VIEW) {
        copy.removalViewNumber = removalViewNumber;
      }
    }
    owner.reserver.addAll(
        () -> {
          Copy copy = unreserved.poll();
          if (copy == null) {
            return null;
          }
          time.defer(() -> tryClaim(copy, generation));
          return copy.reservation;
        });
  }

  private void tryClaim(Copy copy, int generation) {
    ActorKey key = copy.reservation.key();
    if (cluster.getState().generation() != generation) {
      return;
    }
    if (time.getNowNanos() >= copy.deadlineNanos) {
      remove(copy);
    } else if (owner.checkAdmission(key, /* ignoresDrain= */ true) != null) {
      retryClaim(copy, generation);
    } else if (owner.registrar.find(key) != null) {
      awaitOwner(copy, generation);
    } else {
      Evidence evidence = copy.removalViewNumber > 0 ? Evidence.FINAL : Evidence.DOUBTFUL;
      owner.claim(
          copy.reservation,
          copy.removalViewNumber,
          new CopyClaim(
              actor -> {
                remove(copy);
                owner.replicas.startFromCopy(
                    actor, new Origin(copy.record, evidence, /* isReturned= */ true, time::defer));
              },
              winner -> handleDenial(copy, generation, winner)));
    }
  }

  private void handleDenial(Copy copy, int generation, @Nullable Owner winner) {
    if (winner == null) {
      copy.removalViewNumber = 0;
      retryClaim(copy, generation);
    } else if (copy.removalViewNumber == 0) {
      remove(copy);
    } else {
      awaitOwner(copy, generation);
    }
  }

  private void awaitOwner(Copy copy, int generation) {
    copy.deadlineNanos = Math.min(copy.deadlineNanos, time.getNowNanos() + OWNER_TIMEOUT_NANOS);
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
