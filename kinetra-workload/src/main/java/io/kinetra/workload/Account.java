package io.kinetra.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one simulation knows of an account. All times are the simulation's own. */
final class Account {
  static final long NEVER = Long.MAX_VALUE;
  static final long LONG_AGO = Long.MIN_VALUE;

  /** The four kinds: durable or replicated, and with or without a restart. */
  static final int KIND_COUNT = 4;

  /** What the handler of an {@link Entry} does. */
  enum Operation {
    REPLICATE,
    PERSIST,
    SET_REMINDER,
    FIRE_REMINDER,
    PAY,
    CREDIT,
    STOP,
    THROW,
    THROW_AT_NEXT_START,
    SPEND_CPU
  }

  /** One change, which sets the bit {@code number} in the state of {@code account}. */
  static final class Entry {
    final Account account;
    final int number;
    final Operation operation;

    /** The firing of a reminder, or the credit of a payment. */
    @Nullable Entry consequence;

    /** The entry whose consequence this is. */
    @Nullable Entry cause;

    long firstHandledNanos = NEVER;
    long lastHandledNanos = NEVER;

    /** When a reply first had this entry, since the last loss that was allowed. */
    long confirmedNanos = NEVER;

    /** Whether the store has had it since the acceptance of a rollback. */
    boolean isSavedAgain;

    /** Whether the sender of this payment was told that its outcome is unknown. */
    boolean isUnknown;

    private Entry(Account account, int number, Operation operation) {
      this.account = account;
      this.number = number;
      this.operation = operation;
    }

    /** Returns whether a reply with this entry proves that the store has it. */
    boolean isSavedBeforeOutput() {
      return !account.isReplicated()
          || switch (operation) {
            case PERSIST, SET_REMINDER, FIRE_REMINDER, PAY, STOP -> true;
            case REPLICATE, CREDIT, THROW, THROW_AT_NEXT_START, SPEND_CPU -> false;
          };
    }

    @Override
    public String toString() {
      return "entry=" + number + " (" + operation + ")";
    }
  }

  final int index;
  final List<Entry> entries = new ArrayList<>();

  /** When {@code onStateLoss} last ran. */
  long lossNanos = LONG_AGO;

  /** When an activation last ran its timer; only a kind that restarts has one. */
  long tickNanos = LONG_AGO;

  /** When a reply last arrived whose call began at that time. */
  long readNanos = LONG_AGO;

  boolean isRefusedAsLost;
  boolean isNextStartFailing;

  /** Whether an activation has ended in a way that gives up the saves which a rollback lacks. */
  boolean hasDroppedSaves;

  Account(int index) {
    this.index = index;
  }

  static boolean isReplicatedKind(int kindIndex) {
    return kindIndex >= KIND_COUNT / 2;
  }

  static boolean isRestartedKind(int kindIndex) {
    return kindIndex % 2 == 1;
  }

  boolean isReplicated() {
    return isReplicatedKind(index % KIND_COUNT);
  }

  boolean isRestarted() {
    return isRestartedKind(index % KIND_COUNT);
  }

  boolean acceptsLoss() {
    return index / KIND_COUNT % 3 != 2;
  }

  /** Such an account gets calls only at first, so that no message causes its later starts. */
  boolean becomesIdle() {
    return index / KIND_COUNT % 2 == 1;
  }

  Entry addEntry(Operation operation) {
    Entry entry = new Entry(this, entries.size(), operation);
    entries.add(entry);
    return entry;
  }

  Stream<Entry> listConfirmedEntries() {
    return entries.stream().filter(entry -> entry.confirmedNanos != NEVER);
  }
}
