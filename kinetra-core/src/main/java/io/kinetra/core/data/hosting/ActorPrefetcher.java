package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.Output;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.Router;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads a batch of actors into the cache. A message follows a chain of four references to its actor
 * and waits for each miss in turn, whereas the iterations of these short loops overlap.
 * journal/request-path.md has the measurements.
 */
public final class ActorPrefetcher {
  public static final int BATCH_SIZE = 48;

  /** Fewer misses than this do not repay a second pass. */
  public static final int MIN_BATCH_SIZE = 3;

  private final ClusterContext cluster;
  private final Router router;
  private final Registrar<HostedActor> registrar;
  private final @Nullable Object[] candidates = new Object[BATCH_SIZE];
  private int count;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from removing the reads.
  private int checksum;

  ActorPrefetcher(ClusterContext cluster, Router router, Registrar<HostedActor> registrar) {
    this.router = router;
    this.cluster = cluster;
    this.registrar = registrar;
  }

  /** Adds one of at most {@link #BATCH_SIZE} names, which need not be hosted. */
  public void addName(ActorKey key) {
    candidates[count++] = registrar.findCandidate(key);
  }

  /** Loads the records and keys of the batch, and empties it. */
  public void prefetchAll() {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      if (candidates[index] instanceof HostedActor actor) {
        sum += actor.getKey().prefetchFields() + actor.phase + (actor.mailbox == null ? 0 : 1);
      }
      candidates[index] = null;
    }
    checksum += sum;
    count = 0;
  }

  /** Loads the actors of {@code first} and of the mailboxes behind it in its run queue. */
  void prefetchQueue(ActorMailbox first) {
    int sum = 0;
    ActorMailbox mailbox = first;
    for (int index = 0; index < BATCH_SIZE && mailbox != null; index++) {
      sum += mailbox.actor.activation.prefetchActor();
      mailbox = mailbox.nextInQueue;
    }
    checksum += sum;
  }

  /** Loads the leading actors of {@code batch}. */
  void prefetchBatch(InputBatch batch) {
    int sum = 0;
    for (int position = 0; position < Math.min(batch.count, BATCH_SIZE); position++) {
      HostedActor actor = batch.getActor(position);
      sum += actor == null ? 0 : actor.activation.prefetchActor();
    }
    checksum += sum;
  }

  /** Loads the routes and the local targets of the outputs from {@code firstIndex} on. */
  void prefetchTargets(List<Output> outputs, int firstIndex) {
    int endIndex = cluster.isLeased() ? Math.min(outputs.size(), firstIndex + BATCH_SIZE) : 0;
    for (int index = firstIndex; index < endIndex; index++) {
      if (outputs.get(index) instanceof Output.Tell tell) {
        addTarget(tell.target().key());
      } else if (outputs.get(index) instanceof Call<?> call && call.type == Call.Type.ASK) {
        addTarget(call.getTarget().key());
      }
    }
    prefetchAll();
  }

  private void addTarget(ActorKey key) {
    checksum += cluster.getPrimary(key);
    if (router.findLastSlot(key) == cluster.getSelfSlot()) {
      addName(key);
    }
  }
}
