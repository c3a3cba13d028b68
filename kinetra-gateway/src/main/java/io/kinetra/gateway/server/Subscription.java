package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection's watch of one actor. */
abstract class Subscription {
  final UpdateFormat format;
  private final UpdateQueue waitingUpdates = new UpdateQueue();

  /** Equals {@code waitingUpdates.isEmpty()}, without its cache misses. */
  private boolean isEmpty = true;

  /** The length of the last message that was rendered for this caller alone. */
  private int callerLength;

  Subscription(UpdateFormat format) {
    this.format = format;
  }

  /** Returns false if {@code update} must wait. The node is leased, and no other update waits. */
  abstract boolean trySendNow(Update update);

  /** Runs when the first update has begun to wait. */
  abstract void handleUpdateWaiting();

  /** Queues {@code update}; returns whether it replaced one that the client was too slow for. */
  final boolean offerUpdate(Update update) {
    boolean isReplacement = waitingUpdates.addUpdate(update);
    if (isEmpty) {
      isEmpty = false;
      handleUpdateWaiting();
    }
    return isReplacement;
  }

  final boolean isEmpty() {
    return isEmpty;
  }

  final boolean isEndWaiting() {
    return waitingUpdates.endsWithDetached();
  }

  /** A caller whose own last message was short is expected to get a short one again. */
  final int estimateAllocation() {
    if (!waitingUpdates.hasPerCallerUpdate()) {
      return estimateOthersAllocation();
    }
    return callerLength <= FrameWriter.PART_LENGTH
        ? callerLength
        : Math.max(callerLength, estimateOthersAllocation());
  }

  /** Returns the estimate that follows from the topic's last message, whoever has got that. */
  final int estimateOthersAllocation() {
    return waitingUpdates.estimateAllocation(format);
  }

  /**
   * Returns the messages of the waiting updates, which go on waiting until they are taken, or null
   * if one for this caller alone exceeds {@code maxLength}.
   */
  final @Nullable List<byte[]> renderMessages(Caller caller, int maxLength) {
    List<byte[]> messages = new ArrayList<>(1);
    int length = 0;
    for (Update update : waitingUpdates.listUpdates()) {
      byte[] message = update.tryGetMessage(caller, format, maxLength);
      if (message == null) {
        callerLength = Math.max(maxLength + 1, estimateOthersAllocation());
        return null;
      }
      messages.add(message);
      length = update.isPerCaller() ? Math.max(length, message.length) : length;
    }
    callerLength = length;
    return messages;
  }

  final List<Update> takeUpdates() {
    isEmpty = true;
    return waitingUpdates.takeUpdates();
  }
}
