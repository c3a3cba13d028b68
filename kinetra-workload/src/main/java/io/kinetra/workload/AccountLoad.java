package io.kinetra.workload;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.AccountSpec;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.workload.Account.Entry;
import io.kinetra.workload.Account.Operation;
import io.kinetra.workload.AccountActors.Message;
import io.kinetra.workload.AccountChecker.Problem;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One process's calls to the {@link AccountActors}, and its operator's decisions on their losses.
 */
public final class AccountLoad {
  private static final long MILLISECOND_NANOS = 1_000_000;

  /** Each account that becomes idle does so at its own time within this period. */
  private static final long IDLE_PERIOD_NANOS = 20_000 * MILLISECOND_NANOS;

  private static final long FINAL_POLL_INTERVAL_NANOS = 500 * MILLISECOND_NANOS;

  private static final long FINAL_STEP_TIMEOUT_NANOS = 75_000 * MILLISECOND_NANOS;

  /** A durable message is repeated once a minute, after a refusal as lost and a failed start. */
  private static final long FINAL_PAYMENT_TIMEOUT_NANOS = 135_000 * MILLISECOND_NANOS;

  private static final int MAX_REMINDER_DELAY_MILLIS = 30_000;
  private static final int MAX_HANDLER_MILLIS = 500;
  private static final int MAX_PADDING_BYTES = 8_192;
  private static final int CALLS_PER_PADDING = 6;
  private static final int CALLS_PER_READ = 4;
  private static final int CALLS_PER_RARE_OPERATION = 8;
  private static final List<Operation> COMMON_OPERATIONS =
      List.of(
          Operation.REPLICATE,
          Operation.REPLICATE,
          Operation.PERSIST,
          Operation.SET_REMINDER,
          Operation.PAY);
  private static final List<Operation> RARE_OPERATIONS =
      List.of(Operation.STOP, Operation.THROW, Operation.THROW_AT_NEXT_START, Operation.SPEND_CPU);

  /** Does what {@code cluster lost --accept} does, which the actors' API cannot. */
  public interface LossAcceptor {
    /** Runs {@code onDecided} once the name is no longer lost. */
    void acceptLoss(ActorSystem system, String kindName, String name, Runnable onDecided);
  }

  final AccountSpec spec;
  final AccountActors actors;
  private final AccountChecker checker;
  private final LongSupplier trueClock;
  private final LocalChecks checks;
  private final LossAcceptor lossAcceptor;

  AccountLoad(
      AccountSpec spec,
      AccountChecker checker,
      LongSupplier trueClock,
      LocalChecks checks,
      LongConsumer cpuSpender,
      LossAcceptor lossAcceptor) {
    this.lossAcceptor = lossAcceptor;
    this.spec = spec;
    this.checker = checker;
    this.trueClock = trueClock;
    this.checks = checks;
    actors = new AccountActors(this, checker, cpuSpender);
  }

  /** Does what {@code cluster lost --accept} does, for the name of each replicated account. */
  public void acceptLosses(ActorSystem system) {
    checker.accounts.stream()
        .filter(Account::isReplicated)
        .forEach(account -> acceptLoss(system, account));
  }

  /**
   * Waits for all that must run without a message, then reads each account until it is complete.
   * The operator accepts only the losses that a kind has refused.
   */
  public void checkFinalState(ActorSystem system, Runnable onDone) {
    long startNanos = getTrueNanos();
    pollUntilSolved(
        system,
        startNanos,
        () -> checker.listMissingStarts(startNanos),
        () -> checkFinalEntries(system, onDone));
  }

  private void checkFinalEntries(ActorSystem system, Runnable onDone) {
    long startNanos = getTrueNanos();
    pollUntilSolved(
        system,
        startNanos,
        () -> {
          checker.accounts.forEach(account -> readAccount(system, account));
          return checker.listMissingEntries(startNanos);
        },
        onDone);
  }

  private void pollUntilSolved(
      ActorSystem system, long startNanos, Supplier<List<Problem>> step, Runnable onDone) {
    List<Problem> problems = step.get();
    long elapsedNanos = getTrueNanos() - startNanos;
    List<Problem> overdueProblems =
        problems.stream().filter(problem -> elapsedNanos > getTimeoutNanos(problem)).toList();
    if (problems.isEmpty() || !overdueProblems.isEmpty()) {
      overdueProblems.forEach(problem -> report(system, problem));
      onDone.run();
      return;
    }
    checker.accounts.stream()
        .filter(account -> account.isRefusedAsLost)
        .forEach(account -> acceptLoss(system, account));
    system.schedule(
        FINAL_POLL_INTERVAL_NANOS, () -> pollUntilSolved(system, startNanos, step, onDone));
  }

