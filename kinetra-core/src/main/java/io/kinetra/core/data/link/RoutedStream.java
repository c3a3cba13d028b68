package io.kinetra.core.data.link;

import io.kinetra.core.wire.link.Frames;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The end-to-end state of the messages that this node and one generation of one peer exchange
 * through routers. Only routed messages have sequence numbers, which count from 0 and never wrap
 * around.
 */
final class RoutedStream {
  private static final int MAX_LATE_TICK_COUNT = 40;

  /** The peer's slot and generation; see {@link Frames}. */
  final long endpoint;

  long nextSendSequence;

  /** The first message that is not known to have been delivered. */
  long ackedSequence;

  long nextReceiveSequence;

  /** Whether messages go over the peer's own link; they do so until that has delivered them all. */
  boolean isDirect = true;

  /** Whether a gap at {@link #nextReceiveSequence} has been reported. */
  boolean isRepeatRequested;

  boolean isDropped;

  /** By how much the last ack was overdue. On a long path, so is the next. */
  int lateTickCount;

  /** Present while an ack is overdue. */
  @Nullable Recovery recovery;

  /**
   * The oldest retained messages, which the log does not hold: those whose ack is overdue, or those
   * that wait for direct ones.
   */
  @Nullable ArrayDeque<Message> oldMessages;

  /** The first message of the last repetition, which further requests for it do not cause again. */
  long repeatedSequence = -1;

  /** The time before which the stream stays direct, because routers have failed it. */
  long directEndNanos;

  /** The time before which no message waits for direct ones again. */
  long nextReturnNanos;

  /** The link's position after the unacknowledged routed messages that it last took over. */
  long takeoverEndPosition;

  /** The messages before this one were acknowledged or taken over by the link. */
  long takeoverEndSequence;

  RoutedStream(long endpoint) {
    this.endpoint = endpoint;
  }

  int getSlot() {
    return Frames.getSlot(endpoint);
  }

  /** Returns the first message that this node may still have to repeat through a router. */
  long getFirstRetainedSequence() {
    return Math.max(ackedSequence, takeoverEndSequence);
  }

  void addOldMessage(Message message) {
    oldMessages = oldMessages == null ? new ArrayDeque<>(2) : oldMessages;
    oldMessages.add(message);
  }

  /** Applies an ack of further messages; the wait for the next overdue one starts anew. */
  void advanceAck(long ackSequence, int probeTickCount) {
    ackedSequence = ackSequence;
    lateTickCount =
        recovery == null
            ? 0
            : Math.min(lateTickCount + Math.max(0, recovery.tickCount), MAX_LATE_TICK_COUNT);
    if (oldMessages != null) {
      oldMessages.removeIf(message -> message.sequence() < ackSequence);
      oldMessages = oldMessages.isEmpty() ? null : oldMessages;
      recovery =
          oldMessages == null || recovery == null
              ? null
              : new Recovery(lateTickCount, probeTickCount);
    }
  }

  record Message(long sequence, byte[] bytes) {}

  /** The wait for an overdue ack. */
  static final class Recovery {
    int tickCount;
    int nextProbeTick;
    boolean isStalled;

    /** The link's position after a frame that tests it, or 0. */
    long testEndPosition;

    /** The ticks for which the link has been known to work. */
    int workingLinkTickCount;

    Recovery(int lateTickCount, int firstProbeTick) {
      tickCount = -lateTickCount;
      nextProbeTick = firstProbeTick;
    }
  }
}
