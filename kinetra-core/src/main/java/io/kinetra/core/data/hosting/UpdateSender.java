package io.kinetra.core.data.hosting;

import io.kinetra.api.Cancellable;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.link.AckBarrier;
import io.kinetra.core.data.link.LinkConfig;
import io.kinetra.core.data.routing.Responder;
import io.kinetra.core.wire.WatchMessages;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends updates and terminations to watchers. While a link is full or the lease has lapsed, each
 * watch keeps its newest update here, and the watches of one link take turns. A publisher's
 * successor starts only after those have left.
 */
final class UpdateSender extends DataComponent {
  private static final long RETRY_NANOS = 2_000_000;

  /** How long the last updates of an activation may keep its name from a successor. */
  private static final long MAX_END_DELAY_NANOS = 5_000_000_000L;

  /**
   * What a busy link takes each time that it has delivered its earlier content, so that other
   * messages cannot keep all updates out.
   */
  private static final int QUOTA_BYTES = 128 << 10;

  private static final class Unsent {
    final HostedActor publisher;
    WatchMessages.Update update;
    @Nullable Cancellable endTimer;
    boolean isMoving;

    Unsent(HostedActor publisher, WatchMessages.Update update) {
      this.publisher = publisher;
      this.update = update;
    }
  }

  private final Responder responder;

  /** The part of a link's queue that waiting updates leave to other messages. */
  private final int reservedBytes;

  /** Far below the wait at which requests are refused, which updates must not cause. */
  private final long maxWaitNanos;

  /** By slot, and then by watch id in the order of sending. */
  private final Int2ObjectLinkedOpenHashMap<Long2ObjectLinkedOpenHashMap<Unsent>> queues =
      new Int2ObjectLinkedOpenHashMap<>(0);

  UpdateSender(DataContext context, Responder responder) {
    super(context);
    this.responder = responder;
    maxWaitNanos = config.get(DataConfig.REQUEST_TIMEOUT) / Admission.REPLY_WAIT_DIVISOR / 8;
    reservedBytes = (int) (config.get(LinkConfig.PEER_QUEUE) / 2);
  }

  void sendUpdate(HostedActor publisher, int slot, WatchMessages.Update update) {
    Long2ObjectLinkedOpenHashMap<Unsent> queue = queues.get(slot);
    if (queue == null) {
      if (cluster.isLeased()
          && links.estimateWaitNanos(slot) <= maxWaitNanos
          && links.hasCapacity(slot, update.payload().length)) {
        responder.sendAnswer(publisher, slot, update);
        return;
      }
      queue = new Long2ObjectLinkedOpenHashMap<>();
      queues.put(slot, queue);
      scheduleRetry(slot, links.createBarrier(slot, /* isUrgent= */ false));
    }
    Unsent unsent = queue.get(update.watchId());
    if (unsent == null) {
      queue.put(update.watchId(), new Unsent(publisher, update));
      responder.addUnsentCount(publisher, 1);
    } else {
      unsent.update = update;
    }
  }

  /** Ends a watch after its last update. */
  void sendTermination(HostedActor publisher, int slot, long watchId, boolean isMoving) {
    Unsent unsent = queues.containsKey(slot) ? queues.get(slot).get(watchId) : null;
    if (unsent == null || !publisher.isRegistered()) {
      terminateNow(publisher, slot, watchId, isMoving);
    } else {
      unsent.isMoving = isMoving;
      unsent.endTimer =
          time.scheduleAfter(
              MAX_END_DELAY_NANOS,
              () -> terminateNow(publisher, slot, watchId, /* isMoving= */ false));
    }
  }

  /** Forgets the waiting update and termination of a watch. */
  void discardWatch(int slot, long watchId) {
    Unsent unsent = queues.containsKey(slot) ? queues.get(slot).remove(watchId) : null;
    if (unsent != null) {
      responder.addUnsentCount(unsent.publisher, -1);
      if (unsent.endTimer != null) {
        unsent.endTimer.cancel();
      }
    }
  }

  /** Forgets the members that {@code previous} had and the current view lacks. */
  void handleView(ShardTable previous) {
    for (int slot : queues.keySet()) {
      if (!cluster.getShards().hasSameMember(slot, previous)) {
        for (long watchId : queues.get(slot).keySet().toLongArray()) {
          discardWatch(slot, watchId);
        }
      }
    }
  }

  private void terminateNow(HostedActor publisher, int slot, long watchId, boolean isMoving) {
    responder.sendAnswer(publisher, slot, new WatchMessages.Terminated(watchId, isMoving));
    discardWatch(slot, watchId);
  }

  private void scheduleRetry(int slot, AckBarrier barrier) {
    time.scheduleAfter(RETRY_NANOS, () -> sendQueue(slot, barrier));
  }

  /** Only this method removes a queue, so each queue has exactly one timer. */
  private void sendQueue(int slot, AckBarrier barrier) {
    int quotaBytes = barrier.isComplete() && !links.isBacklogged(slot) ? QUOTA_BYTES : 0;
    long sentBytes = 0;
    Long2ObjectLinkedOpenHashMap<Unsent> queue = queues.get(slot);
    while (!queue.isEmpty()) {
      long watchId = queue.firstLongKey();
      Unsent unsent = queue.get(watchId);
      boolean isBusy =
          links.estimateWaitNanos(slot) > maxWaitNanos
              || !links.hasCapacity(slot, unsent.update.payload().length + reservedBytes);
      if (!cluster.isLeased() || (isBusy && sentBytes >= quotaBytes)) {
        scheduleRetry(
            slot, sentBytes == 0 ? barrier : links.createBarrier(slot, /* isUrgent= */ false));
        return;
      }
      sentBytes += unsent.update.payload().length;
      if (unsent.publisher.isRegistered()) {
        responder.sendAnswer(unsent.publisher, slot, unsent.update);
      }
      if (unsent.endTimer == null) {
        discardWatch(slot, watchId);
      } else {
        terminateNow(unsent.publisher, slot, watchId, unsent.isMoving);
      }
    }
    queues.remove(slot);
  }
}
