package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Connects detectors without the rest of the control loop. No view removes a member unless the test
 * applies one, so every verdict is the detector's own.
 */
final class TestNetwork {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1_000 * MILLISECOND;

  /** IPv4, UDP and encryption. */
  private static final int DATAGRAM_OVERHEAD = 28 + 40;

  private static final int RECEIVE_BUFFER_DATAGRAM_COUNT = 256;

  /** Selects the datagrams that a fault drops. */
  interface DropRule {
    boolean isDropped(int from, int to, int length);
  }

  /** The arrival of a datagram, or a timer if {@code from} is -1. */
  private record Event(long timeNanos, long sequence, int from, int to, byte[] datagram) {}

  private static final class Host {
    final ArrayDeque<Event> receiveBuffer = new ArrayDeque<>();
    long timerNanos = Long.MAX_VALUE;
    long resumeNanos;
    long sentByteCount;
  }

  final List<TestNode> nodes = new ArrayList<>();
  final SeededRandom random;
  long nowNanos = SECOND;
  long datagramCount;
  long latencyNanos = MILLISECOND / 2;
  IntToLongFunction inboundDelayNanos = slot -> 0;
  double lossRate;
  DropRule dropRule = (from, to, length) -> false;
  private final List<Host> hosts = new ArrayList<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private long nextSequence;

  TestNetwork(int nodeCount, long seed) {
    this(nodeCount, seed, Config.DEFAULT);
  }

  /** Starts {@code nodeCount} members of one view and runs them for two seconds. */
  TestNetwork(int nodeCount, long seed, Config config) {
    random = new SeededRandom(seed);
    for (int slot = 0; slot < nodeCount; slot++) {
      int from = slot;
      hosts.add(new Host());
      nodes.add(
          new TestNode(
              slot,
              random.nextLong(),
              config,
              (address, buffer, offset, length) ->
                  send(
                      from,
                      address.port() - 1,
                      Arrays.copyOfRange(buffer, offset, offset + length))));
    }
    applyView(TestNode.createUniformView(nodeCount));
    runFor(2 * SECOND);
  }

  void applyView(View view) {
    for (TestNode node : nodes) {
      node.applyView(nowNanos, view);
      pollNode(node.slot);
    }
  }

  void pause(int slot, long durationNanos) {
    hosts.get(slot).resumeNanos = nowNanos + durationNanos;
    setTimer(slot, nowNanos + durationNanos);
  }

  void crash(int slot) {
    hosts.get(slot).resumeNanos = Long.MAX_VALUE;
  }

  /** Separates the slots below {@code boundarySlot} from the others. */
  void partition(int boundarySlot) {
    dropRule = (from, to, length) -> (from < boundarySlot) != (to < boundarySlot);
  }

  void heal() {
    dropRule = (from, to, length) -> false;
  }

  void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      handleEvent(event);
    }
    nowNanos = endNanos;
  }

  /** Runs while a random node that has run for 2 s pauses for 2 s, every {@code intervalNanos}. */
  void runWithPauses(long durationNanos, long intervalNanos) {
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += intervalNanos) {
      int slot = random.nextInt(nodes.size());
      if (hosts.get(slot).resumeNanos <= nowNanos - 2 * SECOND) {
        pause(slot, 2 * SECOND);
      }
      runFor(intervalNanos);
    }
  }

  /** Returns the bytes that {@code slot} has sent, with the overhead of a real network. */
  long getSentByteCount(int slot) {
    return hosts.get(slot).sentByteCount;
  }

  /** Returns the changes to {@code status} that the selected observers have made. */
  List<TestNode.Change> findChanges(IntPredicate isObserver, MemberStatus status) {
    return nodes.stream()
        .filter(node -> isObserver.test(node.slot))
        .flatMap(node -> node.changes.stream())
        .filter(change -> change.status() == status)
        .toList();
  }

  /** Counts the pairs of an observer and a subject whose current status is not {@code expected}. */
  long countMismatches(IntPredicate isObserver, IntPredicate isSubject, MemberStatus expected) {
    return nodes.stream()
        .filter(node -> isObserver.test(node.slot))
        .mapToLong(
            node ->
                IntStream.range(0, nodes.size())
                    .filter(
                        slot ->
                            isSubject.test(slot)
                                && node.membership.getTable().getStatus(slot) != expected)
                    .count())
        .sum();
  }

  /** Returns whether every node has every member alive, at that member's own refutation. */
  boolean isConverged() {
    return countMismatches(slot -> true, slot -> true, MemberStatus.ALIVE) == 0
        && nodes.stream()
            .allMatch(
                observer ->
                    nodes.stream()
                        .allMatch(
                            subject ->
                                observer.membership.getTable().getRefutation(subject.slot)
                                    == subject.membership.getTable().getOwnRefutation()));
  }

  void pollNode(int slot) {
    Membership membership = nodes.get(slot).membership;
    membership.poll(nowNanos, /* isLeased= */ false);
    if (membership.getNextDeadlineNanos() < hosts.get(slot).timerNanos) {
      setTimer(slot, membership.getNextDeadlineNanos());
    }
  }

  private void send(int from, int to, byte[] datagram) {
    datagramCount++;
    hosts.get(from).sentByteCount += datagram.length + DATAGRAM_OVERHEAD;
    if (!dropRule.isDropped(from, to, datagram.length) && random.nextDouble() >= lossRate) {
      long arrivalNanos =
          nowNanos
              + latencyNanos
              + inboundDelayNanos.applyAsLong(to)
              + random.nextLong(MILLISECOND / 5);
      events.add(new Event(arrivalNanos, nextSequence++, from, to, datagram));
    }
  }

  private void setTimer(int slot, long timeNanos) {
    hosts.get(slot).timerNanos = timeNanos;
    events.add(new Event(timeNanos, nextSequence++, -1, slot, new byte[0]));
  }

  private void handleEvent(Event event) {
    Host host = hosts.get(event.to());
    if (event.from() >= 0 && host.receiveBuffer.size() < RECEIVE_BUFFER_DATAGRAM_COUNT) {
      host.receiveBuffer.add(event);
    }
    if (nowNanos < host.resumeNanos || (event.from() < 0 && host.timerNanos != nowNanos)) {
      return;
    }
    if (host.timerNanos <= nowNanos) {
      host.timerNanos = Long.MAX_VALUE;
    }
    while (!host.receiveBuffer.isEmpty()) {
      Event arrival = host.receiveBuffer.remove();
      nodes.get(event.to()).receive(nowNanos, arrival.from(), arrival.datagram());
    }
    pollNode(event.to());
  }
}
