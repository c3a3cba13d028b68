package io.kinetra.core.control;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.ControlMessage;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Sends one message at a time to many nodes, paced, in rounds until each has answered. */
public final class Broadcast {
  /** The round count of a message that is repeated until it is answered or replaced. */
  public static final int UNLIMITED = Integer.MAX_VALUE;

  private static final long FIRST_RETRY_NANOS = 60 * Durations.MILLISECOND;
  private static final long MAX_RETRY_NANOS = 300 * Durations.MILLISECOND;

  private final Messenger messenger;
  private ObjectLinkedOpenHashSet<NodeAddress> pendingAddresses = new ObjectLinkedOpenHashSet<>(0);
  private @Nullable ControlMessage message;
  private List<byte[]> datagrams = List.of();
  private final ArrayDeque<NodeAddress> roundAddresses = new ArrayDeque<>(0);
  private int roundLimit;
  private int remainingRoundCount;
  private long retryNanos;
  private long deadlineNanos = Durations.NEVER;

  public Broadcast(Messenger messenger) {
    this.messenger = messenger;
  }

  /** Starts a broadcast to the members of {@code view} whose slots pass {@code isRecipient}. */
  public void start(
      ControlMessage newMessage, View view, IntPredicate isRecipient, int roundCount) {
    start(
        newMessage,
        view.listSlots(isRecipient).intStream().mapToObj(view::getAddress).toList(),
        roundCount);
  }

  /** Replaces the current broadcast; the first round begins at the next poll. */
  public void start(ControlMessage newMessage, Collection<NodeAddress> addresses, int roundCount) {
    stop();
    message = newMessage;
    pendingAddresses = new ObjectLinkedOpenHashSet<>(addresses);
    remainingRoundCount = roundCount;
    roundLimit = UNLIMITED;
    retryNanos = messenger.shortenRetry(FIRST_RETRY_NANOS);
    deadlineNanos = addresses.isEmpty() ? Durations.NEVER : 0;
  }

  /** Sends the first round only to the first {@code addressCount} addresses. */
  public void limitFirstRound(int addressCount) {
    roundLimit = addressCount;
  }

  /** Changes the message of later rounds. */
  public void replaceMessage(ControlMessage newMessage) {
    message = newMessage;
  }

  /** Stops sending to {@code address}, and returns whether it was pending. */
  public boolean acknowledge(NodeAddress address) {
    return pendingAddresses.remove(address);
  }

  public boolean isAcknowledged() {
    return pendingAddresses.isEmpty();
  }

  public void stop() {
    pendingAddresses = new ObjectLinkedOpenHashSet<>(0);
    roundAddresses.clear();
    deadlineNanos = Durations.NEVER;
  }

  public void poll(long nowNanos) {
    if (nowNanos < deadlineNanos || message == null) {
      return;
    }
    if (roundAddresses.isEmpty()) {
      datagrams = messenger.encode(message);
      pendingAddresses.stream().limit(roundLimit).forEach(roundAddresses::add);
      roundLimit = UNLIMITED;
    }
    for (; !roundAddresses.isEmpty(); roundAddresses.remove()) {
      NodeAddress address = roundAddresses.element();
      if (pendingAddresses.contains(address)
          && !messenger.trySendPaced(nowNanos, address, datagrams)) {
        deadlineNanos = messenger.getPacingDeadlineNanos();
        return;
      }
    }
    deadlineNanos = nowNanos + retryNanos;
    retryNanos = Math.min(retryNanos * 5 / 4, messenger.shortenRetry(MAX_RETRY_NANOS));
    if (--remainingRoundCount == 0 || pendingAddresses.isEmpty()) {
      stop();
    }
  }

  public long getNextDeadlineNanos() {
    return deadlineNanos;
  }
}
