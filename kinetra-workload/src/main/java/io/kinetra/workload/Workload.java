package io.kinetra.workload;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.core.event.CompositeEventSink;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.AccountSpec;
import io.kinetra.scenario.AlarmSpec;
import io.kinetra.scenario.RelaySpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.TransferSpec;
import io.kinetra.scenario.WorkloadSpec;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.WorkloadNames;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The load that one process generates, and the session actors that it hosts. Instances share no
 * mutable state but a simulation's checkers and {@link InputClients}. Apart from {@link
 * #configure}, every method must be called on the data loop.
 */
public final class Workload implements Application {
  private static final long STREAM_LABEL = 0x6C6F6164L;

  private static final long SCHEDULE_DELAY_NANOS = 100_000_000;

  private enum Stream {
    REQUESTS,
    LOOKUPS,
    FAN_OUT,
    SUPERVISION,
    RELAYS,
    ALARMS,
    SLOW_ACTOR,
    INPUTS,
    TRANSFERS,
    ACCOUNTS
  }

  private final Scenario scenario;
  private final int node;
  private final boolean isFirstProcess;
  private final long processSeed;
  private final LoadTally tally;
  private final Sessions sessions;
  private final NameRegistrar registrar;
  private final @Nullable Relays relays;
  private final @Nullable Alarms alarms;
  private final SlowActorLoad slowActor;
  private final LocalChecks checks;
  private @Nullable InputLoad inputs;
  private @Nullable TransferLoad transfers;
  private @Nullable AccountLoad accounts;
  private @Nullable ArrivalProcess requests;
  private @Nullable ArrivalProcess lookups;

  /**
   * Creates the workload of one process.
   *
   * @param processIndex the number of earlier processes of this node
   */
  public Workload(Scenario scenario, int node, int processIndex, Instruments instruments) {
    this(
        scenario,
        node,
        processIndex,
        instruments,
        SlotSampler.of(scenario.workload()),
        new AlarmChecker(scenario),
        nanos -> {});
  }

  /**
   * Creates a simulated workload, which shares {@code sampler} and {@code alarmChecker} with the
   * others.
   *
   * @param cpuSpender adds nanoseconds to the running handler's time
   */
  public Workload(
      Scenario scenario,
      int node,
      int processIndex,
      Instruments instruments,
      SlotSampler sampler,
      AlarmChecker alarmChecker,
      LongConsumer cpuSpender) {
    this.tally = instruments.tally();
    checks = instruments.checks();
    this.scenario = scenario;
    this.node = node;
    this.isFirstProcess = processIndex == 0;
    this.processSeed =
        SeededRandom.deriveSeed(
            SeededRandom.deriveSeed(scenario.seed(), STREAM_LABEL),
            (long) processIndex << 32 | node);
    this.sessions =
        new Sessions(
            scenario, node, processIndex, instruments, sampler, createRandom(Stream.FAN_OUT));
    RelaySpec relay = scenario.workload().relay();
    relays = relay == null ? null : new Relays(scenario, relay, sessions, cpuSpender);
    AlarmSpec alarm = scenario.workload().alarm();
    alarms =
        alarm == null
            ? null
            : new Alarms(alarm, scenario.durationNanos(), alarmChecker, instruments.checks());
    slowActor = new SlowActorLoad(scenario, cpuSpender);
    instruments
        .trace()
        .addListener(
            CompositeEventSink.of(
                List.of(
                    sessions.getMeter(),
                    sessions.getLedger(),
                    relays == null ? EventSink.NONE : relays)));
    this.registrar =
        new NameRegistrar(
            sessions, node, scenario.cluster().nodeCount(), scenario.workload().localShare());
  }

  /**
   * Lets the {@code clients} of a simulation connect to this process; {@code trueClock} is the
   * simulation's own.
   */
  public void addInputs(InputClients clients, LongSupplier trueClock) {
    inputs = new InputLoad(clients, trueClock, checks, createRandom(Stream.INPUTS));
  }

  /**
   * Adds the scenario's wallets, if it has any; {@code checker} and {@code trueClock} are the
   * simulation's own.
   */
  public void addTransfers(TransferChecker checker, LongSupplier trueClock) {
    TransferSpec spec = scenario.workload().transfers();
    transfers = spec == null ? null : new TransferLoad(spec, checker, trueClock, checks);
  }

  /** Like {@link #addTransfers}, for the accounts; {@code cpuSpender} is the constructor's. */
  public void addAccounts(
      AccountChecker checker,
      LongSupplier trueClock,
      LongConsumer cpuSpender,
      AccountLoad.LossAcceptor lossAcceptor) {
    AccountSpec spec = scenario.workload().accounts();
    accounts =
        spec == null
            ? null
            : new AccountLoad(spec, checker, trueClock, checks, cpuSpender, lossAcceptor);
  }

  /** The scenario must have accounts. */
  public AccountLoad getAccounts() {
    return Objects.requireNonNull(accounts);
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(sessions.getKind());
    if (relays != null) {
      builder.addKind(relays.getKind());
    }
    if (alarms != null) {
      builder.addKind(alarms.getKind());
    }
    if (inputs != null) {
      inputs.actors.addKinds(builder);
    }
    if (transfers != null) {
      transfers.actors.addKinds(builder);
    }
    if (accounts != null) {
      accounts.actors.addKinds(builder);
    }
    slowActor.addKinds(builder);
  }

