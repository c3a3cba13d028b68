package io.kinetra.workload;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.store.DeliveryFailure;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Wallets, which move one coin with each durable message, and payers, which pay several wallets
 * once and then delete themselves. A wallet's state names every coin that has left or reached it.
 */
final class TransferActors {
  /** The messages of both. A coin's number is its index in the {@link TransferChecker}. */
  sealed interface Message {}

  /** Sends the coins, and is answered with their numbers. */
  record Pay(long[] coins) implements Message {}

  /** {@code previousCoin} is the sender's last one that this receiver accepts, or -1. */
  record Credit(int coin, long previousCoin) implements Message {}

  /** Is answered with the saved {@link State#entries}. */
  record Read() implements Message {}

  /**
   * A wallet.
   *
   * @param entries has the bits of {@link TransferChecker.Entry#getBit}
   * @param lastCoins by the index of their receiver
   */
  record State(long[] entries, Map<Integer, Long> lastCoins) {}

  private static final Codec<Message> MESSAGE_CODEC = Codecs.forType(Message.class);
  private static final Codec<long[]> REPLY_CODEC = Codecs.forType(long[].class);
  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(200);
  private static final String PAYER_PREFIX = "workload-payer-";

  private final TransferLoad load;
  private final TransferChecker checker;
  private final List<ActorKind<Message, long[]>> kinds = new ArrayList<>();

  TransferActors(TransferLoad load, TransferChecker checker, boolean isReplicated) {
    this.load = load;
    this.checker = checker;
    kinds.add(defineKind("workload-wallet").withIdleTimeout(IDLE_TIMEOUT).toKind());
    if (isReplicated) {
      kinds.add(defineKind("workload-wallet-replicated").withReplication().toKind());
    }
  }

  private DurableKind<State, Message, long[]> defineKind(String name) {
    return DurableKind.of(
        name,
        Codecs.forType(State.class),
        () -> new State(new long[0], new TreeMap<>()),
        MESSAGE_CODEC,
        REPLY_CODEC,
        Wallet::new);
  }

  void addKinds(ApplicationBuilder builder) {
    kinds.forEach(builder::addKind);
  }

  ActorRef<Message, long[]> getWallet(int index) {
    return kinds.get(index % kinds.size()).getRef("workload-wallet-" + index);
  }

  ActorRef<Message, long[]> getPayer(int firstCoin) {
    return kinds.get(firstCoin % kinds.size()).getRef(PAYER_PREFIX + firstCoin);
  }

  private final class Wallet implements DurableActor<State, Message, long[]> {
    @Override
    public Optional<State> onStateLoss(ActorRef<Message, long[]> self, State newestState) {
      return Optional.of(newestState);
    }

    @Override
    public void onMessage(
        DurableContext<State, Message, long[]> context, Message message, Reply<long[]> reply) {
      if (message instanceof Pay pay) {
        Arrays.stream(pay.coins()).forEach(coin -> sendCoin(context, (int) coin));
        reply.send(pay.coins());
        if (context.getSelf().getName().startsWith(PAYER_PREFIX)) {
          context.deleteState();
          context.stop();
        }
      } else if (message instanceof Credit credit) {
        receiveCoin(context, credit, reply);
      } else {
        context.persist(context.getState());
        reply.send(context.getState().entries());
      }
    }

    @Override
    public void onDeliveryFailure(
        DurableContext<State, Message, long[]> context, DeliveryFailure failure) {
      int coin = ((Credit) Codecs.fromBytes(MESSAGE_CODEC, failure.payload())).coin();
      if (!checker.getCoin(coin).isRefused || !(failure.outcome() instanceof Outcome.Refused)) {
        load.createReporter(context, context.getSelf())
            .accept("coin=" + coin + " ended without a cause as " + failure.outcome());
      }
      addEntry(context, TransferChecker.Entry.REFUND, coin, context.getState().lastCoins());
      if (checker.getCoin(coin).sender == TransferChecker.PAYER) {
        // No read can confirm it, because a read would start the payer.
        checker.confirmEntry(TransferChecker.Entry.REFUND, coin, load.getTrueNanos());
      }
    }

    private void sendCoin(DurableContext<State, Message, long[]> context, int number) {
      TransferChecker.Coin coin = checker.getCoin(number);
      Map<Integer, Long> lastCoins = new TreeMap<>(context.getState().lastCoins());
      context.tellDurably(
          getWallet(coin.receiver), new Credit(number, lastCoins.getOrDefault(coin.receiver, -1L)));
      if (!coin.isRefused) {
        lastCoins.put(coin.receiver, (long) number);
      }
      addEntry(context, TransferChecker.Entry.DEBIT, number, lastCoins);
    }

    private void receiveCoin(
        DurableContext<State, Message, long[]> context, Credit credit, Reply<long[]> reply) {
      TransferChecker.Coin coin = checker.getCoin(credit.coin());
      checker.confirmEntry(TransferChecker.Entry.DEBIT, credit.coin(), load.getTrueNanos());
      if (credit.previousCoin() >= 0
          && !BitSet.valueOf(context.getState().entries())
              .get(TransferChecker.Entry.CREDIT.getBit((int) credit.previousCoin()))) {
        load.createReporter(context, context.getSelf())
            .accept("coin=" + credit.coin() + " arrived before coin=" + credit.previousCoin());
      }
      if (coin.remainingFailureCount > 0) {
        coin.remainingFailureCount--;

        context.setState(new State(new long[0], new TreeMap<>()));
        throw new IllegalStateException("a durable message of the workload fails on purpose");
      } else if (coin.isRefused) {
        reply.refuse(Refusal.NOT_FOUND, "");
      } else {
        addEntry(
            context, TransferChecker.Entry.CREDIT, credit.coin(), context.getState().lastCoins());
      }
    }

    /** The write is left to the durable message or key that the entry belongs to. */
    private void addEntry(
        DurableContext<State, Message, long[]> context,
        TransferChecker.Entry entry,
        int coin,
        Map<Integer, Long> lastCoins) {
      BitSet entries = BitSet.valueOf(context.getState().entries());
      if (entries.get(entry.getBit(coin))) {
        load.createReporter(context, context.getSelf())
            .accept("applied the " + entry + " of coin=" + coin + " twice");
      }
      entries.set(entry.getBit(coin));
      context.setState(new State(entries.toLongArray(), lastCoins));
    }
  }
}
