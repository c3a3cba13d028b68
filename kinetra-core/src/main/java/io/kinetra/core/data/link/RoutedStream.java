package io.kinetra.core.data.link;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The end-to-end state of the messages that this node and one generation of one peer exchange
 * through routers. Only routed messages have sequence numbers, which count from 0 and never wrap
 * around.
 */
final class RoutedStream {
  /** The peer's slot and generation; see {@link Frames}. */
  final long endpoint;

  long nextSendSequence;

  /** The first message that is not known to have been delivered. */
  long ackedSequence;

  long nextReceiveSequence;

  /** Whether messages go over the peer's own link; they do so until that has delivered them all. */
  boolean isDirect;

  /** Whether a gap at {@link #nextReceiveSequence} has been reported. */
  boolean isRepeatRequested;

  boolean isDropped;

  /** Present from a timeout until the peer answers, and while messages wait for direct ones. */
  @Nullable Recovery recovery;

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

  /** The retained messages of a stream that sends nothing but probes. */
  static final class Recovery {
    /** The messages up to {@code nextSendSequence}, oldest first. */
    final ArrayDeque<byte[]> messages = new ArrayDeque<>();

    /** The first message that was never sent. */
    long sentEndSequence;

    int tickCount;
    int nextProbeTick;
    boolean isStalled;

    /** The link's position after a frame that tests it, or 0. */
    long testEndPosition;

    /** The ticks for which the link has been known to work. */
    int workingLinkTickCount;
  }
}
