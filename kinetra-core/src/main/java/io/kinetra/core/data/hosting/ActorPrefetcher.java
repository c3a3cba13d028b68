package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.Output;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.registry.RegistrationMap;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads a batch of actors into the cache. A message follows a chain of four references to its actor
 * and waits for each miss in turn, whereas the iterations of these short loops overlap.
 * journal/request-path.md has the measurements.
 */
public final class ActorPrefetcher {
  public static final int BATCH_SIZE = 64;

  /** Fewer misses than this do not repay a second pass. */
  public static final int MIN_BATCH_SIZE = 3;

  private final ClusterContext cluster;
  private final Router router;
  private final RegistrationMap<HostedActor> registrations;
  private final @Nullable Object[] candidates = new Object[BATCH_SIZE];
  private final int[] hashCodes = new int[BATCH_SIZE];

  private int count;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from removing the reads.
  private int checksum;

  ActorPrefetcher(ClusterContext cluster, Router router, Registrar<HostedActor> registrar) {
    this.router = router;
    this.cluster = cluster;
    registrations = registrar.getRegistrations();
  }

  /** Loads the records of the envelopes' names, and the requests of the replies. */
  public void prefetchMessages(@Nullable DataMessage[] messages, int messageCount) {
    for (int index = 0; index < messageCount; index++) {
      if (messages[index] instanceof Envelope envelope) {
        hashCodes[count++] = envelope.key().hashCode();
      } else if (messages[index] instanceof RoutingMessages.Reply reply) {
        checksum += router.prefetchRequest(reply.id());
      }
    }
    prefetchNames();
  }

  /** Loads the records and keys of {@link #hashCodes}, and empties that. */
  private void prefetchNames() {
    int sum = 0;

    for (int index = 0; index < count; index++) {
      sum += registrations.prefetchEntry(hashCodes[index]);
    }
    for (int index = 0; index < count; index++) {
      candidates[index] = registrations.findCandidate(hashCodes[index]);
    }
    for (int index = 0; index < count; index++) {
      if (candidates[index] instanceof HostedActor actor) {
        sum += actor.getKey().prefetchFields() + actor.phase + (actor.mailbox == null ? 0 : 1);
      }
      candidates[index] = null;
    }
    checksum += sum;
    count = 0;
  }

  /** Runs before each turn from {@code queue}; returns whether it has loaded the leading actors. */
  boolean tryPrefetchQueue(RunQueue queue) {
    if (queue.prefetchedCount > 0 || queue.count < MIN_BATCH_SIZE) {
      return false;
    }
    queue.prefetchedCount = Math.min(queue.count, BATCH_SIZE);
    int sum = 0;
    for (int position = 0; position < queue.prefetchedCount; position++) {
      sum += queue.getActor(position).activation.prefetchActor();
    }
    checksum += sum;
    return true;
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
    prefetchNames();
  }

  private void addTarget(ActorKey key) {
    checksum += cluster.getPrimary(key);
    // A branch on the route would be mispredicted, and so wait for its miss.
    hashCodes[count] = key.hashCode();
    count +=
        Integer.numberOfLeadingZeros(router.findLastSlot(key) ^ cluster.getSelfSlot())
            / Integer.SIZE;
  }
}
