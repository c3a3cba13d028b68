package io.kinetra.core.data;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.link.LinkLayer;
import io.kinetra.core.data.link.LinkListener;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.SurvivorList;
import io.kinetra.core.model.TestViews;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.DataMessageType;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The context of the data loop in slot 0, for a test of one of its parts. The other members have
 * only links, and collect what they are sent. The test passes their messages in itself.
 */
public final class LoopFixture {
  private static final long STEP_NANOS = 1_000_000;

  /** One member's links and the messages that they have delivered. */
  private final class Peer implements LinkListener {
    final LinkLayer links;
    final List<DataMessage> received = new ArrayList<>();

    Peer(int slot) {
      links =
          new LinkLayer(
              new NodeIdentity(getAddress(slot), slot, List.of(), false, slot),
              Config.DEFAULT,
              (destination, buffer, offset, length) ->
                  transmit(slot, destination, Arrays.copyOfRange(buffer, offset, offset + length)),
              this,
              EventSink.NONE);
    }

    @Override
    public void onMessage(int slot, int senderRefutation, WireReader message) {
      DataMessageType type = DataMessageType.read(message);
      if (type.isViewStamped()) {
        message.readVarInt();
      }
      received.add(type.readBody(message));
    }

    @Override
    public void onStalled(int slot) {}
  }

  public final DataContext context;
  public final LoopTime time;
  public final ClusterContext cluster;

  /** The members that receive no datagram. */
  public final BitSet unreachableSlots = new BitSet();

  /** The wire version of the views that {@link #installView} installs. */
  public int wireVersion = WireVersions.OLDEST;

  /** What the part under test does in each pass of the loop. */
  public Runnable pollTask = () -> {};

  /** The commands that {@link #output} has received. */
  public final List<ControlCommand> commands = new ArrayList<>();

  public final DataOutput output =
      new DataOutput() {
        @Override
        public void sendCommand(ControlCommand command) {
          commands.add(command);
        }

        @Override
        public void startEffect(long effectId, String effectName, byte[] input) {}
      };

  private final List<Peer> peers;
  private final ArrayDeque<Runnable> datagrams = new ArrayDeque<>();

  public LoopFixture(int slotCount) {
    peers = IntStream.range(0, slotCount).mapToObj(Peer::new).toList();
    context =
        DataContext.create(
            Config.DEFAULT, peers.get(0).links, EventSink.NONE, output, 1_000_000_000);
    time = context.time();
    cluster = context.cluster();
  }

  /**
   * Installs a view of the slots that pass {@code isMember}, all of generation 1; returns the
   * previous table.
   */
  public ShardTable installView(
      int number, IntPredicate isMember, int settledViewNumber, long fenceNanos) {
    return installView(number, isMember, slot -> false, settledViewNumber, fenceNanos);
  }

  public ShardTable installView(
      int number,
      IntPredicate isMember,
      IntPredicate isDraining,
      int settledViewNumber,
      long fenceNanos) {
    List<Member> members =
        IntStream.range(0, peers.size())
            .filter(isMember)
            .mapToObj(slot -> new Member(slot, getAddress(slot), 1, slot, isDraining.test(slot)))
            .toList();
    View view =
        TestViews.withWireVersion(new View(number, number, peers.size(), members), wireVersion);
    ShardTable previous = cluster.getShards();
    for (Member member : members) {
      ClusterState state =
          new ClusterState(
              1,
              view,
              member.slot(),
              1,
              0,
              Long.MAX_VALUE,
              settledViewNumber,
              fenceNanos,
              0,
              Int2IntMaps.EMPTY_MAP,
              IntSets.EMPTY_SET,
              IntSets.EMPTY_SET,
              SurvivorList.EMPTY,
              /* canFork= */ false);
      if (member.slot() == 0) {
        cluster.installState(state);
      }
      peers.get(member.slot()).links.applyClusterState(time.getNowNanos(), state);
    }
    return previous;
  }

  /**
   * Returns a name whose primary is the member in {@code slot}; each {@code index} gives another.
   */
  public String findName(int slot, int index) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "name-" + i)
        .filter(
            name ->
                cluster.getShards().getPrimary(ShardTable.getShard(ActorKey.of("kind", name)))
                    == slot)
        .skip(index)
        .findFirst()
        .orElseThrow();
  }

  public void runForMillis(int millis) {
    for (int step = 0; step < millis; step++) {
      time.advanceTo(time.getNowNanos() + STEP_NANOS);
      time.runDue(time.getNowNanos());
      pollTask.run();
      peers.forEach(peer -> peer.links.poll(time.getNowNanos()));
      while (!datagrams.isEmpty()) {
        datagrams.remove().run();
      }
    }
  }

  /**
   * Runs for a few milliseconds, and returns what {@code slot} has received since the last call.
   */
  public List<DataMessage> takeMessages(int slot) {
    runForMillis(5);
    List<DataMessage> messages = List.copyOf(peers.get(slot).received);
    peers.get(slot).received.clear();
    return messages;
  }

  private void transmit(int source, NodeAddress destination, byte[] datagram) {
    for (int slot = 0; slot < peers.size(); slot++) {
      LinkLayer links = peers.get(slot).links;
      if (getAddress(slot).equals(destination) && !unreachableSlots.get(slot)) {
        datagrams.add(
            () ->
                links.handleDatagram(
                    time.getNowNanos(), getAddress(source), datagram, 0, datagram.length));
      }
    }
  }

  private static NodeAddress getAddress(int slot) {
    return NodeAddress.ofIpv4(0, slot + 1);
  }
}
