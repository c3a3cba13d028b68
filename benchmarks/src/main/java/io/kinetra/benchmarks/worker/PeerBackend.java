package io.kinetra.benchmarks.worker;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.core.DataLoop;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.timer.DeadlineHeap;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.node.security.DecryptingLoop;
import io.kinetra.node.security.EncryptingTransport;
import io.kinetra.node.security.Envelope;
import io.kinetra.node.security.GcmCipher;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import io.kinetra.node.socket.UdpSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A share of the peers of a {@link FleetMemberBackend}: real data loops, each with its own socket
 * and key, on one thread. It never sleeps, because a sender on loopback would pay for waking it.
 * Each request goes from a random peer to that member.
 */
final class PeerBackend implements Backend {
  private final List<Peer> peers = new ArrayList<>();
  private final List<ActorRef<Request, Response>> targets = new ArrayList<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Selector selector = Selector.open();
  private final DeadlineHeap deadlines = new DeadlineHeap(Integer::compare);
  private final SplittableRandom random = new SplittableRandom();
  private final GcmCipher.Factory ciphers = GcmCipher.createDatagramFactory(true);
  private final ByteBuffer datagram = ByteBuffer.allocate(UdpSocket.BUFFER_LENGTH);
  private final Consumer<Outcome<Response>> callback;
  private @Nullable BooleanSupplier repeatedTask;

  private final class Peer implements DataOutput {
    final int index = peers.size();
    final DatagramChannel socket = DatagramChannel.open();
    final DataLoop loop;
    final Loop decrypting;

    Peer(View view, int slot, ApplicationCatalog catalog) throws IOException {
      NodeAddress address = view.getAddress(slot);
      socket.bind(toSocketAddress(address)).configureBlocking(false);
      EncryptingTransport transport =
          new EncryptingTransport(
              address, Channel.DATA, () -> KeyRing.LOOPBACK, ciphers, this::send);
      loop =
          new DataLoop(
              FleetMemberBackend.createIdentity(view, slot),
              Config.DEFAULT,
              catalog,
              transport,
              this,
              EventSink.NONE,
              System::nanoTime,
              System.nanoTime());
      decrypting =
          new DecryptingLoop(
              address, Channel.DATA, () -> KeyRing.LOOPBACK, ciphers, EventSink.NONE, loop);
      loop.handleClusterState(System.nanoTime(), FleetMemberBackend.createState(view, slot));
    }

    private void send(NodeAddress destination, byte[] buffer, int offset, int length) {
      try {
        socket.send(ByteBuffer.wrap(buffer, offset, length), toSocketAddress(destination));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void receive() {
      try {
        while (socket.receive(datagram.clear()) != null) {
          int length = datagram.position();
          decrypting.handleDatagram(
              System.nanoTime(),
              Envelope.readSource(datagram.array(), 0, length),
              datagram.array(),
              0,
              length);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      poll();
    }

    void poll() {
      loop.poll(System.nanoTime());
      deadlines.setDeadline(index, loop.getNextDeadlineNanos());
    }

    @Override
    public void sendCommand(ControlCommand command) {}

    @Override
    public void startEffect(long effectId, String effectName, byte[] input) {}
  }

  PeerBackend(WorkerSettings settings, Session session, LoadGenerator generator)
      throws IOException {
    callback = KinetraBackend.createCallback(generator);
    ActorKind<Request, Response> kind = KinetraBackend.createKind(session, /* isTuned= */ false);
    ApplicationCatalog catalog = ApplicationCatalog.of(List.of(builder -> builder.addKind(kind)));
    View view = FleetMemberBackend.createView(settings, catalog);
    deadlines.ensureIdCount(view.getSlotCount());
    for (int slot = settings.index();
        slot < view.getSlotCount();
        slot += settings.ports().size() - 1) {
      Peer peer = new Peer(view, slot, catalog);
      peer.socket.register(selector, SelectionKey.OP_READ, peer);
      peers.add(peer);
    }
    ShardTable shards = ShardTable.EMPTY.advanceTo(view);
    for (long salt = 0; targets.size() < Load.FLEET_MEMBER_NAME_COUNT; salt++) {
      ActorRef<Request, Response> target =
          kind.getRef(Session.formatName(targets.size()) + Session.SUFFIX_MARK + salt);
      if (shards.getPrimary(ShardTable.getShard(target.key())) == 0) {
        targets.add(target);
      }
    }
  }

  @Override
  public int getLaneCount() {
    return 1;
  }

  @Override
  public void awaitCluster() {
    new Thread(this::runPeers).start();
  }

  private static InetSocketAddress toSocketAddress(NodeAddress address) {
    return HostPort.toSocketAddress(Channel.DATA.getSocketAddress(address));
  }

  private void runPeers() {
    peers.forEach(Peer::poll);
    while (selector.isOpen()) {
      try {
        selector.selectNow(key -> ((Peer) key.attachment()).receive());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      for (long nowNanos = System.nanoTime(); deadlines.getFirstDeadlineNanos() < nowNanos; ) {
        peers.get(deadlines.removeFirstId()).poll();
      }
      for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
        task.run();
      }
      if (repeatedTask != null && !repeatedTask.getAsBoolean()) {
        repeatedTask = null;
      }
    }
  }

  @Override
  public void execute(int lane, Runnable task) {
    tasks.add(task);
  }

  @Override
  public void repeat(long periodNanos, BooleanSupplier task) {
    tasks.add(() -> repeatedTask = task);
  }

  @Override
  public void send(int lane, Request request) {
    Consumer<ActorSystem> call =
        system -> system.ask(targets.get(request.nameIndex()), request, callback);
    Peer peer = peers.get(random.nextInt(peers.size()));
    // A closed loop sends from a callback, in which no loop may be entered.
    tasks.add(
        () -> {
          peer.loop.execute(System.nanoTime(), call);
          peer.poll();
        });
  }
}
