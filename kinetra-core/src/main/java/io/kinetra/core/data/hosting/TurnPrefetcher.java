package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.Output;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.registry.RegistrationPrefetcher;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads what the next turns and outputs will read into the cache. Each of them follows a chain of
 * references and waits for every miss in turn; following the chains of a batch in step lets the
 * misses overlap. It changes nothing; journal/actor-executors.md has the measurements.
 */
final class TurnPrefetcher {
  static final int BATCH_SIZE = 16;

  /** Fewer misses than this do not repay a second pass. */
  static final int MIN_BATCH_SIZE = 4;

  private final ClusterContext cluster;
  private final Registrar<HostedActor> registrar;
  private final RegistrationPrefetcher registrations = new RegistrationPrefetcher(BATCH_SIZE);
  private final @Nullable ActorKey[] keys = new ActorKey[BATCH_SIZE];

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from removing the reads.
  private int checksum;

  TurnPrefetcher(ClusterContext cluster, Registrar<HostedActor> registrar) {
    this.cluster = cluster;
    this.registrar = registrar;
  }

  /** Loads the activations and actors of the first mailboxes in {@code queue}. */
  void prefetchActors(RunQueue queue) {
    int sum = 0;
    ActorMailbox mailbox = queue.getFirst();
    for (int index = 0; index < BATCH_SIZE && mailbox != null; index++) {
      sum += mailbox.actor.activation.getActor() == null ? 0 : 1;
      mailbox = mailbox.nextInQueue;
    }
    mailbox = queue.getFirst();
    for (int index = 0; index < BATCH_SIZE && mailbox != null; index++) {
      Object actor = mailbox.actor.activation.getActor();
      sum += actor != null && actor.getClass() == Object.class ? 1 : 0;
      mailbox = mailbox.nextInQueue;
    }
    checksum = sum;
  }

  /**
   * Loads the targets of the outputs from {@code firstIndex} on.
   *
   * @param areLocal whether most targets are on this node, and not only those whose primary it is
   */
  void prefetchTargets(List<Output> outputs, int firstIndex, boolean areLocal) {
    int count = 0;
    for (int index = firstIndex;
        index < Math.min(outputs.size(), firstIndex + BATCH_SIZE);
        index++) {
      Output output = outputs.get(index);
      if (output instanceof Output.Tell tell) {
        keys[count++] = tell.target().key();
      } else if (output instanceof Call<?> call && call.getType() == Call.Type.ASK) {
        keys[count++] = call.getTarget().key();
      }
    }
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += Objects.requireNonNull(keys[index]).prefetchFields();
    }
    for (int index = 0; index < count && cluster.getState().isMember(); index++) {
      long hash = Objects.requireNonNull(keys[index]).getHash();
      if (areLocal
          || cluster.getShards().getPrimary(ShardTable.getShard(hash)) == cluster.getSelfSlot()) {
        registrations.addName(registrar, hash);
      }
    }
    checksum = sum + registrations.prefetchAll();
  }
}
