package io.kinetra.benchmarks.players;

import com.sun.management.UnixOperatingSystemMXBean;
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

  /** A full collection of the serial collector would pause the matches for too long. */
  private static final List<String> JVM_OPTIONS = List.of("-XX:+UseG1GC", "-Xms400m", "-Xmn200m");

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
    try (Servers servers = new Servers(settings, Servers.Product.KINETRA, 1, JVM_OPTIONS);
        Sockets sockets = new Sockets()) {
      List<String> tokens =
          IntStream.range(0, count).mapToObj(index -> servers.issueToken("idle-" + index)).toList();
      MatchPlayers players = new MatchPlayers(Servers.Product.KINETRA, servers, sockets);
      players.addMatches(MATCH_COUNT);
      sockets.runFor(settings.warmUpSeconds);
      long heapBytes = servers.measureHeapBytes();
      long residentBytes = servers.readResidentBytes();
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
      settings.print(
          "CONNECTIONS: idle, they take %.2f cores and delay ticks by at most %.0f ms;"
              + " each has %d resident bytes and %d bytes of live heap",
          idleCores,
          takeMaxDelayMillis(players),
          (servers.readResidentBytes() - residentBytes) / count,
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
