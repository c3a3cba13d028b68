package io.kinetra.workload;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Judges S12 from what handlers do, what clients are told and what durable states hold. A {@code
 * reporter} receives each violation.
 */
final class InputChecker {
  /** Covers the drift of two clocks in the minute for which an offset is used. */
  private static final long MAX_LATENESS_NANOS = 250_000_000;

  /** Reads are a second apart. */
  private static final int MAX_STALLED_READ_COUNT = 20;

  /** A gateway gives an input up after this many failures of its actor. */
  private static final int FAILURES_BEFORE_UNKNOWN = 3;

  final ActivationHistory activations = new ActivationHistory();

  private final boolean allowsDuplicates;
  private final Map<String, Integer> failureCountsByActor = new TreeMap<>();

  InputChecker(boolean allowsDuplicates) {
    this.allowsDuplicates = allowsDuplicates;
  }

  int getFailureCount(InputClient client) {
    return failureCountsByActor.getOrDefault(client.actorName, 0);
  }

  /**
   * Checks an input whose handler runs on {@code state}, which has the sequences that were applied
   * before.
   */
  void checkHandler(
      InputClient client,
      InputClient.Input input,
      BitSet state,
      long nowNanos,
      Consumer<String> reporter) {
    int sequence = Math.toIntExact(input.sequence());
    boolean isPlain = client.actorType == InputClients.ActorType.PLAIN;
    // A durable actor's unwritten inputs are handled again by its successor.
    BitSet earlier = isPlain && !allowsDuplicates ? client.handledInputs : state;
    if (state.get(sequence) || (isPlain && client.handledInputs.get(sequence))) {
      reporter.accept("handled input=" + sequence + " twice");
    } else if (earlier.length() > sequence) {
      reporter.accept("handled input=" + sequence + " after input=" + (earlier.length() - 1));
    }
    if (nowNanos - MAX_LATENESS_NANOS > input.expiryNanos()) {
      reporter.accept(
          "handled input="
              + sequence
              + " "
              + (nowNanos - input.expiryNanos()) / 1_000_000
              + " ms after its expiry");
    }
    if (isPlain && client.refusedInputs.get(sequence)) {
      reporter.accept("handled input=" + sequence + ", which was refused");
    }
    client.handledInputs.set(sequence);
    if (input.action() == InputClient.Action.THROW) {
      failureCountsByActor.merge(client.actorName, 1, Integer::sum);
    }
  }

  /** Checks an input that is confirmed; {@code reply} is the sequence in its reply, or null. */
  void checkConfirmation(
      InputClient client,
      InputClient.Input input,
      @Nullable Long reply,
      Consumer<String> reporter) {
    int sequence = Math.toIntExact(input.sequence());
    if (!client.handledInputs.get(sequence)
        || input.action() == InputClient.Action.REFUSE
        || input.action() == InputClient.Action.THROW) {
      reporter.accept("confirmed input=" + sequence + ", which no handler has applied");
    } else if (reply != null && reply != sequence) {
      reporter.accept("input=" + sequence + " got the reply of input=" + reply);
    }
    client.confirmedInputs.set(sequence);
  }

  void checkRefusal(
      InputClient client,
      InputClient.Input input,
      String reason,
      long nowNanos,
      Consumer<String> reporter) {
    int sequence = Math.toIntExact(input.sequence());
    boolean isByHandler = input.action() == InputClient.Action.REFUSE;
    boolean isExplained =
        switch (reason) {
          case "EXPIRED" -> nowNanos + MAX_LATENESS_NANOS >= input.expiryNanos();
          case "MALFORMED" -> isByHandler;
          case "STATE_LOST" -> client.actorType == InputClients.ActorType.REPLICATED;
          case "START_FAILED" -> hasFailingActor(client, input);
          default -> false;
        };
    if (!isExplained) {
      reporter.accept("refused input=" + sequence + " as " + reason + " without a cause");
    } else if (client.actorType == InputClients.ActorType.PLAIN
        && !isByHandler
        && client.handledInputs.get(sequence)) {
      reporter.accept("refused input=" + sequence + ", which was handled");
    }
    client.refusedInputs.set(sequence);
  }

  /** S11 checks whether the failures explain the loss of a replicated state. */
  void checkUnknown(
      InputClient client, InputClient.Input input, boolean isStateLost, Consumer<String> reporter) {
    if (client.actorType != InputClients.ActorType.PLAIN
        && !(isStateLost && client.actorType == InputClients.ActorType.REPLICATED)
        && input.action() != InputClient.Action.THROW
        && !isTimerLost(client, input)
        && !hasFailingActor(client, input)) {
      reporter.accept(
          "input=" + input.sequence() + " of a durable actor is unknown without a cause");
    }
  }

  /** Returns whether the activation that deferred {@code input} crashed, failed or was fenced. */
  private boolean isTimerLost(InputClient client, InputClient.Input input) {
    Long fencingToken = client.deferringTokens.get(input.sequence());
    return fencingToken != null && activations.isAborted(client.actorName, fencingToken);
  }

  private boolean hasFailingActor(InputClient client, InputClient.Input input) {
    return getFailureCount(client) - input.priorFailureCount() >= FAILURES_BEFORE_UNKNOWN;
  }

  /**
   * Checks the sequences that a read has returned, after it persisted them if its actor is durable.
   *
   * @param confirmedBefore the inputs that were confirmed before the read began
   */
  void checkRead(
      InputClient client, BitSet state, BitSet confirmedBefore, Consumer<String> reporter) {
    if (client.actorType != InputClients.ActorType.PLAIN) {
      int lostSequence =
          confirmedBefore.stream().filter(sequence -> !state.get(sequence)).findFirst().orElse(0);
      if (lostSequence > 0) {
        reporter.accept("the durable state lacks the confirmed input=" + lostSequence);
      }
      // The timer of such an input has run and is saved, so no later abort excuses its outcome.
      client.deferringTokens.keySet().removeIf(sequence -> state.get(Math.toIntExact(sequence)));
      if (state.intersects(client.refusedInputs)) {
        reporter.accept("the durable state has an input that was refused");
      }
    }
    boolean isWaiting = client.firstUnconfirmed < client.getNextSequence();
    client.stalledReadCount = isWaiting ? client.stalledReadCount + 1 : 0;
    if (client.stalledReadCount == MAX_STALLED_READ_COUNT) {
      reporter.accept(
          "input="
              + client.firstUnconfirmed
              + " has no outcome, although its actor answered "
              + MAX_STALLED_READ_COUNT
              + " reads in a row");
    }
  }
}
