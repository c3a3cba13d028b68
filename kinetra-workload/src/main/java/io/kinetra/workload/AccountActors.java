package io.kinetra.workload;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.store.DeliveryFailure;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.workload.Account.Entry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;

/** The actors of the {@link Account}s. Each reply has the bits of all entries in the state. */
final class AccountActors {
  /**
   * Adds an entry, or with {@link #READ} only asks for the state.
   *
   * @param paddingBytes the new length of the state's padding
   * @param millis the delay of a reminder, or the time that a slow handler takes
   */
  record Message(int accountIndex, int entryNumber, int paddingBytes, int millis) {}

  @SuppressWarnings("ArrayRecordComponent")
  record State(long[] entries, byte[] padding) {}

  static final int READ = -1;

  private static final String NAME_PREFIX = "workload-account-";
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration TICK_PERIOD = Duration.ofSeconds(1);

  private final AccountLoad load;
  private final AccountChecker checker;
  private final LongConsumer cpuSpender;
  private final List<ActorKind<Message, long[]>> kinds = new ArrayList<>();

  AccountActors(AccountLoad load, AccountChecker checker, LongConsumer cpuSpender) {
    this.load = load;
    this.checker = checker;
    this.cpuSpender = cpuSpender;
    for (int index = 0; index < Account.KIND_COUNT; index++) {
      DurableKind<State, Message, long[]> definition =
          DurableKind.of(
              NAME_PREFIX + "kind-" + index,
              Codecs.forType(State.class),
              () -> new State(new long[0], new byte[0]),
              Codecs.forType(Message.class),
              Codecs.forType(long[].class),
              AccountActor::new);
      if (Account.isReplicatedKind(index)) {
        definition = definition.withReplication();
      }
      if (Account.isRestartedKind(index)) {
        definition = definition.withRestartAfterHostLoss();
      } else if (!Account.isReplicatedKind(index)) {
        definition = definition.withIdleTimeout(IDLE_TIMEOUT);
      }
      ActorKind<Message, long[]> kind = definition.toKind();
      kinds.add(load.spec.isParallel() ? kind.withParallelExecution() : kind);
    }
  }

  void addKinds(ApplicationBuilder builder) {
    kinds.forEach(builder::addKind);
  }

  ActorKind<Message, long[]> getKind(Account account) {
    return kinds.get(account.index % Account.KIND_COUNT);
  }

  ActorRef<Message, long[]> getRef(Account account) {
    return getKind(account).getRef(NAME_PREFIX + account.index);
  }

  private Account getAccount(ActorRef<?, ?> ref) {
    return checker.accounts.get(Integer.parseInt(ref.getName().substring(NAME_PREFIX.length())));
  }

  private final class AccountActor implements DurableActor<State, Message, long[]> {
    @Override
    public Optional<State> onStateLoss(ActorRef<Message, long[]> self, State newestState) {
      Account account = getAccount(self);
      account.lossNanos = load.getTrueNanos();
      account.isRefusedAsLost = !account.acceptsLoss();
      load.recordLoss();
      return account.acceptsLoss() ? Optional.of(newestState) : Optional.empty();
    }

    @Override
    public void onStart(DurableContext<State, Message, long[]> context, StartReason reason) {
      Account account = getAccount(context.getSelf());
      account.isRefusedAsLost = false;
      if (account.isNextStartFailing) {
        account.isNextStartFailing = false;
        noteEnd(account);
        throw new IllegalStateException("the start of an account fails on purpose");
      }
      if (!checker.rollback.hasOutageBegun(load.getTrueNanos())) {
        // This incarnation holds the latest save again.
        account.hasDroppedSaves = false;
      }
      if (account.isRestarted()) {
        context.scheduleAtFixedRate(
            TICK_PERIOD, (skippedCount, lateness) -> account.tickNanos = load.getTrueNanos());
      }
    }

    @Override
    public void onStop(DurableContext<State, Message, long[]> context, StopReason reason) {
      noteEnd(getAccount(context.getSelf()));
    }

    private void noteEnd(Account account) {
      account.hasDroppedSaves |= checker.rollback.dropsSaves(load.getTrueNanos());
    }

    @Override
    public void onMessage(
        DurableContext<State, Message, long[]> context, Message message, Reply<long[]> reply) {
      if (message.entryNumber() == READ) {
        reply.send(context.getState().entries());
        return;
      }
      Entry entry = getEntry(message);
      State state = addEntry(context, context.getState(), entry, message.paddingBytes());
      if (entry.operation == Account.Operation.CREDIT) {
        context.setState(state); // The durable message causes the write.
        return;
      }
      if (entry.isSavedBeforeOutput()) {
        context.persist(state);
      } else {
        context.replicate(state);
      }
      reply.send(state.entries());
      runOperation(context, entry, message.millis());
    }

    private void runOperation(
        DurableContext<State, Message, long[]> context, Entry entry, int millis) {
      switch (entry.operation) {
        case SET_REMINDER ->
            context.setReminder(
                Integer.toString(Objects.requireNonNull(entry.consequence).number),
                context.getWallTime().plusMillis(millis));
        case PAY -> {
          Entry credit = Objects.requireNonNull(entry.consequence);
          context.tellDurably(
              getRef(credit.account), new Message(credit.account.index, credit.number, 0, 0));
        }
        case STOP -> context.stop();
        case THROW -> throw new IllegalStateException("a call to an account fails on purpose");
        case THROW_AT_NEXT_START -> entry.account.isNextStartFailing = true;
        case SPEND_CPU -> cpuSpender.accept(Duration.ofMillis(millis).toNanos());
        case REPLICATE, PERSIST, FIRE_REMINDER, CREDIT -> {}
      }
    }

    @Override
    public void onReminder(
        DurableContext<State, Message, long[]> context, String name, Instant dueTime) {
      Entry entry = getAccount(context.getSelf()).entries.get(Integer.parseInt(name));
      context.persist(addEntry(context, context.getState(), entry, 0));
    }

    @Override
    public void onDeliveryFailure(
        DurableContext<State, Message, long[]> context, DeliveryFailure failure) {
      Entry credit = getEntry(Codecs.fromBytes(Codecs.forType(Message.class), failure.payload()));
      Entry payment = Objects.requireNonNull(credit.cause);
      payment.isUnknown = true;
      if (!(failure.outcome() instanceof Outcome.Unknown)
          || !checker.rollback.hasOutageBegun(load.getTrueNanos())) {
        String description = payment + " ended without a cause as " + failure.outcome();
        load.report(context, new AccountChecker.Problem("S12", payment.account, description));
      }
    }

    private Entry getEntry(Message message) {
      return checker.accounts.get(message.accountIndex()).entries.get(message.entryNumber());
    }

    private State addEntry(ActorSystem system, State state, Entry entry, int paddingBytes) {
      BitSet bits = BitSet.valueOf(state.entries());
      checker.checkHandler(
          entry, bits, load.getTrueNanos(), problem -> load.report(system, problem));
      bits.set(entry.number);
      return new State(bits.toLongArray(), new byte[paddingBytes]);
    }
  }
}
