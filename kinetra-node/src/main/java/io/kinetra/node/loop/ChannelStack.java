package io.kinetra.node.loop;

import io.kinetra.core.LoopObserver;
import io.kinetra.core.MemoryLimits;
import io.kinetra.core.actor.ThreadAbandonedError;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.CompositeEventSink;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import io.kinetra.node.loop.EventLoop.BatchLimits;
import io.kinetra.node.memory.SharedMemorySocket;
import io.kinetra.node.security.DecryptingLoop;
import io.kinetra.node.security.EncryptingTransport;
import io.kinetra.node.security.GcmCipher;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.UdpSocket;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layers between one loop and its socket.
 *
 * <pre>
 * socket, inbound decorator, decryption, observer, loop
 * loop, observer, outbound decorator, encryption, socket
 * </pre>
 *
 * <p>Datagrams in shared memory skip encryption and decryption.
 */
public final class ChannelStack {
  /** Empties a full receive buffer, so that no probe times out while its ack is waiting. */
  private static final int MAX_CONTROL_BATCH = 8_192;

  /** Bounds the time for which replies and timers wait behind received datagrams. */
  private static final int MAX_DATA_BATCH = 512;

  private static final long MAX_DATA_RECEIVE_NANOS = 3_000_000;

  private final NodeAddress address;
  private final Channel channel;
  private final UdpSocket socket;
  private final Supplier<KeyRing> keyRing;
  private final LongSupplier clock;
  private final ChannelHooks hooks;
  private final boolean isNativeCipherAllowed;
  private final Transport encrypting;
  private final EventLoop eventLoop;
  private final EventSink events;
  private final AtomicLongArray rejectionCounts = new AtomicLongArray(RejectReason.values().length);

  /** Kept for a thread that takes over the loop, because it holds the replay windows. */
  private @Nullable Loop outermostLoop;

  /** Assembles the layers of {@code channel} for the node that advertises {@code address}. */
  public ChannelStack(
      NodeAddress address,
      Channel channel,
      UdpSocket socket,
      Supplier<KeyRing> keyRing,
      LongSupplier clock,
      Config config,
      ChannelHooks hooks) {
    this.address = address;
    this.channel = channel;
    this.socket = socket;
    this.keyRing = keyRing;
    this.clock = clock;
    this.hooks = hooks;
    isNativeCipherAllowed = config.get(LoopConfig.NATIVE_CIPHER);
    encrypting = new EncryptingTransport(address, channel, keyRing, createCipherFactory(), socket);
    BatchLimits limits =
        channel == Channel.CONTROL
            ? new BatchLimits(MAX_CONTROL_BATCH, Long.MAX_VALUE, 0)
            : new BatchLimits(
                MAX_DATA_BATCH, MAX_DATA_RECEIVE_NANOS, config.get(LoopConfig.BATCH_INTERVAL));
    eventLoop =
        new EventLoop(
            socket,
            clock,
            limits,
            MemoryLimits.capCount(
                    config,
                    LoopConfig.TASK_QUEUE_CAPACITY,
                    Math.max(
                        512,
                        Runtime.getRuntime().maxMemory() / config.get(LoopConfig.CORES) / 16_384))
                .get(LoopConfig.TASK_QUEUE_CAPACITY));
    EventSink counter =
        new EventSink() {
          @Override
          public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
            rejectionCounts.incrementAndGet(reason.ordinal());
          }
        };
    events =
        CompositeEventSink.of(
            Stream.concat(Stream.of(counter), hooks.eventSinks().stream()).toList());
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  EventSink getEvents() {
    return events;
  }

  LoopObserver getObserver() {
    return hooks.observer();
  }

  LongSupplier getClock() {
    return clock;
  }

  /** Returns the transport for the loop. */
  Transport createTransport() {
    Transport transport = hooks.outboundDecorator().apply(createSocketTransport());
    LoopObserver observer = hooks.observer();
    return new Transport() {
      @Override
      public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
        observer.onSend(destination, buffer, offset, length);
        transport.send(destination, buffer, offset, length);
      }

      @Override
      public boolean canSendJumbo(NodeAddress peer) {
        return transport.canSendJumbo(peer);
      }

      @Override
      public boolean isSharingMemory(NodeAddress peer) {
        return socket.isSharingMemory(peer);
      }

      @Override
      public boolean hasUnreadInput() {
        return eventLoop.hasUnreadInput();
      }
    };
  }

  private Transport createSocketTransport() {
    Transport transport =
        socket instanceof SharedMemorySocket shared ? shared.wrapTransport(encrypting) : encrypting;
    return new Transport() {
      @Override
      public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
        transport.send(destination, buffer, offset, length);
      }

      @Override
      public boolean canSendJumbo(NodeAddress peer) {
        return socket.canSendJumbo(peer);
      }
    };
  }

  /** Drives {@code loop} on the calling thread until the event loop is stopped. */
  void run(Loop loop) throws IOException {
    Loop observed = new ObservedLoop(loop, hooks.observer());
    boolean isAbandoned = false;
    try {
      if (outermostLoop == null) {
        Loop decrypting =
            new DecryptingLoop(address, channel, keyRing, createCipherFactory(), events, observed);
        outermostLoop =
            hooks
                .inboundDecorator()
                .apply(
                    socket instanceof SharedMemorySocket shared
                        ? shared.wrapLoop(decrypting, observed)
                        : decrypting);
      }
      eventLoop.run(outermostLoop);
    } catch (ThreadAbandonedError e) {
      isAbandoned = true;
      throw e;
    } finally {
      if (!isAbandoned) {
        hooks.observer().onStop(clock.getAsLong());
      }
    }
  }

  /** Each direction has its own, so that received datagrams do not displace the sending key. */
  private GcmCipher.Factory createCipherFactory() {
    return GcmCipher.createDatagramFactory(isNativeCipherAllowed);
  }

  /** Evaluates {@code query}, which must not change the loop, on the loop's thread. */
  <T> CompletableFuture<T> runQuery(LongFunction<T> query) {
    CompletableFuture<T> result = new CompletableFuture<>();
    if (!eventLoop.offerTask(nowNanos -> result.complete(query.apply(nowNanos)))) {
      result.completeExceptionally(
          new RejectedExecutionException("the " + channel + " loop is stopped or overloaded"));
    }
    return result;
  }

  public long getRejectionCount(RejectReason reason) {
    return rejectionCounts.get(reason.ordinal());
  }

  public long getSendFailureCount() {
    return socket.getSendFailureCount();
  }

  private record ObservedLoop(Loop loop, LoopObserver observer) implements Loop {
    @Override
    public void handleDatagram(
        long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
      observer.onDatagram(nowNanos, source, buffer, offset, length);
      loop.handleDatagram(nowNanos, source, buffer, offset, length);
    }

    @Override
    public void poll(long nowNanos) {
      observer.onPoll(nowNanos);
      loop.poll(nowNanos);
      observer.onPollComplete(nowNanos, loop);
    }

    @Override
    public long getNextDeadlineNanos() {
      return loop.getNextDeadlineNanos();
    }
  }
}
