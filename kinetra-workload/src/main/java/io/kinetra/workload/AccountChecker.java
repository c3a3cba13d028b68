package io.kinetra.workload;

import io.kinetra.scenario.AccountSpec;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import io.kinetra.workload.Account.Entry;
import io.kinetra.workload.Account.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Follows each entry of one simulation's accounts; the nodes share this instance and one thread. An
 * entry that any reply has had must be in the reply to each later call, and its consequence must
 * follow without a message.
 */
public final class AccountChecker {
  /** A broken promise at {@code account}. */
  record Problem(String invariant, Account account, String description) {
    boolean isMissingPayment() {
      return invariant.equals(PAYMENT_INVARIANT);
    }
  }

  private static final String PAYMENT_INVARIANT = "S12";

  public final Rollback rollback = new Rollback();
  final List<Account> accounts;

  /** Reminders and the store's wake-ups follow the wall clocks, so a step may delay them. */
  private final boolean hasClockStep;

  /** The faults during which the store takes no node's save. */
  private final List<Fault> outages;

  private long originNanos = Account.NEVER;

  public AccountChecker(Scenario scenario) {
    outages =
        scenario.faults().stream()
            .filter(fault -> preventsAllSaves(fault.effect()))
            .filter(fault -> fault.getEndNanos() <= scenario.durationNanos())
            .toList();
    AccountSpec spec = scenario.workload().accounts();
    accounts =
        IntStream.range(0, spec == null ? 0 : spec.nameCount()).mapToObj(Account::new).toList();
    hasClockStep =
        scenario.faults().stream()
            .anyMatch(fault -> fault.effect() instanceof FaultEffect.ClockStep);
  }

  private static boolean preventsAllSaves(FaultEffect effect) {
    return effect instanceof FaultEffect.StoreStall
        || effect instanceof FaultEffect.StoreRollback
        || (effect instanceof FaultEffect.StoreFailure failure
            && failure.nodes() instanceof Selection.All
            && failure.mode() != FaultEffect.StoreFailure.Mode.CONFIRMATIONS);
  }

  /** Sets the simulation's time at scenario time 0. */
  public void setOriginNanos(long newOriginNanos) {
    originNanos = newOriginNanos;
  }

  /** Returns whether no save was possible between the two times. */
  private boolean isWithinOutage(long startNanos, long endNanos) {
    return outages.stream()
        .anyMatch(
            outage ->
                startNanos - originNanos > outage.atNanos()
                    && endNanos - originNanos < outage.getEndNanos());
  }

  /** Notes that a handler adds {@code entry} to a state with {@code bits}. */
  void checkHandler(Entry entry, BitSet bits, long nowNanos, Consumer<Problem> reporter) {
    if (bits.get(entry.number)) {
      reporter.accept(new Problem("S12", entry.account, "applied " + entry + " twice"));
    }
    entry.firstHandledNanos = Math.min(entry.firstHandledNanos, nowNanos);
    entry.lastHandledNanos = nowNanos;
  }

  /** Checks the {@code bits} that a call from {@code startNanos} to {@code nowNanos} returned. */
  void checkReply(
      Account account, BitSet bits, long startNanos, long nowNanos, Consumer<Problem> reporter) {
    account.readNanos = Math.max(account.readNanos, startNanos);
    boolean isSavedAgain =
        account.entries.stream()
            .anyMatch(
                entry ->
                    bits.get(entry.number)
                        && entry.operation == Operation.PERSIST
                        && rollback.isAcceptedBefore(entry.firstHandledNanos)
                        && entry.confirmedNanos == Account.NEVER);
    for (Entry entry : account.entries) {
      if (bits.get(entry.number)) {
        checkPresence(entry, startNanos, nowNanos, reporter);
        entry.confirmedNanos = Math.min(entry.confirmedNanos, nowNanos);
        // A later persist has saved only the entries that preceded it.
        entry.isSavedAgain |= isSavedAgain && entry.isSavedBeforeOutput();
      } else if (entry.confirmedNanos < startNanos) {
        if (!mayBeMissing(entry)) {
          String invariant = entry.isSavedBeforeOutput() ? "S5" : "S11";
          reporter.accept(new Problem(invariant, account, "has lost the confirmed " + entry));
        }
        entry.confirmedNanos = Account.NEVER;
      }
    }
  }

  private void checkPresence(
      Entry entry, long startNanos, long nowNanos, Consumer<Problem> reporter) {
    if (rollback.mustRemove(entry, startNanos)) {
      reporter.accept(
          new Problem("S5", entry.account, "has " + entry + ", which the restored backup lacks"));
    } else if (entry.isSavedBeforeOutput() && isWithinOutage(entry.firstHandledNanos, nowNanos)) {
      reporter.accept(new Problem("S5", entry.account, "has replied with the unsaved " + entry));
    }
  }

  private boolean mayBeMissing(Entry entry) {
    return rollback.mayRemove(entry)
        || (!entry.isSavedBeforeOutput() && entry.account.lossNanos >= entry.firstHandledNanos);
  }

  /** Lists the restarts since {@code startNanos}, and the handlers, that have yet to run. */
  List<Problem> listMissingStarts(long startNanos) {
    List<Problem> problems = new ArrayList<>();
    for (Account account : hasClockStep ? List.<Account>of() : accounts) {
      if (account.isRestarted()
          && account.tickNanos < startNanos
          && account.listConfirmedEntries().anyMatch(entry -> !rollback.mayRemove(entry))) {
        problems.add(new Problem("S5", account, "has not restarted without a message"));
      }
      listConsequences(account).stream()
          .filter(entry -> entry.firstHandledNanos == Account.NEVER)
          .forEach(entry -> problems.add(describeMissing(entry, "has not run without a message")));
    }
    return problems;
  }

  /** Lists the accounts without a reply since {@code startNanos}, and what their replies lack. */
  List<Problem> listMissingEntries(long startNanos) {
    List<Problem> problems = new ArrayList<>();
    for (Account account : accounts) {
      if (account.readNanos < startNanos) {
        problems.add(new Problem("S7", account, "answers no call at the end"));
      } else if (!hasClockStep) {
        listConsequences(account).stream()
            .filter(entry -> entry.confirmedNanos == Account.NEVER && !mayStayMissing(entry))
            .forEach(entry -> problems.add(describeMissing(entry, "is missing at the end")));
      }
    }
    return problems;
  }

  /** A rollback can remove a credit whose sender has its acknowledgement. */
  private boolean mayStayMissing(Entry entry) {
    return entry.operation == Operation.CREDIT && rollback.mayRemove(entry);
  }

  /** Lists the entries that the saved reminders and payments of {@code account} must cause. */
  private List<Entry> listConsequences(Account account) {
    List<Entry> consequences = new ArrayList<>();
    for (Entry entry : account.listConfirmedEntries().toList()) {
      if (entry.consequence != null && !entry.isUnknown && !rollback.mayRemove(entry)) {
        consequences.add(entry.consequence);
      }
    }
    return consequences;
  }

  private static Problem describeMissing(Entry entry, String predicate) {
    String invariant = entry.operation == Operation.CREDIT ? PAYMENT_INVARIANT : "S5";
    return new Problem(invariant, entry.account, "the " + entry + " " + predicate);
  }
}
