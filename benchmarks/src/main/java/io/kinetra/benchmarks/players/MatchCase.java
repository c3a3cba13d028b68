package io.kinetra.benchmarks.players;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The players per core of Kinetra, Colyseus and a bare Netty server, on the same matches. */
final class MatchCase {
  private static final int FIRST_MATCH_COUNT = 40;

  /**
   * Each server gets the load for this share of one core, because wake-ups cost less under load.
   */
  private static final double TARGET_CORE_SHARE = 0.7;

  private static final int GROWTH_STEP_COUNT = 3;
  private static final int STEP_SECONDS = 4;

  private MatchCase() {}

  static void run(PlayerBenchmarks settings) throws IOException, InterruptedException {
    Map<Servers.Product, Double> ratesByProduct = new TreeMap<>();
    for (Servers.Product product : settings.products) {
      ratesByProduct.put(product, measurePlayersPerCore(settings, product));
    }
    Double own = ratesByProduct.remove(Servers.Product.KINETRA);
    if (own != null) {
      ratesByProduct.forEach(
          (product, rate) ->
              settings.print("MATCHES: KINETRA reaches %.2f of %s", own / rate, product));
    }
  }

  private static double measurePlayersPerCore(PlayerBenchmarks settings, Servers.Product product)
      throws IOException, InterruptedException {
    try (Servers servers = new Servers(settings, product, 1, Servers.GATEWAY_OPTIONS);
        Sockets sockets = new Sockets()) {
      MatchPlayers players = new MatchPlayers(product, servers, sockets);
      players.addMatches(FIRST_MATCH_COUNT);
      sockets.runFor(settings.warmUpSeconds);
      for (int step = 0; step < GROWTH_STEP_COUNT; step++) {
        double factor = TARGET_CORE_SHARE / measureCores(servers, sockets, STEP_SECONDS);
        players.addMatches(
            (int) ((factor - 1) * players.getCount() / PlayerApplication.PLAYERS_PER_MATCH));
        sockets.runFor(STEP_SECONDS);
      }
      players.intervals.reset();
      players.byteCount.reset();
      double coreCount = measureCores(servers, sockets, settings.seconds);
      Histogram intervals = players.intervals.getIntervalHistogram();
      double expectedCount =
          (double) players.getCount() * PlayerApplication.TICK_RATE * settings.seconds;
      double tickShare = Math.min(1, intervals.getTotalCount() / expectedCount);
      double rate = players.getCount() * tickShare / coreCount;
      settings.print(
          "MATCHES: %s %.0f players per core; %d players at %.2f cores got %.1f%% of their ticks,"
              + " %.1f ms apart at p99, of %.0f bytes",
          product,
          rate,
          players.getCount(),
          coreCount,
          100 * tickShare,
          intervals.getValueAtPercentile(99) / 1e6,
          players.byteCount.doubleValue() / intervals.getTotalCount());
      return rate;
    }
  }

  static double measureCores(Servers servers, Sockets sockets, int seconds)
      throws InterruptedException {
    double startSeconds = servers.readCpuSeconds();
    sockets.runFor(seconds);
    return (servers.readCpuSeconds() - startSeconds) / seconds;
  }
}
