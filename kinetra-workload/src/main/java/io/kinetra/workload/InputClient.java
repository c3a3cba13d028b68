package io.kinetra.workload;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What one client keeps across its connections, and what the checker knows of its inputs. */
final class InputClient {
  /** What the handler does with an input. */
  enum Action {
    SET_STATE,
    PERSIST,
    REFUSE,
    THROW
  }

  /**
   * One input.
   *
   * @param expiryNanos on the simulation's clock, or {@link InputSender#NO_EXPIRY}
   * @param priorFailureCount how often its actor had thrown when it was made
   */
  record Input(
      long sequence,
      Action action,
      boolean isReplyExpected,
      long expiryNanos,
      int priorFailureCount) {
    /** Returns whether a timer, and not the handler itself, performs the action. */
    boolean isDeferred() {
      return sequence % 20 == 0 && action != Action.THROW;
    }
  }

  final int index;
  final InputClients.ActorType actorType;
  final String actorName;

  /** All inputs; the first has the sequence 1. */
  final List<Input> inputs = new ArrayList<>();

  long firstUnconfirmed = 1;
  long firstUnsent = 1;
  long sessionId;

  /** Counts its connections; only the latest is read. */
  int epoch;

  /** When its connection was last served, on the simulation's clock. */
  long lastHeardNanos;

  /** By sequence, the fencing token of the last durable activation that deferred the input. */
  final Map<Long, Long> deferringTokens = new TreeMap<>();

  // By sequence.
  final BitSet handledInputs = new BitSet();
  final BitSet confirmedInputs = new BitSet();
  final BitSet refusedInputs = new BitSet();

  /**
   * The reads that its actor has answered in a row while its first unconfirmed input stayed the
   * same.
   */
  int stalledReadCount;

  InputClient(int index, InputClients.ActorType actorType, String actorName) {
    this.index = index;
    this.actorType = actorType;
    this.actorName = actorName;
  }

  long getNextSequence() {
    return inputs.size() + 1L;
  }

  Input getInput(long sequence) {
    return inputs.get(Math.toIntExact(sequence - 1));
  }

  /**
   * Returns the bit of {@code sequence} in the state of its actor, which has one for each applied
   * input.
   */
  int getBit(long sequence) {
    return Math.toIntExact(
        sequence * InputClients.CLIENTS_PER_ACTOR + index % InputClients.CLIENTS_PER_ACTOR);
  }

  /** Returns the sequences of its inputs that the actor's {@code state} has. */
  BitSet selectSequences(BitSet state) {
    BitSet sequences = new BitSet();
    state.stream()
        .filter(
            bit -> bit % InputClients.CLIENTS_PER_ACTOR == index % InputClients.CLIENTS_PER_ACTOR)
        .forEach(bit -> sequences.set(bit / InputClients.CLIENTS_PER_ACTOR));
    return sequences;
  }
}
