package io.kinetra.core.actor;

import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The last sequence that an actor has applied for one stream, and the outcomes that its sender may
 * ask for again.
 */
final class InputSession {
  private static final int MAX_RETAINED_BYTES = 4 << 10;
  private static final int RUN_OVERHEAD_BYTES = 16;

  /**
   * An outage can expire every other input of a window, so these are stored without their outcome.
   */
  private static final int EXPIRY_RUN_BYTES = 3;

  private static final InputOutcome FORGOTTEN =
      InputOutcome.createUnknown("its outcome is no longer retained");

  /** Consecutive inputs with one outcome. An applied input without a reply is in no run. */
  private record Run(long first, long last, InputOutcome outcome) {
    boolean isExpiry() {
      return outcome.isSameAs(InputOutcome.EXPIRED);
    }

    int getSize() {
      return isExpiry()
          ? EXPIRY_RUN_BYTES
          : RUN_OVERHEAD_BYTES + outcome.reason().length() + outcome.body().length;
    }
  }

  final long id;
  final int callerId;
  long lastSequence;
  long lastUseSeconds;

  /**
   * For a key of {@code askOnce}, the hash of its message's minimal form. It is 0 if that equals
   * {@link #id}, or if release 0.4.0 has written the key. For a key with its caller's hash, it is
   * the extension of that hash, or 0 if that is unknown.
   */
  long minimalHash;

  /** Whether an input has reached the handler. Only {@link SenderSessions} stores it. */
  boolean isUsed;

  /** Inputs up to this sequence may have had a refusal that is no longer retained. */
  private long lastForgotten;

  /** By first sequence. */
  private final TreeMap<Long, Run> runs = new TreeMap<>();

  /**
   * By sequence, whether a reply that a handler has deferred may still come at a given time. They
   * end with the activation.
   */
  private final TreeMap<Long, LongPredicate> deferredReplies = new TreeMap<>();

  private int retainedBytes;

  InputSession(long id, int callerId) {
    this.id = id;
    this.callerId = callerId;
  }

  int getRetainedBytes() {
    return retainedBytes;
  }

  void awaitReply(long sequence, LongPredicate isPending) {
    deferredReplies.put(sequence, isPending);
  }

  /** Returns false if the input has got another outcome while its reply was deferred. */
  boolean tryEndWait(long sequence) {
    return deferredReplies.remove(sequence) != null;
  }

  /**
   * Returns the outcome of an input up to {@link #lastSequence}, or null while its reply may still
   * come.
   */
  @Nullable InputOutcome findOutcome(long sequence, long nowNanos) {
    LongPredicate isPending = deferredReplies.get(sequence);
    if (isPending != null && isPending.test(nowNanos)) {
      return null;
    }
    deferredReplies.remove(sequence);
    Map.Entry<Long, Run> entry = runs.floorEntry(sequence);
    if (entry != null && sequence <= entry.getValue().last()) {
      return entry.getValue().outcome();
    }
    return sequence <= lastForgotten ? FORGOTTEN : InputOutcome.APPLIED;
  }

  /**
   * Retains {@code outcome} in place of any other, and forgets replies, and then refusals, the
   * oldest first, beyond this session's limit or {@code maxBytes}.
   */
  void addOutcome(long sequence, InputOutcome outcome, int maxBytes) {
    removeOutcome(sequence);
    Run run = new Run(sequence, sequence, outcome);
    if (outcome.type() == InputOutcome.Type.APPLIED
        || (outcome.type() == InputOutcome.Type.REPLIED && run.getSize() > MAX_RETAINED_BYTES)) {
      return;
    }
    Map.Entry<Long, Run> previous = runs.lowerEntry(sequence);
    if (previous != null
        && previous.getValue().last() == sequence - 1
        && previous.getValue().outcome().isSameAs(outcome)) {
      runs.put(previous.getKey(), new Run(previous.getKey(), sequence, outcome));
    } else {
      addRun(run);
    }
    while (!runs.isEmpty() && retainedBytes > Math.min(MAX_RETAINED_BYTES, maxBytes)) {
      Run oldest =
          runs.values().stream()
              .filter(kept -> kept.outcome().type() == InputOutcome.Type.REPLIED)
              .findFirst()
              .orElse(runs.firstEntry().getValue());
      runs.remove(oldest.first());
      retainedBytes -= oldest.getSize();
      lastForgotten =
          oldest.outcome().type() == InputOutcome.Type.REPLIED
              ? lastForgotten
              : Math.max(lastForgotten, oldest.last());
    }
  }

  /** Forgets the outcomes below {@code firstUnconfirmed}, which the client has. */
  void confirmOutcomes(long firstUnconfirmed) {
    while (!runs.isEmpty() && runs.firstEntry().getValue().last() < firstUnconfirmed) {
      retainedBytes -= runs.pollFirstEntry().getValue().getSize();
    }
    while (!deferredReplies.isEmpty() && deferredReplies.firstKey() < firstUnconfirmed) {
      deferredReplies.pollFirstEntry();
    }
    lastForgotten = lastForgotten < firstUnconfirmed ? 0 : lastForgotten;
  }

  /** Forgets the replies that {@code filter} selects, and returns the bytes that this frees. */
  int removeReplies(Predicate<byte[]> filter) {
    int previousBytes = retainedBytes;
    for (Run run : List.copyOf(runs.values())) {
      if (run.outcome().type() == InputOutcome.Type.REPLIED && filter.test(run.outcome().body())) {
        runs.remove(run.first());
        retainedBytes -= run.getSize();
      }
    }
    return previousBytes - retainedBytes;
  }

  private void removeOutcome(long sequence) {
    Map.Entry<Long, Run> entry = runs.floorEntry(sequence);
    if (entry == null || entry.getValue().last() < sequence) {
      return;
    }
    Run run = entry.getValue();
    runs.remove(run.first());
    retainedBytes -= run.getSize();
    if (run.first() < sequence) {
      addRun(new Run(run.first(), sequence - 1, run.outcome()));
    }
    if (sequence < run.last()) {
      addRun(new Run(sequence + 1, run.last(), run.outcome()));
    }
  }

  private void addRun(Run run) {
    runs.put(run.first(), run);
    retainedBytes += run.getSize();
  }

  void write(WireWriter writer) {
    writer
        .writeLong(id)
        .writeInt(callerId)
        .writeVarLong(lastSequence)
        .writeSignedVarLong(lastUseSeconds)
        .writeVarLong(lastForgotten)
        .writeVarLong(runs.size());
    for (Run run : runs.values()) {
      writer
          .writeVarLong(lastSequence - run.last())
          .writeVarLong((run.last() - run.first()) << 1 | (run.isExpiry() ? 1 : 0));
      if (!run.isExpiry()) {
        run.outcome().write(writer);
      }
    }
  }

  static InputSession read(WireReader reader) {
    InputSession session = new InputSession(reader.readLong(), reader.readInt());
    session.lastSequence = reader.readVarLong();
    session.lastUseSeconds = reader.readSignedVarLong();
    session.lastForgotten = reader.readVarLong();
    for (int count = reader.readVarInt(); count > 0; count--) {
      long last = session.lastSequence - reader.readVarLong();
      long bits = reader.readVarLong();
      session.addRun(
          new Run(
              last - (bits >>> 1),
              last,
              (bits & 1) == 0 ? InputOutcome.read(reader) : InputOutcome.EXPIRED));
    }
    return session;
  }
}