  /** Registers this node's share of the initial names, then runs {@code onDone}. */
  public void registerNames(ActorSystem system, Runnable onDone) {
    registrar.registerInitialNames(system, onDone);
  }

  /**
   * Generates load from scenario time 0, or from now if that is later, until the duration ends.
   *
   * @param originNanos the reading of this node's clock at scenario time 0
   */
  public void start(ActorSystem system, long originNanos) {
    WorkloadSpec spec = scenario.workload();
    long endNanos = originNanos + scenario.durationNanos();
    tally.start(system, originNanos);
    sessions.getLedger().getTally().start(system, originNanos);
    sessions.start(originNanos);
    sessions.getMeter().start(system, originNanos);
    startMatches(system, originNanos);
    startOtherKinds(system, originNanos);
    if (inputs != null) {
      inputs.start(system, endNanos);
    }
    registrar.startChurn(system, originNanos, scenario.durationNanos());
    SeededRandom requestRandom = createRandom(Stream.REQUESTS);
    if (spec.requestRate() == WorkloadSpec.MAX_RATE) {
      new SaturatingLoad(system, sessions, requestRandom, endNanos)
          .start(originNanos, spec.payloadBytes(), spec.rampNanos());
    } else if (spec.requestRate() > 0) {
      requests =
          new ArrivalProcess(
              system,
              requestRandom,
              spec.requestRate(),
              scenario,
              originNanos,
              scheduledNanos -> sessions.sendRequest(system, requestRandom, scheduledNanos, null));
      requests.setSkipCounter(tally.getCounter(LoadSample.SKIPPED));
      requests.start();
    }
    if (spec.lookupRate() > 0) {
      SeededRandom lookupRandom = createRandom(Stream.LOOKUPS);
      lookups =
          new ArrivalProcess(
              system,
              lookupRandom,
              spec.lookupRate(),
              scenario,
              originNanos,
              scheduledNanos -> sessions.sendLookup(system, lookupRandom));
      lookups.start();
    }
  }

  /** Returns the name that is the {@code rank}-th most popular, from 0, at a scenario time. */
  public static String getPopularName(Scenario scenario, int rank, long timeNanos) {
    return WorkloadNames.format(NameSchedule.of(scenario).getNameId(rank, timeNanos));
  }

  /** Returns whether every request and lookup has ended and is in the trace. */
  public boolean isDrained() {
    return sessions.getPendingCount() == 0
        && !tally.hasUnwrittenCounts()
        && !sessions.getLedger().getTally().hasUnwrittenCounts();
  }

  /**
   * After the load, reports each debited coin that is neither credited nor refunded, then runs
   * {@code onDone}. The scenario must have wallets.
   */
  public void checkFinalTransfers(ActorSystem system, Runnable onDone) {
    Objects.requireNonNull(transfers).checkFinalState(system, onDone);
  }

  /** Writes the last counts to the trace. Another thread may call it once the node has stopped. */
  public void flush(long nowNanos) {
    tally.flush(nowNanos);
    sessions.getLedger().getTally().flush(nowNanos);
  }

  private void startMatches(ActorSystem system, long originNanos) {
    Matches matches = sessions.getMatches();
    if (matches != null) {
      int nodeCount = scenario.cluster().nodeCount();
      new MatchSupervisor(system, matches, createRandom(Stream.SUPERVISION)).start(node, nodeCount);
      if (isFirstProcess) {
        // The checkers ignore what is counted before the load has begun.
        system.schedule(
            Math.max(0, originNanos - system.getNanoTime()) + SCHEDULE_DELAY_NANOS,
            () -> matches.countScheduledInputs(nodeCount));
      }
    }
  }

  private void startOtherKinds(ActorSystem system, long originNanos) {
    Relays pairs = relays;
    if (pairs != null) {
      startArrivals(
          system,
          originNanos,
          Stream.RELAYS,
          pairs.getSpec().rate(),
          random -> pairs.sendToRandomPair(system, random));
    }
    Alarms targets = alarms;
    if (targets != null) {
      targets.setOriginNanos(originNanos);
      startArrivals(
          system,
          originNanos,
          Stream.ALARMS,
          targets.getSpec().rate(),
          random -> targets.sendRequest(system, random));
    }
    TransferLoad wallets = transfers;
    if (wallets != null) {
      startArrivals(
          system,
          originNanos,
          Stream.TRANSFERS,
          wallets.spec.rate(),
          random -> wallets.sendCalls(system, random));
    }
    AccountLoad callers = accounts;
    if (callers != null) {
      startArrivals(
          system,
          originNanos,
          Stream.ACCOUNTS,
          callers.spec.rate(),
          random -> {
            long timeNanos = system.getNanoTime() - originNanos;
            callers.sendCall(system, random, timeNanos, scenario.durationNanos() - timeNanos);
          });
    }
    slowActor.start(system, originNanos, createRandom(Stream.SLOW_ACTOR));
  }

  private void startArrivals(
      ActorSystem system,
      long originNanos,
      Stream stream,
      double rate,
      Consumer<SeededRandom> action) {
    if (rate > 0) {
      SeededRandom random = createRandom(stream);
      new ArrivalProcess(
              system, random, rate, scenario, originNanos, scheduledNanos -> action.accept(random))
          .start();
    }
  }

  private SeededRandom createRandom(Stream stream) {
    return new SeededRandom(SeededRandom.deriveSeed(processSeed, stream.ordinal()));
  }
}
