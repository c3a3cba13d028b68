package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import java.util.ArrayList;
import java.util.List;

/** One connection's watch of one actor. */
final class Subscription {
  private final UpdateFormat format;
  private final Runnable onUpdateWaiting;
  private final UpdateQueue waitingUpdates = new UpdateQueue();

  /** The length of the last message that was rendered for this caller alone. */
  private int callerLength;

  private boolean hasRendered;

  /** Whether this caller's messages have been short while those of others were long. */
  private boolean isShorterThanOthers;

  Subscription(UpdateFormat format, Runnable onUpdateWaiting) {
    this.format = format;
    this.onUpdateWaiting = onUpdateWaiting;
  }

  /** Offers {@code update}; returns whether it replaced one that the client was too slow for. */
  boolean offerUpdate(Update update) {
    boolean wasEmpty = waitingUpdates.isEmpty();
    boolean isReplacement = waitingUpdates.addUpdate(update);
    if (wasEmpty) {
      onUpdateWaiting.run();
    }
    return isReplacement;
  }

  boolean isEmpty() {
    return waitingUpdates.isEmpty();
  }

  boolean isEndWaiting() {
    return waitingUpdates.endsWithDetached();
  }

  int estimateAllocation() {
    int topicLength = waitingUpdates.estimateAllocation(format);
    if (waitingUpdates.listUpdates().stream().noneMatch(Update::isPerCaller)) {
      return topicLength;
    }
    return isShorterThanOthers || !hasRendered ? callerLength : Math.max(callerLength, topicLength);
  }

  /** Returns the messages of the waiting updates, which go on waiting until they are taken. */
  List<byte[]> renderMessages(Caller caller) {
    List<byte[]> messages = new ArrayList<>(1);
    boolean areOthersLong = waitingUpdates.estimateAllocation(format) > FrameWriter.PART_LENGTH;
    int length = 0;
    for (Update update : waitingUpdates.listUpdates()) {
      byte[] message = update.getMessage(caller, format);
      messages.add(message);
      length = update.isPerCaller() ? Math.max(length, message.length) : length;
    }
    callerLength = length;
    hasRendered = true;
    isShorterThanOthers =
        length <= FrameWriter.PART_LENGTH && (isShorterThanOthers || areOthersLong);
    return messages;
  }

  List<Update> takeUpdates() {
    return waitingUpdates.takeUpdates();
  }
}
