package io.kinetra.core;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.link.LinkPrefetcher;
import io.kinetra.core.data.registry.RegistrationPrefetcher;
import io.kinetra.core.data.routing.RoutePrefetcher;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;

/**
 * Loads the state that a batch of future inputs will need into the cache. Handling an input follows
 * several chains of references and waits for each cache miss in turn; this class follows the chains
 * of the whole batch in step, so that the misses overlap.
 *
 * <p>It changes no loop, so a driver may use it or not, also for inputs that it never delivers. The
 * inputs may belong to different loops, none of which may run until {@link #prefetchAll} returns.
 */
public final class DataPrefetcher {
  private static final int CAPACITY = 128;

  private final LinkPrefetcher links = new LinkPrefetcher(CAPACITY);
  private final RegistrationPrefetcher registrations = new RegistrationPrefetcher(CAPACITY);
  private final RoutePrefetcher routes = new RoutePrefetcher(CAPACITY);
  private final WireReader reader = new WireReader();
  private int timerChecksum;

  /** Adds a datagram of any content, of whose messages only the first counts. */
  public void addDatagram(
      DataLoop loop, NodeAddress source, byte[] buffer, int offset, int length) {
    links.addLink(loop.getLinks(), loop.getCluster().getView().findLastSlot(source));
    try {
      if (links.trySkipToMessage(reader.wrap(buffer, offset, length))) {
        addMessage(loop, reader);
      }
    } catch (MalformedMessageException expected) {
      // The loop rejects and counts the datagram when it is delivered.
    }
  }

  /** Adds a message that the application is about to send to {@code key}. */
  public void addSend(DataLoop loop, ActorKey key) {
    if (loop.getCluster().getState().isMember()) {
      int shard = ShardTable.getShard(key);
      int slot = loop.getCluster().getShards().getPrimary(shard);
      links.addLink(loop.getLinks(), slot);
      routes.addSend(loop.getRouter(), shard, slot);
    }
  }

  /** Adds a call of {@link DataLoop#poll} at {@code timeNanos}. */
  public void addPoll(DataLoop loop, long timeNanos) {
    links.addDueLink(loop.getLinks(), timeNanos);
    timerChecksum += loop.getTime().getTimers().prefetchDueTimer(timeNanos);
  }

  /**
   * Loads and empties the batch. The caller must store the returned checksum in a field, or the
   * compiler may remove the reads.
   */
  public int prefetchAll() {
    return links.prefetchAll() + registrations.prefetchAll() + routes.prefetchAll() + timerChecksum;
  }

  /** Adds a link message of any content. */
  private void addMessage(DataLoop loop, WireReader message) {
    try {
      DataMessageType type = DataMessageType.read(message);
      if (type.isEnvelope()) {
        loop.getActors().addActivationTo(registrations, Envelope.readKeyHash(message));
      } else if (type == DataMessageType.REPLY) {
        routes.addAnswer(loop.getRouter(), message.readVarLong());
      }
    } catch (MalformedMessageException expected) {
      // The loop rejects and counts the message when it is delivered.
    }
  }
}
