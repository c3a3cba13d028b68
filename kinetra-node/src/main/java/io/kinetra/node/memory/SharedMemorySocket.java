package io.kinetra.node.memory;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import io.kinetra.node.socket.UdpSocket;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Adds shared memory to a UDP socket. A datagram for a node of the same machine and user goes into
 * that node's {@link Inbox}, without a system call and unencrypted; whenever that is impossible, it
 * takes the socket. A peer that sleeps on its socket is woken by a datagram of one byte.
 *
 * <p>{@link #receive} gives a datagram from the inbox the prefix {@link #LOCAL_FORMAT} and its
 * checksum, and discards whatever the network sends with that first byte.
 */
public final class SharedMemorySocket implements UdpSocket {
  private static final byte LOCAL_FORMAT = (byte) 0xBF;
  private static final int PREFIX_LENGTH = 1 + Integer.BYTES;
  private static final byte[] WAKE_UP = {LOCAL_FORMAT};

  /** A busy socket yields to the inbox after this many datagrams. */
  private static final int MAX_SOCKET_RUN_LENGTH = 64;

  private static final long SWEEP_INTERVAL_NANOS = 1_000_000_000;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final UdpSocket socket;
  private final NodeAddress address;
  private final InboxDirectory directory;
  private final Inbox inbox;
  private final InboxReader reader;
  private final Int2ObjectOpenHashMap<RingWriter> writersByPort = new Int2ObjectOpenHashMap<>();
  private final ObjectArrayList<RingWriter> dirtyWriters = new ObjectArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private final long originNanos = System.nanoTime();
  private long flushNanos;
  private long nextSweepNanos;
  private long waitCount;

  /** How many more datagrams are read from the socket; 0 during a pass over the inbox. */
  private int socketRunLength;

  private volatile boolean isClosed;

  /**
   * Creates the inbox of the node that has bound {@code socket} and advertises {@code address}.
   *
   * @param root a directory of a file system in memory
   * @throws IOException if the system or the directory does not allow it; {@code socket} stays open
   */
  public SharedMemorySocket(UdpSocket socket, NodeAddress address, int machineId, Path root)
      throws IOException {
    this.socket = socket;
    this.address = address;
    directory = new InboxDirectory(root, machineId);
    inbox = directory.createInbox(address);
    reader = new InboxReader(inbox, address);
  }

  @Override
  public boolean canSendJumbo(NodeAddress peer) {
    return socket.canSendJumbo(peer);
  }

  @Override
  public boolean isSharingMemory(NodeAddress peer) {
    return findWriter(peer) != null;
  }

  /** Returns a transport that tries the destination's inbox first, and then {@code network}. */
  public Transport wrapTransport(Transport network) {
    return (destination, buffer, offset, length) -> {
      RingWriter writer = findWriter(destination);
      if (writer == null
          || !writer.tryWrite(buffer, offset, length, computeChecksum(buffer, offset, length))) {
        network.send(destination, buffer, offset, length);
      } else if (!writer.isDirty) {
        writer.isDirty = true;
        dirtyWriters.add(writer);
      }
    };
  }

  /**
   * Returns a loop that passes intact datagrams from the inbox to {@code local}, and all else to
   * {@code network}.
   */
  public Loop wrapLoop(Loop network, Loop local) {
    return new Loop() {
      @Override
      public void handleDatagram(
          long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
        int plaintextLength = length - PREFIX_LENGTH;
        if (plaintextLength >= 0
            && buffer[offset] == LOCAL_FORMAT
            && (int) INT.get(buffer, offset + 1)
                == computeChecksum(buffer, offset + PREFIX_LENGTH, plaintextLength)) {
          local.handleDatagram(nowNanos, source, buffer, offset + PREFIX_LENGTH, plaintextLength);
        } else {
          network.handleDatagram(nowNanos, source, buffer, offset, length);
        }
      }

      @Override
      public void poll(long nowNanos) {
        network.poll(nowNanos);
      }

      @Override
      public long getNextDeadlineNanos() {
        return network.getNextDeadlineNanos();
      }
    };
  }

  @Override
  public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
    socket.send(destination, buffer, offset, length);
  }

  @Override
  public void flush() {
    while (!dirtyWriters.isEmpty()) {
      RingWriter writer = dirtyWriters.pop();
      if (!isClosed && writer.publish()) {
        socket.send(writer.peer, WAKE_UP, 0, WAKE_UP.length);
      }
    }
    socket.flush();
    flushNanos = System.nanoTime() - originNanos;
    if (flushNanos >= nextSweepNanos) {
      nextSweepNanos = flushNanos + SWEEP_INTERVAL_NANOS;
      writersByPort.values().forEach(RingWriter::detachIfAbandoned);
    }
  }

  @Override
  public int receive(byte[] buffer) throws IOException {
    while (true) {
      if (socketRunLength == 0) {
        int length = reader.readRecord(buffer, 1);
        if (length >= 0) {
          buffer[0] = LOCAL_FORMAT;
          return 1 + length;
        }
        socketRunLength = MAX_SOCKET_RUN_LENGTH;
      }
      int length = socket.receive(buffer);
      socketRunLength = length < 0 ? 0 : socketRunLength - 1;
      if (length <= 0 || buffer[0] != LOCAL_FORMAT) {
        return length;
      }
    }
  }

  @Override
  public @Nullable NodeAddress findLocalSource(byte[] buffer, int length) {
    return length > 0 && buffer[0] == LOCAL_FORMAT ? reader.getSender() : null;
  }

  @Override
  public void awaitInput(long timeoutNanos) throws IOException {
    inbox.setWaitNumber(++waitCount);
    if (reader.isEmpty()) {
      socket.awaitInput(timeoutNanos);
    }
    inbox.setWaitNumber(0);
  }

  @Override
  public void wakeUp() {
    socket.wakeUp();
  }

  @Override
  public int getReceiveBufferSize() throws IOException {
    return socket.getReceiveBufferSize();
  }

  @Override
  public long getSendFailureCount() {
    return socket.getSendFailureCount();
  }

  /** Removes the inbox before it releases the port, with which a successor could create its own. */
  @Override
  public synchronized void close() throws IOException {
    try (socket) {
      if (!isClosed) {
        isClosed = true;
        inbox.markClosed();
        directory.deleteInbox(address);
      }
    }
  }

  private @Nullable RingWriter findWriter(NodeAddress peer) {
    if (!peer.hasSameHost(address) || isClosed) {
      return null;
    }
    RingWriter writer = writersByPort.get(peer.port());
    if (writer == null) {
      writer = new RingWriter(directory, address.port(), peer);
      writersByPort.put(peer.port(), writer);
    }
    return writer.checkAttached(flushNanos) ? writer : null;
  }

  private int computeChecksum(byte[] buffer, int offset, int length) {
    checksum.reset();
    checksum.update(buffer, offset, length);
    return (int) checksum.getValue();
  }
}
