package io.kinetra.benchmarks.players;

import io.kinetra.events.Revocations;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Subscribers of one replicated topic on three nodes, of which one is killed and later the topic's
 * host. Latency runs from the time at which an event is due at its sender.
 */
final class EventCase {
  private static final int NODE_COUNT = 3;
  private static final int EVENT_SIZE = 100;
  private static final int CONNECT_RATE = 1_000;
  private static final int DISCONNECTION_COUNT = 30;

  /**
   * One subscriber in this many has the sender's threads. The others also wait for their own
   * thread, which reads thousands of sockets as no real client does.
   */
  private static final int SAMPLE_INTERVAL = 25;

  private static final int DRAIN_SECONDS = 30;
  private static final String TOPIC = "chat/" + ServerMain.TOPIC_NAME;

  /** The first backoff of the clients, of which they wait between half and all. */
  private static final long RECONNECT_DELAY_NANOS = 20_000_000;

  private final PlayerBenchmarks settings;
  private final Servers servers;
  private final Sockets sockets;
  private final Recorder latencies = new Recorder(3);
  private final Recorder sampleLatencies = new Recorder(3);
  private final AtomicInteger subscribedCount = new AtomicInteger();
  private final AtomicInteger sentCount = new AtomicInteger();
  private final LongAdder receivedCount = new LongAdder();
  private volatile boolean isSending = true;

  private EventCase(PlayerBenchmarks settings, Servers servers, Sockets sockets) {
    this.settings = settings;
    this.servers = servers;
    this.sockets = sockets;
  }

  static void run(PlayerBenchmarks settings) throws IOException, InterruptedException {
    try (Servers servers =
            new Servers(settings, Servers.Product.KINETRA, NODE_COUNT, Servers.GATEWAY_OPTIONS);
        Sockets sockets = new Sockets();
        Sockets senderSockets = new Sockets()) {
      new EventCase(settings, servers, sockets).runPhases(senderSockets);
    }
  }

  /** The sender has a thread of its own, because that of the subscribers would delay its timer. */
  private void runPhases(Sockets senderSockets) throws InterruptedException {
    sockets.runAtRate(
        settings.subscriberCount,
        CONNECT_RATE,
        index ->
            new Subscriber(index, index % SAMPLE_INTERVAL == 0 ? senderSockets : sockets)
                .connect());
    while (subscribedCount.get() < settings.subscriberCount) {
      sockets.runFor(0.1);
    }
    new Sender().connect(senderSockets, servers.getPort(0));
    sockets.runFor(settings.warmUpSeconds);
    latencies.reset();
    sampleLatencies.reset();
    double coreCount = MatchCase.measureCores(servers, sockets, settings.seconds);
    printLatencies(String.format(Locale.ROOT, "healthy, at %.2f cores", coreCount));

    measureDisconnections(senderSockets);
    latencies.reset();
    sampleLatencies.reset();

    int victim = settings.killsTopicHost ? ServerMain.TOPIC_HOST : NODE_COUNT - 1;
    servers.killServer(victim);
    sockets.runFor(settings.faultSeconds);
    isSending = false;
    senderSockets.runFor(0.1);
    long expectedCount = (long) sentCount.get() * settings.subscriberCount;
    for (int count = 0; count < DRAIN_SECONDS && receivedCount.sum() < expectedCount; count++) {
      sockets.runFor(1);
    }
    printLatencies(settings.faultSeconds + " s from the kill of node " + victim);
    settings.print(
        "EVENTS: missed %d of %d deliveries", expectedCount - receivedCount.sum(), expectedCount);
  }

  /** Times each from the administrator's request to the player's goodbye, beside the events. */
  private void measureDisconnections(Sockets ownSockets) throws InterruptedException {
    Histogram durations = new Histogram(3);
    BlockingQueue<GatewayFrame> frames = new LinkedBlockingQueue<>();
    CompletableFuture<Channel> admin = new CompletableFuture<>();
    new Probe(servers.issueToken("admin", Caller.Role.ADMIN), admin, new LinkedBlockingQueue<>())
        .connect(ownSockets, servers.getPort(0));
    for (int index = 0; index < DISCONNECTION_COUNT; index++) {
      CompletableFuture<Channel> player = new CompletableFuture<>();
      new Probe(servers.issueToken("cheater-" + index), player, frames)
          .connect(ownSockets, servers.getPort(index));
      player.join();
      byte[] body = ("{\"player\":\"cheater-" + index + "\"}").getBytes(StandardCharsets.UTF_8);
      long startNanos = System.nanoTime();
      BinaryClient.sendFrames(
          admin.join(),
          new ClientFrame.Request(
              index, ClientFrame.Operation.CALL, Revocations.REF.toString(), "disconnect", body));
      if (!(frames.poll(DRAIN_SECONDS, TimeUnit.SECONDS) instanceof GatewayFrame.Goodbye)) {
        throw new IllegalStateException("the player of index=" + index + " got no goodbye");
      }
      durations.recordValue(System.nanoTime() - startNanos);
    }
    settings.print(
        "EVENTS: a disconnection takes %.0f ms at p50, and at most %.0f ms",
        durations.getValueAtPercentile(50) / 1e6, durations.getMaxValue() / 1e6);
  }

