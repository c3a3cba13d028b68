package io.kinetra.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.socket.JdkUdpSocket;
import io.kinetra.node.socket.UdpSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventLoopTest {
  private final NodeAddress address;
  private final UdpSocket socket;

  EventLoopTest() throws IOException {
    address = NodeAddress.parse("127.0.0.1:" + FreePorts.findNodePorts(1).get(0));
    socket = new JdkUdpSocket(address, Channel.CONTROL, 1 << 16);
  }

  @AfterEach
  void closeSocket() throws IOException {
    socket.close();
  }

  /** Reports each call by name, and has no timers. */
  private record ReportingLoop(Consumer<String> listener) implements Loop {
    @Override
    public void handleDatagram(
        long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
      listener.accept("datagram");
    }

    @Override
    public void poll(long nowNanos) {
      listener.accept("poll");
    }

    @Override
    public long getNextDeadlineNanos() {
      return Long.MAX_VALUE;
    }
  }

  @Test
  void readsWhatArrivedDuringAPauseBeforeItPolls() throws IOException {
    AtomicInteger readCount = new AtomicInteger();
    // The pause falls between the first empty read of the socket and the poll.
    LongSupplier clock =
        () -> {
          if (readCount.incrementAndGet() == 2) {
            socket.send(address, new byte[1], 0, 1);
          }
          return readCount.get() < 2 ? 1 : 2_000_000_000;
        };
    EventLoop eventLoop =
        new EventLoop(socket, clock, new EventLoop.BatchLimits(16, Long.MAX_VALUE, 0), 512);
    List<String> calls = new ArrayList<>();
    eventLoop.run(
        new ReportingLoop(
            call -> {
              calls.add(call);
              eventLoop.stop();
            }));
    assertThat(calls).containsExactly("datagram", "poll");
  }

  @Test
  void wakesForEveryTaskAndPollsOnlyForInput() throws InterruptedException {
    EventLoop eventLoop =
        new EventLoop(
            socket, System::nanoTime, new EventLoop.BatchLimits(16, Long.MAX_VALUE, 0), 512);
    AtomicInteger pollCount = new AtomicInteger();
    CompletableFuture<?> run =
        CompletableFuture.runAsync(
            () -> {
              try {
                eventLoop.run(new ReportingLoop(call -> pollCount.incrementAndGet()));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            task -> new Thread(task).start());
    Semaphore completions = new Semaphore(0);
    for (int i = 0; i < 5_000; i++) {
      assertThat(eventLoop.offerTask(nowNanos -> completions.release())).isTrue();
      completions.acquire();
    }
    int busyPollCount = pollCount.get();
    Thread.sleep(200);
    assertThat(pollCount.get() - busyPollCount).isLessThanOrEqualTo(3);
    eventLoop.stop();
    run.join();
  }
}
