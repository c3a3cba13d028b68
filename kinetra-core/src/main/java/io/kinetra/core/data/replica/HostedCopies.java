package io.kinetra.core.data.replica;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.ShardedMap;
import io.kinetra.core.data.replica.HostedCopy.Phase;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A host's newest record of each name, and the decision when one is confirmed or dropped. */
final class HostedCopies extends DataComponent {
  private final ShardedMap<HostedCopy> copies = new ShardedMap<>();
  private final IncrementalTask sweep = new IncrementalTask(time, this::sweepNext);
  private final Runnable sweepListener;
  private Quorum quorum = Quorum.EMPTY;
  private List<CopyStream> catchingUpStreams = List.of();
  private Iterator<ActorKey> unsweptKeys = Collections.emptyIterator();
  private long byteCount;

  HostedCopies(DataContext context, Runnable sweepListener) {
    super(context);
    this.sweepListener = sweepListener;
  }

  int getCount() {
    return copies.getCount();
  }

  long getByteCount() {
    return byteCount;
  }

  void write(ActorKey key, ReplicaRecord record, CopyListener listener, boolean isUrgent) {
    HostedCopy copy = copies.get(key);
    boolean isAwaited = isUrgent || copy != null;
    if (copy == null) {
      copy = new HostedCopy(key, record, listener);
      copies.put(key, copy);
    } else if (record.isNewerThan(copy.newest)) {
      byteCount -= ReplicaRecord.estimateSize(copy.newest);
      copy.replaced = copy.newest.sharesStateWith(record) ? null : copy.newest;
      copy.newest = record;
      copy.listener = listener;
      copy.isRefusalReported = false;
      copy.phase = Phase.ACTIVE;
    } else {
      return;
    }
    copy.isUrgent = isUrgent;
    byteCount += ReplicaRecord.estimateSize(record);
    for (CopyStream stream : quorum.streams) {
      stream.addWrite(copy, isAwaited);
    }
    if (quorum.streams.length == 0) {
      deferUpdate(copy);
    }
  }

  @Nullable ReplicaRecord findConfirmed(ActorKey key) {
    HostedCopy copy = copies.get(key);
    return copy == null ? null : copy.confirmed;
  }

  void retire(ActorKey key, long token) {
    HostedCopy copy = copies.get(key);
    if (copy != null && copy.newest.token() <= token) {
      copy.phase = Phase.RETIRING;
      deferUpdate(copy);
    }
  }

  /**
   * Confirms with {@code newQuorum} from now on, and starts a sweep: it offers every name to the
   * holders that lack it, and reports what that quorum has confirmed already.
   *
   * @param barrierStreams the streams for which the sweep sets barriers
   */
  void setQuorum(Quorum newQuorum, List<CopyStream> barrierStreams) {
    quorum = newQuorum;
    catchingUpStreams = barrierStreams;
    unsweptKeys = copies.iterateKeys();
    time.defer(sweep::start);
  }

  boolean isSweeping() {
    return unsweptKeys.hasNext();
  }

  /** Tells the listener of {@code copy} what has changed, and completes its retirement. */
  void update(HostedCopy copy) {
    ReplicaRecord confirmed = quorum.findConfirmed(copy);
    if (confirmed != null && confirmed.isNewerThan(copy.confirmed)) {
      copy.confirmed = confirmed;
      copy.listener.onConfirmed(copy.key, confirmed.token(), confirmed.sequence());
    }
    ReplicaRecord replaced = copy.replaced;
    if (replaced != null && quorum.hasEveryHolder(copy)) {
      copy.replaced = null;
      copy.listener.onReplaced(replaced);
    }
    if (isPending(copy) && quorum.isRefused(copy)) {
      copy.isRefusalReported = true;
      copy.listener.onRefused(copy.key, copy.newest, CopyRefusal.NO_CAPACITY);
    }
    if (copy.phase == Phase.RETIRING && !isPending(copy)) {
      tryDrop(copy);
    }
  }

  /** Forgets every name, without telling a listener or a holder. */
  void clear() {
    copies.clear();
    byteCount = 0;
    quorum = Quorum.EMPTY;
    catchingUpStreams = List.of();
    unsweptKeys = Collections.emptyIterator();
  }

  private static boolean isPending(HostedCopy copy) {
    return copy.newest.isNewerThan(copy.confirmed) && !copy.isRefusalReported;
  }

  private void deferUpdate(HostedCopy copy) {
    time.defer(
        () -> {
          if (copy.equals(copies.get(copy.key))) {
            update(copy);
          }
        });
  }

  /** If one heir had an older record and the other none, the older would pass as the newest. */
  private void tryDrop(HostedCopy copy) {
    for (CopyStream stream : quorum.streams) {
      if (!stream.canDrop(copy)) {
        return;
      }
    }
    for (CopyStream stream : quorum.streams) {
      stream.drop(copy);
    }
    copy.phase = Phase.DROPPED;
    copies.remove(copy.key);
    byteCount -= ReplicaRecord.estimateSize(copy.newest);
  }

  private int sweepNext() {
    if (!unsweptKeys.hasNext()) {
      sweepListener.run();
      return IncrementalTask.COMPLETE;
    }
    HostedCopy copy = copies.get(unsweptKeys.next());
    if (copy != null) {
      copy.dropClosedStreams();
      for (CopyStream stream : quorum.streams) {
        stream.addRepair(copy, catchingUpStreams.contains(stream));
      }
      update(copy);
    }
    return 1;
  }
}