  /** Completes {@code connection} once it is admitted, and queues its frames. */
  private static final class Probe extends BinaryClient {
    private final CompletableFuture<Channel> connection;
    private final BlockingQueue<GatewayFrame> frames;

    Probe(String token, CompletableFuture<Channel> connection, BlockingQueue<GatewayFrame> frames) {
      super(token);
      this.connection = connection;
      this.frames = frames;
    }

    @Override
    void handleReady(Channel channel) {
      connection.complete(channel);
    }

    @Override
    void handleFrame(Channel channel, GatewayFrame frame) {
      frames.add(frame);
    }

    @Override
    public void handleClose(Channel channel) {
      connection.completeExceptionally(new IOException("the connection was not admitted"));
    }
  }

  private void printLatencies(String phase) {
    printHistogram(phase, latencies.getIntervalHistogram());
    printHistogram("the sample on idle threads", sampleLatencies.getIntervalHistogram());
  }

  private void printHistogram(String phase, Histogram histogram) {
    settings.print(
        "EVENTS: %s: p50 %.0f, p99 %.0f, p99.9 %.0f, max %.0f ms",
        phase,
        histogram.getValueAtPercentile(50) / 1e6,
        histogram.getValueAtPercentile(99) / 1e6,
        histogram.getValueAtPercentile(99.9) / 1e6,
        histogram.getMaxValue() / 1e6);
  }

  private final class Sender extends InputClient {
    Sender() {
      super(servers.issueToken("sender"), TOPIC);
    }

    @Override
    void handleSession(Channel channel) {
      long periodNanos = 1_000_000_000L / settings.eventRate;
      long startNanos = System.nanoTime();
      Runnable task =
          () -> {
            if (isSending) {
              int number = sentCount.getAndIncrement();
              byte[] body = new byte[EVENT_SIZE];
              ThreadLocalRandom.current().nextBytes(body);
              ByteBuffer.wrap(body).putInt(number).putLong(startNanos + number * periodNanos);
              sendInput(channel, "say", body);
            }
          };
      var unused =
          channel.eventLoop().scheduleAtFixedRate(task, 0, periodNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** It fails the run on a gap, and on any event but the next. */
  private final class Subscriber extends BinaryClient {
    private final Sockets ownSockets;
    private final boolean isSampled;
    private int node;
    private byte[] cursor = {};
    private int nextNumber;

    Subscriber(int index, Sockets ownSockets) {
      super(servers.issueToken("subscriber-" + index));
      this.ownSockets = ownSockets;
      isSampled = index % SAMPLE_INTERVAL == 0;
      node = index;
    }

    void connect() {
      connect(ownSockets, servers.getPort(node));
    }

    @Override
    void handleReady(Channel channel) {
      sendFrames(channel, new ClientFrame.Subscribe(1, TOPIC, ClientFrame.Start.NEXT, cursor));
    }

    @Override
    void handleFrame(Channel channel, GatewayFrame frame) {
      if (frame instanceof GatewayFrame.Event event) {
        ByteBuffer body = ByteBuffer.wrap(event.body());
        int number = body.getInt();
        if (number != nextNumber++) {
          throw new IllegalStateException("got event=" + number + ", expected " + (nextNumber - 1));
        }
        cursor = event.cursor();
        long latencyNanos = System.nanoTime() - body.getLong();
        latencies.recordValue(latencyNanos);
        if (isSampled) {
          sampleLatencies.recordValue(latencyNanos);
        }
        receivedCount.increment();
      } else if (frame instanceof GatewayFrame.Position position && !position.isGap()) {
        subscribedCount.addAndGet(cursor.length == 0 ? 1 : 0);
        cursor = position.cursor();
      } else {
        super.handleFrame(channel, frame);
      }
    }

    @Override
    public void handleClose(Channel channel) {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      node += random.nextInt(1, servers.getCount());
      var unused =
          channel
              .eventLoop()
              .schedule(
                  () -> connect(),
                  random.nextLong(RECONNECT_DELAY_NANOS / 2, RECONNECT_DELAY_NANOS),
                  TimeUnit.NANOSECONDS);
    }
  }
}
