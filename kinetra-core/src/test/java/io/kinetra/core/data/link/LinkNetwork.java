package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.SurvivorList;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Link layers on a seeded network with a virtual clock. Node i has slot i and address i + 1. */
final class LinkNetwork {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1_000 * MILLISECOND;
  static final long CLUSTER_ID = 77;
  static final int NODES_PER_MACHINE = 30;

  /** Decides whether the network loses a datagram. */
  interface DropRule {
    boolean isDropped(int from, int to, int length);
  }

  private record Event(long timeNanos, long order, Runnable action) {}

  final SeededRandom random;
  final List<Node> nodes = new ArrayList<>();
  long nowNanos = SECOND;
  double lossRate;
  double duplicationRate;
  long latencyNanos = 500_000;
  long jitterNanos = 200_000;

  /** The serialization time of one byte at each sender, whose queue holds 4 ms of traffic. */
  long nanosPerByte;

  long queueDropCount;
  boolean isMemoryShared;
  boolean hasJumboInterfaces;

  /** The further delay of the datagrams from slot 0 to slot 1. */
  long firstPathDelayNanos;

  DropRule dropRule = (from, to, length) -> false;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::order));
  private long eventCount;

  LinkNetwork(long seed, int nodeCount) {
    this(seed, nodeCount, Config.DEFAULT);
  }

  LinkNetwork(long seed, int nodeCount, Config config) {
    random = new SeededRandom(seed);
    View view = createView(1, IntStream.range(0, nodeCount).map(slot -> 1).toArray());
    for (int slot = 0; slot < nodeCount; slot++) {
      nodes.add(new Node(slot, config, view));
    }
    nodes.forEach(Node::publishState);
  }

  /** Returns a view with the given generation in each slot; 0 leaves the slot vacant. */
  static View createView(int number, int... generations) {
    List<Member> members =
        IntStream.range(0, generations.length)
            .filter(slot -> generations[slot] != 0)
            .mapToObj(
                slot ->
                    new Member(
                        slot,
                        NodeAddress.ofIpv4(0, slot + 1),
                        generations[slot],
                        slot / NODES_PER_MACHINE,
                        false))
            .toList();
    return new View(number, number, generations.length, members);
  }

  Node getNode(int slot) {
    return nodes.get(slot);
  }

  long getSentDatagramCount() {
    return nodes.stream().mapToLong(node -> node.links.getCounters().sentDatagramCount).sum();
  }

  void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, action));
  }

  /** Now and then pauses {@code node}, lets its lease lapse or cuts one of its paths. */
  void injectRandomFault(Node node) {
    int choice = random.nextInt(300);
    if (choice == 0) {
      node.pause(random.nextLong(2 * SECOND));
    } else if (choice == 1) {
      node.leaseExpiryNanos = nowNanos;
      node.publishState();
      schedule(
          random.nextLong(SECOND),
          () -> {
            node.leaseExpiryNanos = Long.MAX_VALUE;
            node.publishState();
          });
    } else if (choice == 2) {
      int unreachableSlot = random.nextInt(nodes.size());
      dropRule = (from, to, length) -> from == node.slot && to == unreachableSlot;
    }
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

  /** One member, which records its listener's and its event sink's input. */
  final class Node implements Transport, LinkListener, EventSink {
    final int slot;
    final LinkLayer links;
    final List<byte[]> messages = new ArrayList<>();
    final List<RejectReason> rejections = new ArrayList<>();
    final List<Long> stallTimes = new ArrayList<>();
    BiConsumer<Integer, byte[]> handler = (sender, message) -> messages.add(message);
    byte[] lastDatagram = new byte[0];
    int lastSenderRefutation;
    int pathLimitCount;
    int roundTripCount;
    View view;
    int refutation;
    long leaseExpiryNanos = Long.MAX_VALUE;
    Int2IntMap deadRefutations = Int2IntMaps.EMPTY_MAP;

    private long resumeNanos;
    private long idleNanos;
    private long pollNanos = Long.MAX_VALUE;

    Node(int slot, Config config, View view) {
      this.slot = slot;
      this.view = view;
      NodeIdentity identity =
          new NodeIdentity(
              NodeAddress.ofIpv4(0, slot + 1), slot, List.of(), false, random.nextLong());
      links = new LinkLayer(identity, config, this, this, this);
    }

    void publishState() {
      links.applyClusterState(
          nowNanos,
          new ClusterState(
              CLUSTER_ID,
              view,
              slot,
              view.getGeneration(slot),
              refutation,
              leaseExpiryNanos,
              0,
              ClusterState.NO_FENCE,
              0,
              deadRefutations,
              deadRefutations.keySet(),
              IntSet.of(),
              SurvivorList.EMPTY,
              /* canFork= */ false));
      schedulePoll(nowNanos);
    }

    void sendMessage(int destinationSlot, byte[] message) {
      links.send(destinationSlot, message, 0, message.length);
      schedulePoll(nowNanos);
    }

    void pause(long durationNanos) {
      resumeNanos = Math.max(resumeNanos, nowNanos + durationNanos);
    }

    void receive(int sourceSlot, byte[] datagram) {
      if (nowNanos < resumeNanos) {
        schedule(resumeNanos - nowNanos, () -> receive(sourceSlot, datagram));
        return;
      }
      links.handleDatagram(
          nowNanos, NodeAddress.ofIpv4(0, sourceSlot + 1), datagram, 0, datagram.length);
      schedulePoll(nowNanos);
    }

    void schedulePoll(long timeNanos) {
      long dueNanos = Math.max(timeNanos, nowNanos);
      if (dueNanos < pollNanos) {
        pollNanos = dueNanos;
        schedule(dueNanos - nowNanos, this::poll);
      }
    }

    private void poll() {
      if (nowNanos < pollNanos) {
        return;
      }
      pollNanos = Long.MAX_VALUE;
      if (nowNanos < resumeNanos) {
        schedulePoll(resumeNanos + 1);
        return;
      }
      links.poll(nowNanos);
      schedulePoll(links.getNextDeadlineNanos());
    }

    @Override
    public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
      if (length > (hasJumboInterfaces ? JUMBO_DATAGRAM_LENGTH : MAX_DATAGRAM_LENGTH)) {
        throw new AssertionError("length=" + length + " exceeds " + MAX_DATAGRAM_LENGTH);
      }
      byte[] datagram = Arrays.copyOfRange(buffer, offset, offset + length);
      lastDatagram = datagram;
      Node receiver = getNode(destination.port() - 1);
      if (idleNanos - nowNanos > 4 * MILLISECOND) {
        queueDropCount++;
        return;
      }
      idleNanos = Math.max(idleNanos, nowNanos) + length * nanosPerByte;
      if (dropRule.isDropped(slot, receiver.slot, length) || random.nextDouble() < lossRate) {
        return;
      }
      do {
        long delayNanos =
            idleNanos
                - nowNanos
                + (isSharingMemory(destination) ? 0 : latencyNanos)
                + (slot == 0 && receiver.slot == 1 ? firstPathDelayNanos : 0)
                + random.nextLong(jitterNanos + 1);
        schedule(delayNanos, () -> receiver.receive(slot, datagram));
      } while (random.nextDouble() < duplicationRate);
    }

    @Override
    public boolean canSendJumbo(NodeAddress peer) {
      return hasJumboInterfaces;
    }

    @Override
    public boolean isSharingMemory(NodeAddress peer) {
      return isMemoryShared && view.getMachineId(peer.port() - 1) == view.getMachineId(slot);
    }

    @Override
    public void onMessage(int senderSlot, int senderRefutation, WireReader message) {
      lastSenderRefutation = senderRefutation;
      handler.accept(senderSlot, message.readRawBytes(message.getRemaining()));
    }

    @Override
    public void onRoundTrip(int peerSlot) {
      roundTripCount++;
    }

    @Override
    public void onPathLimit(long timeNanos, NodeAddress peer, int maxLength) {
      pathLimitCount++;
    }

    @Override
    public void onStalled(int peerSlot) {
      stallTimes.add(nowNanos);
    }

    @Override
    public void onDatagramRejected(long timeNanos, NodeAddress source, RejectReason reason) {
      rejections.add(reason);
    }
  }
}