  private static long getTimeoutNanos(Problem problem) {
    return problem.isMissingPayment() ? FINAL_PAYMENT_TIMEOUT_NANOS : FINAL_STEP_TIMEOUT_NANOS;
  }

  private void acceptLoss(ActorSystem system, Account account) {
    lossAcceptor.acceptLoss(
        system,
        actors.getKind(account).name(),
        actors.getRef(account).getName(),
        () -> account.isRefusedAsLost = false);
  }

  long getTrueNanos() {
    return trueClock.getAsLong();
  }

  void report(ActorSystem system, Problem problem) {
    checks.report(
        system.getNanoTime(),
        problem.invariant(),
        actors.getRef(problem.account()).getName(),
        problem.description());
  }

  /** S11 then needs a greater failure. A rollback is one, which the trace does not show. */
  void recordLoss() {
    if (!checker.rollback.hasOutageBegun(getTrueNanos())) {
      checks.recordStateLoss(WorkloadNames.NO_ID);
    }
  }

  /**
   * Starts one call.
   *
   * @param timeNanos the scenario time
   * @param remainingNanos the time until the end of the load, by which each reminder is due
   */
  void sendCall(ActorSystem system, SeededRandom random, long timeNanos, long remainingNanos) {
    Account account = drawAccount(random, timeNanos);
    if (random.nextInt(CALLS_PER_READ) == 0) {
      readAccount(system, account);
      return;
    }
    Entry entry = account.addEntry(drawOperation(account, random));
    int millis = 1 + random.nextInt(MAX_HANDLER_MILLIS);
    if (entry.operation == Operation.PAY) {
      addConsequence(entry, drawAccount(random, timeNanos).addEntry(Operation.CREDIT));
    } else if (entry.operation == Operation.SET_REMINDER) {
      addConsequence(entry, account.addEntry(Operation.FIRE_REMINDER));
      long maxMillis = Math.max(0, remainingNanos / MILLISECOND_NANOS);
      millis = (int) Math.min(maxMillis, random.nextInt(MAX_REMINDER_DELAY_MILLIS));
    }
    int paddingBytes =
        random.nextInt(CALLS_PER_PADDING) == 0 ? random.nextInt(MAX_PADDING_BYTES) : 0;
    sendMessage(system, account, new Message(account.index, entry.number, paddingBytes, millis));
  }

  private static void addConsequence(Entry cause, Entry consequence) {
    cause.consequence = consequence;
    consequence.cause = cause;
  }

  /** The first account never becomes idle. */
  private Account drawAccount(SeededRandom random, long timeNanos) {
    while (true) {
      Account account = checker.accounts.get(random.nextInt(spec.nameCount()));
      if (!account.becomesIdle()
          || timeNanos < Math.floorMod(SeededRandom.mix(account.index), IDLE_PERIOD_NANOS)) {
        return account;
      }
    }
  }

  /** A stop would end a restart, and a slow serial handler needs {@code slow_handler}. */
  private Operation drawOperation(Account account, SeededRandom random) {
    List<Operation> choices =
        random.nextInt(CALLS_PER_RARE_OPERATION) == 0 ? RARE_OPERATIONS : COMMON_OPERATIONS;
    Operation operation = choices.get(random.nextInt(choices.size()));
    return (operation == Operation.STOP && account.isRestarted())
            || (operation == Operation.SPEND_CPU && !spec.isParallel())
        ? Operation.PERSIST
        : operation;
  }

  private void readAccount(ActorSystem system, Account account) {
    sendMessage(system, account, new Message(account.index, AccountActors.READ, 0, 0));
  }

  private void sendMessage(ActorSystem system, Account account, Message message) {
    long startNanos = getTrueNanos();
    system.ask(
        actors.getRef(account),
        message,
        outcome -> {
          if (outcome instanceof Outcome.Ok<long[]> ok) {
            checker.checkReply(
                account,
                BitSet.valueOf(ok.value()),
                startNanos,
                getTrueNanos(),
                problem -> report(system, problem));
          }
        });
  }
}
