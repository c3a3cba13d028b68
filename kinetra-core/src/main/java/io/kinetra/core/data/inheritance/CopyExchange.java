package io.kinetra.core.data.inheritance;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.wire.InheritanceMessages.CopiesSent;
import io.kinetra.core.wire.InheritanceMessages.IndexPage;
import io.kinetra.core.wire.InheritanceMessages.NewerCopy;
import io.kinetra.core.wire.InheritanceMessages.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives both heirs the newest copy of each name. Either may have confirmed a change that the other
 * lacks, so each sends its index, and then the copies that are newer than the other's.
 */
final class CopyExchange extends DataComponent {
  private static final int PAGE_SIZE = 128;
  private static final long BACKLOG_RETRY_NANOS = 2_000_000;

  /** A copy counts as one record of a step for each this many bytes. */
  private static final int BYTES_PER_RECORD = 512;

  private enum Phase {
    LISTING,
    COMPARING,
    SENDING,
    SENT
  }

  private final Inheritance inheritance;
  private final IncrementalTask task;
  private final ArrayDeque<IndexPage> receivedPages = new ArrayDeque<>(0);
  private List<Position> page = new ArrayList<>(0);
  private Phase phase = Phase.LISTING;
  private int sendIndex;
  private boolean hasReceivedCopies;

  CopyExchange(DataContext context, Inheritance inheritance) {
    super(context);
    this.inheritance = inheritance;
    task = new IncrementalTask(time, this::runStep);
  }

  boolean isComplete() {
    return phase == Phase.SENT && hasReceivedCopies;
  }

  void addToIndex(InheritedCopy copy) {
    page.add(toPosition(copy));
    if (page.size() == PAGE_SIZE) {
      sendPage(/* isLast= */ false);
    }
  }

  void finishIndex() {
    sendPage(/* isLast= */ true);
    phase = Phase.COMPARING;
    task.start();
  }

  void handlePage(IndexPage received) {
    receivedPages.add(received);
    task.start();
  }

  void handleCopiesSent() {
    hasReceivedCopies = true;
    inheritance.advance();
  }

  private void sendPage(boolean isLast) {
    inheritance.sendToPeer(new IndexPage(inheritance.host, isLast, page));
    page = new ArrayList<>(0);
  }

  private int runStep() {
    if (!inheritance.hasPeer()) {
      return IncrementalTask.COMPLETE;
    }
    return switch (phase) {
      case COMPARING -> compareNextPage();
      case SENDING -> sendNextCopy();
      case LISTING, SENT -> IncrementalTask.COMPLETE;
    };
  }

  private int compareNextPage() {
    IndexPage received = receivedPages.poll();
    if (received == null) {
      return IncrementalTask.COMPLETE;
    }
    for (Position position : received.positions()) {
      InheritedCopy copy = inheritance.findCopy(position.key());
      if (copy != null && !copy.isNewerThan(position.token(), position.sequence())) {
        copy.isAtPeer = true;
      }
    }
    phase = received.isLast() ? Phase.SENDING : phase;
    return received.positions().size();
  }

  private int sendNextCopy() {
    if (sendIndex == inheritance.copies.size()) {
      inheritance.sendToPeer(new CopiesSent(inheritance.host));
      phase = Phase.SENT;
      inheritance.advance();
      return IncrementalTask.COMPLETE;
    }
    InheritedCopy copy = inheritance.copies.get(sendIndex);
    if (copy.isAtPeer) {
      sendIndex++;
      return 1;
    }
    if (links.isBacklogged(inheritance.peerSlot)) {
      time.scheduleAfter(BACKLOG_RETRY_NANOS, task::start);
      return IncrementalTask.COMPLETE;
    }
    sendIndex++;
    ReplicaRecord record = copy.record;
    inheritance.sendToPeer(
        new NewerCopy(inheritance.host, toPosition(copy), record.metadata(), record.state()));
    return record.state().length / BYTES_PER_RECORD;
  }

  private static Position toPosition(InheritedCopy copy) {
    return new Position(copy.key, copy.record.token(), copy.record.sequence());
  }
}
