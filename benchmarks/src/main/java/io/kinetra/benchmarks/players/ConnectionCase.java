package io.kinetra.benchmarks.players;

import com.sun.management.UnixOperatingSystemMXBean;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.netty.channel.Channel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Admits idle players to one node that runs matches, and measures what they cost. */
final class ConnectionCase {
  private static final int MATCH_COUNT = 20;
  private static final int RESERVED_FILE_COUNT = 500;

  private static final int BASE_HEAP_SIZE = 512 << 20;

  /** About twice the live heap of a connection, and of each of its friends. */
  private static final int CONNECTION_HEAP_SIZE = 10 << 10;

  private static final int FRIEND_HEAP_SIZE = 60;

  private ConnectionCase() {}

  static void run(PlayerBenchmarks settings) throws IOException, InterruptedException {
    int count = settings.connectionCount;
    long maxFileCount =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    if (count + RESERVED_FILE_COUNT > maxFileCount) {
      throw new IllegalArgumentException(
          "--connections=" + count + " needs a higher `ulimit -Hn` than " + maxFileCount);
    }
    long heapSize =
        BASE_HEAP_SIZE
            + (long) count * (CONNECTION_HEAP_SIZE + settings.friendCount * FRIEND_HEAP_SIZE);
    // A full collection of the serial collector would pause the matches for too long.
    List<String> jvmOptions =
        List.of(
            "-XX:+UseG1GC",
            "-Xms" + (heapSize >> 20) + "m",
            "-Xmx" + (heapSize >> 20) + "m",
            "-Xmn64m",
            "-D" + PlayerApplication.FRIEND_COUNT_PROPERTY + "=" + settings.friendCount);
    // The matches' players have a thread of their own, which the admissions do not delay.
    try (Servers servers = new Servers(settings, Servers.Product.KINETRA, 1, jvmOptions);
        Sockets sockets = new Sockets();
        Sockets matchSockets = new Sockets()) {
      List<String> tokens =
          IntStream.range(0, count)
              .mapToObj(index -> servers.issueToken(PlayerApplication.IDLE_PLAYER_PREFIX + index))
              .toList();
      MatchPlayers players = new MatchPlayers(Servers.Product.KINETRA, servers, matchSockets);
      players.addMatches(MATCH_COUNT);
      sockets.runFor(settings.warmUpSeconds);
      long heapBytes = servers.measureHeapBytes();
      sockets.runFor(1);
      players.intervals.reset();
      double matchCores = MatchCase.measureCores(servers, sockets, settings.seconds);
      double quietDelayMillis = takeMaxDelayMillis(players);

      double admissionSeconds = admitPlayers(settings, servers, sockets, tokens);
      settings.print(
          "CONNECTIONS: admitted %d in %.1f s, which delayed ticks by at most %.0f ms (%.0f ms before)",
          count, admissionSeconds, takeMaxDelayMillis(players), quietDelayMillis);
      sockets.runFor(settings.warmUpSeconds);
      players.intervals.reset();
      double idleCores = MatchCase.measureCores(servers, sockets, settings.seconds) - matchCores;
      matchSockets.runFor(0);
      settings.print(
          "CONNECTIONS: idle, they take %.2f cores and delay ticks by at most %.0f ms;"
              + " the node has %d MiB resident, and each connection %d bytes of live heap",
          idleCores,
          takeMaxDelayMillis(players),
          servers.readResidentBytes() >> 20,
          (servers.measureHeapBytes() - heapBytes) / count);
    }
  }

  private static double admitPlayers(
      PlayerBenchmarks settings, Servers servers, Sockets sockets, List<String> tokens)
      throws InterruptedException {
    AtomicInteger admittedCount = new AtomicInteger();
    long startNanos = System.nanoTime();
    sockets.runAtRate(
        tokens.size(),
        settings.connectRate,
        index ->
            new BinaryClient(tokens.get(index)) {
              @Override
              void handleReady(Channel channel) {
                admittedCount.incrementAndGet();
                if (settings.friendCount > 0) {
                  String actor = "kinetra.presence/" + PlayerApplication.IDLE_PLAYER_PREFIX + index;
                  sendFrames(channel, new ClientFrame.Watch(1, actor, 0, 0));
                }
              }

              @Override
              void handleFrame(Channel channel, GatewayFrame frame) {
                if (!(frame instanceof GatewayFrame.State || frame instanceof GatewayFrame.Delta)) {
                  super.handleFrame(channel, frame);
                }
              }
            }.connect(sockets, servers.getPort(0)));
    while (admittedCount.get() < tokens.size()) {
      sockets.runFor(0.01);
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static double takeMaxDelayMillis(MatchPlayers players) {
    return (players.intervals.getIntervalHistogram().getMaxValue() - PlayerApplication.TICK_NANOS)
        / 1e6;
  }
}
