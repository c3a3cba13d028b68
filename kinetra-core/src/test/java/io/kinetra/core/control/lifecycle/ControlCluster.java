package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.fail;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.Contract;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.wire.ControlMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Runs control loops without data loops on a seeded network, and checks their safety throughout.
 */
final class ControlCluster {
  /** Decides the fate of one datagram. */
  interface NetworkRule {
    long DROP = -1;

    /** Returns an extra delay, or {@link #DROP}. */
    long getDelayNanos(int from, int to, byte[] datagram);
  }

  private record Event(long timeNanos, long sequence, Runnable action) {}

  /** One past content of a node's disk. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record StoredHint(int index, byte[] hint) {}

  final SeededRandom random;
  final List<StoredHint> storedHints = new ArrayList<>();

  final List<NetworkRule> rules = new ArrayList<>();
  Config config;
  SafetyMonitor monitor;
  List<NodeAddress> seeds;
  boolean isSeedListComplete;
  double lossRate;
  double duplicateRate;
  int maxDriftPpm;
  int machineCount = 40;
  String clusterName = "";
  long lockId;
  long syncNanos = MILLISECOND;
  IntFunction<MemberProfile> profiles = index -> MemberProfile.EMPTY_HOST;
  IntFunction<List<Contract>> contracts = index -> List.of();

  private final long seed;
  private final ControlProcess[] processes;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long eventCount;

  ControlCluster(long seed, int nodeCount, Config config) {
    this.seed = seed;
    this.config = config;
    random = new SeededRandom(seed);
    monitor = new SafetyMonitor(seed, !ControlConfig.from(config).policy().hasOneHistory());
    processes = new ControlProcess[nodeCount];

    seeds =
        IntStream.range(0, Math.min(3, nodeCount)).mapToObj(ControlCluster::getAddress).toList();
  }

  static ControlCluster startFormed(long seed, int nodeCount) {
    return new ControlCluster(seed, nodeCount, Config.DEFAULT).form();
  }

  static NodeAddress getAddress(int index) {
    return NodeAddress.ofIpv4(0x0A000000 + index, 7400);
  }

  static String describeType(byte[] datagram) {
    WireReader reader = new WireReader().wrap(datagram);
    try {
      return new DatagramHeader().tryRead(reader)
          ? ControlMessage.read(reader).getType().name().toLowerCase(Locale.ROOT)
          : "malformed";
    } catch (MalformedMessageException e) {
      return "malformed";
    }
  }

  ControlCluster withCompleteSeedList() {
    seeds = IntStream.range(0, size()).mapToObj(ControlCluster::getAddress).toList();
    isSeedListComplete = true;
    return this;
  }

  /** Starts every node, founds the cluster at node 0 and waits until it has converged. */
  ControlCluster form() {
    startAll();
    get(0).submit(new ControlCommand.Initialize());
    waitUntilConverged(20 * SECOND);
    return this;
  }

  void startAll() {
    IntStream.range(0, size()).forEach(index -> start(index, new byte[0]));
  }

  int size() {
    return processes.length;
  }

  long getNowNanos() {
    return nowNanos;
  }

  /** Returns the latest process of a node, which may have crashed. */
  ControlProcess get(int index) {
    return processes[index];
  }

  List<ControlProcess> listRunning() {
    return listRunning(index -> true);
  }

  List<ControlProcess> listRunning(IntPredicate isSelected) {
    return IntStream.range(0, size())
        .filter(index -> isSelected.test(index) && get(index) != null && get(index).isRunning())
        .mapToObj(this::get)
        .toList();
  }

  /** Crashes the node's process, if there is one, and starts another. */
  void start(int index, byte[] hint) {
    if (processes[index] != null) {
      processes[index].crash();
    }
    processes[index] = new ControlProcess(this, index, hint);
  }

  /**
   * Cuts the nodes that satisfy {@code isOnSide} off from the others, until the rule is removed.
   */
  NetworkRule split(IntPredicate isOnSide) {
    NetworkRule rule =
        (from, to, datagram) -> isOnSide.test(from) == isOnSide.test(to) ? 0 : NetworkRule.DROP;
    rules.add(rule);
    return rule;
  }

  /** Pauses a random node for 2 s at each interval; it has run for at least 2 s before. */
  void pauseContinuously(long intervalNanos, long durationNanos) {
    for (long offset = 0; offset < durationNanos; offset += intervalNanos) {
      // Drawn in advance, so that a change to the protocol's datagrams does not move the pauses.
      int index = random.nextInt(size());
      schedule(
          offset,
          () -> {
            ControlProcess process = get(index);
            if (process.getResumeNanos() + 2 * SECOND <= nowNanos) {
              process.pause(2 * SECOND);
            }
          });
    }
  }

  void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, action));
  }

  void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!events.isEmpty() && events.peek().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.action().run();
    }
    nowNanos = endNanos;
  }

  /** Runs until {@code condition} holds, and returns the time that it took. */
  long waitUntil(String description, long timeoutNanos, BooleanSupplier condition) {
    long startNanos = nowNanos;
    while (!condition.getAsBoolean()) {
      if (nowNanos - startNanos >= timeoutNanos) {
        fail(
            "seed=%d: not %s within %d ms: %s",
            seed,
            description,
            timeoutNanos / MILLISECOND,
            listRunning().stream().limit(12).toList());
      }
      runFor(10 * MILLISECOND);
    }
    return nowNanos - startNanos;
  }

  long waitUntilConverged(long timeoutNanos) {
    return waitUntilConverged(timeoutNanos, index -> true);
  }

  /** Waits until the selected running nodes are exactly the leased members of one settled view. */
  long waitUntilConverged(long timeoutNanos, IntPredicate isSelected) {
    return waitUntil(
        "converged",
        timeoutNanos,
        () -> {
          List<ControlProcess> running = listRunning(isSelected);
          long viewId = running.get(0).getState().view().getId();
          return running.stream()
              .allMatch(
                  process -> {
                    ClusterState state = process.getState();
                    return process.isLeased()
                        && state.view().getId() == viewId
                        && state.view().getMemberCount() == running.size()
                        && state.settledViewNumber() == state.view().getNumber();
                  });
        });
  }

  void send(int from, NodeAddress destination, byte[] datagram) {

    int to = destination.getIpv4() - getAddress(0).getIpv4();
    long extraNanos = 0;
    for (NetworkRule rule : rules) {
      long delayNanos = rule.getDelayNanos(from, to, datagram);
      if (delayNanos == NetworkRule.DROP) {
        return;
      }
      extraNanos += delayNanos;
    }
    if (to < 0 || to >= size() || random.nextDouble() < lossRate) {
      return;
    }
    for (int copyCount = random.nextDouble() < duplicateRate ? 2 : 1; copyCount > 0; copyCount--) {
      schedule(
          extraNanos + 400_000 + random.nextLong(200_000),
          () -> {
            if (get(to) != null) {
              get(to).deliver(getAddress(from), datagram);
            }
          });
    }
  }
}
