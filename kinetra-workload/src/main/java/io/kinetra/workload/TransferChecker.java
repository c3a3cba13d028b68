package io.kinetra.workload;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Follows each coin of one simulation, whose nodes share this instance and one thread. No coin is
 * created or destroyed if each that has left its sender arrives or is refunded, and no entry is
 * ever lost. {@link TransferActors} checks that none is made twice or out of order.
 */
public final class TransferChecker {
  /** What a wallet records of a coin. */
  enum Entry {
    DEBIT(0),
    CREDIT(1),
    REFUND(2);

    private static final int COUNT = 3;
    private final int offset;

    Entry(int offset) {
      this.offset = offset;
    }

    int getBit(int coin) {
      return COUNT * coin + offset;
    }
  }

  /** One transfer between wallets, which are named by their indexes. */
  static final class Coin {
    final int sender;
    final int receiver;
    final boolean isRefused;
    int remainingFailureCount;

    /** When each entry became known to be in the store. */
    private final Map<Entry, Long> savedNanos = new EnumMap<>(Entry.class);

    Coin(int sender, int receiver, boolean isRefused, int failureCount) {
      this.sender = sender;
      this.receiver = receiver;
      this.isRefused = isRefused;
      remainingFailureCount = failureCount;
    }

    private Entry getLastEntry() {
      return isRefused ? Entry.REFUND : Entry.CREDIT;
    }

    private boolean isInTransit() {
      return savedNanos.containsKey(Entry.DEBIT) && !savedNanos.containsKey(getLastEntry());
    }
  }

  /** The sender of a coin that comes from no wallet. */
  static final int PAYER = -1;

  /** How long a coin may be under way while its wallets answer every call, or after the load. */
  static final long MAX_TRANSIT_NANOS = 15_000_000_000L;

  /** A longer time without a reply counts as an outage, since all callers may be down. */
  private static final long MAX_REPLY_INTERVAL_NANOS = 3_000_000_000L;

  private final List<Coin> coins = new ArrayList<>();

  /** By wallet, the start of the last read that was answered. */
  private final Map<Integer, Long> lastReadNanos = new TreeMap<>();

  /**
   * By wallet, its last failed call. No call observes a payer, so {@link #PAYER} has any last one.
   */
  private final Map<Integer, Long> lastFailureNanos = new TreeMap<>();

  private long lastOutageNanos;
  private long lastReplyNanos;

  int addCoin(Coin coin) {
    coins.add(coin);
    return coins.size() - 1;
  }

  Coin getCoin(int number) {
    return coins.get(number);
  }

  void confirmEntry(Entry entry, int coin, long nowNanos) {
    getCoin(coin).savedNanos.putIfAbsent(entry, nowNanos);
  }

  /** Returns the numbers of the debited coins whose credit or refund is not confirmed. */
  List<Integer> listCoinsInTransit() {
    return IntStream.range(0, coins.size())
        .filter(number -> getCoin(number).isInTransit())
        .boxed()
        .toList();
  }

  long countWalletsReadSince(long startNanos) {
    return lastReadNanos.values().stream().filter(nanos -> nanos >= startNanos).count();
  }

  /** Restarts the timeouts of the coins that {@code wallet} or a payer sends or receives. */
  void noteFailedCall(int wallet, long nowNanos) {
    lastFailureNanos.put(wallet, nowNanos);
    lastFailureNanos.put(PAYER, nowNanos);
  }

  private long findLastOutageNanos(Coin coin) {
    return Math.max(
        lastOutageNanos,
        Math.max(
            lastFailureNanos.getOrDefault(coin.sender, 0L),
            lastFailureNanos.getOrDefault(coin.receiver, 0L)));
  }

  /**
   * Checks the saved {@code entries} that a read from {@code startNanos} to {@code nowNanos} has
   * returned.
   */
  void checkRead(
      int wallet, BitSet entries, long startNanos, long nowNanos, Consumer<String> reporter) {
    if (nowNanos - lastReplyNanos > MAX_REPLY_INTERVAL_NANOS) {
      lastOutageNanos = nowNanos;
    }
    lastReplyNanos = nowNanos;
    lastReadNanos.merge(wallet, startNanos, Math::max);
    for (int number = 0; number < coins.size(); number++) {
      Coin coin = coins.get(number);
      for (Entry entry : List.of(Entry.DEBIT, coin.getLastEntry())) {
        if (wallet != (entry == Entry.CREDIT ? coin.receiver : coin.sender)) {
          continue;
        }
        long debitNanos = coin.savedNanos.getOrDefault(Entry.DEBIT, nowNanos);
        if (entries.get(entry.getBit(number))) {
          confirmEntry(entry, number, nowNanos);
        } else if (coin.savedNanos.getOrDefault(entry, nowNanos) < startNanos) {
          reporter.accept("the state has lost the " + entry + " of coin=" + number);
        } else if (startNanos - Math.max(debitNanos, findLastOutageNanos(coin))
            > MAX_TRANSIT_NANOS) {
          reporter.accept(
              "coin="
                  + number
                  + " has no "
                  + entry
                  + " "
                  + (startNanos - debitNanos) / 1_000_000
                  + " ms after it was sent");
        }
      }
    }
  }
}
