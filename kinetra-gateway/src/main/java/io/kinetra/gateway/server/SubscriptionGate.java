package io.kinetra.gateway.server;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.FrameOutput;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Holds one connection's frames until its earlier subscriptions know their start, because a request
 * or an input may cause the next event. Past a limit the frames pass, and those subscriptions begin
 * with a gap.
 */
final class SubscriptionGate {
  private static final long TIMEOUT_MILLIS = 250;
  private static final int MAX_HELD_SIZE = 256 << 10;

  /** What a held frame counts beside its body and its names. */
  private static final int FRAME_OVERHEAD = 128;

  private final IoThread ioThread;
  private final Consumer<ClientFrame> handler;
  private final Set<EventChannel> startingSubscriptions = new HashSet<>(0);
  private final Queue<ClientFrame> heldFrames = new ArrayDeque<>(0);
  private long heldSize;

  /** Rises whenever the last held frame passes, which cancels its timeout. */
  private long holdNumber;

  /** {@code handler} gets each frame in order, and throws nothing. */
  SubscriptionGate(IoThread ioThread, Consumer<ClientFrame> handler) {
    this.ioThread = ioThread;
    this.handler = handler;
  }

  void addSubscription(EventChannel subscription) {
    startingSubscriptions.add(subscription);
  }

  void removeSubscription(EventChannel subscription) {
    if (startingSubscriptions.remove(subscription) && !heldFrames.isEmpty()) {
      ioThread.execute(() -> releaseFrames(/* isForced= */ false));
    }
  }

  /** Returns false if the caller must handle {@code frame} itself. */
  boolean tryHold(ClientFrame frame) {
    if (heldFrames.isEmpty() ? !isBlocked(frame) : frame instanceof ClientFrame.Pong) {
      return false;
    }
    if (heldFrames.isEmpty()) {
      long expectedNumber = holdNumber;
      ioThread.schedule(
          TIMEOUT_MILLIS,
          () -> {
            if (holdNumber == expectedNumber) {
              releaseFrames(/* isForced= */ true);
            }
          });
    }
    heldFrames.add(frame);
    heldSize += FRAME_OVERHEAD + getSize(frame);
    if (heldSize > MAX_HELD_SIZE || frame instanceof ClientFrame.Leave) {
      releaseFrames(/* isForced= */ true);
    }
    return true;
  }

  private static long getSize(ClientFrame frame) {
    if (frame instanceof ClientFrame.Input input) {
      return (long) input.body().length + input.method().length();
    }
    return frame instanceof ClientFrame.Request request
        ? (long) request.body().length + request.actor().length() + request.method().length()
        : FrameOutput.encodeFrames(frame).length;
  }

  private boolean isBlocked(ClientFrame frame) {
    return !startingSubscriptions.isEmpty()
        && (frame instanceof ClientFrame.Request
            || frame instanceof ClientFrame.Input
            || frame instanceof ClientFrame.Leave);
  }

  void releaseFrames(boolean isForced) {
    while (!heldFrames.isEmpty()) {
      if (isBlocked(heldFrames.element())) {
        if (!isForced) {
          return;
        }
        startingSubscriptions.forEach(EventChannel::markOvertaken);
        startingSubscriptions.clear();
      }
      handler.accept(heldFrames.remove());
    }
    heldSize = 0;
    holdNumber++;
  }
}
