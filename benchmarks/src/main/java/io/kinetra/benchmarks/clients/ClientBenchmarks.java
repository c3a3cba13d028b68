package io.kinetra.benchmarks.clients;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Measures the gateway from another process, with tokens and without TLS. */
@Command(
    name = "clients",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Measures matches and calls through the gateway, beside a bare Netty echo server.")
public final class ClientBenchmarks implements Callable<Integer> {
  enum Case {
    TICKS,
    WEBSOCKET,
    HTTP
  }

  @Parameters(paramLabel = "CASE", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<Case> cases = List.of(Case.values());

  @Option(names = "--nodes", description = "Server processes; clients connect to all of them.")
  int nodeCount = 1;

  @Option(names = "--matches", description = "Matches per node.")
  int matchCount = 300;

  @Option(names = "--input-rate", description = "Inputs per second of each player.")
  int inputRate = 10;

  @Option(names = "--connections", description = "Calling connections per node.")
  int connectionCount = 256;

  @Option(names = "--window", description = "Calls in flight on each WebSocket.")
  int windowSize = 1;

  @Option(names = "--seconds", description = "Length of each measurement.")
  int seconds = 10;

  @Option(
      names = "--warm-up-seconds",
      description = "Time for the servers' one optimizing compiler thread.")
  int warmUpSeconds = 20;

  @Option(names = "--repeats")
  int repeatCount = 3;

  @Option(names = "--client-threads")
  int clientThreadCount = 6;

  @Spec CommandSpec spec;

  private Path logDirectory = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    logDirectory = spec.parent().findOption("--log-directory").getValue();
    for (int run = 0; run < repeatCount; run++) {
      for (Case selected : cases) {
        if (selected == Case.TICKS) {
          measureTicks();
        } else {
          double echoRate = measureCalls("echo", selected);
          double kinetraRate = measureCalls("kinetra", selected);
          System.out.printf(
              Locale.ROOT, "%s: kinetra reaches %.2f of echo%n", selected, kinetraRate / echoRate);
        }
      }
    }
    return 0;
  }

  private void measureTicks() throws IOException, InterruptedException {
    PlayerClient.Lateness lateness = new PlayerClient.Lateness(new Recorder(3), new Recorder(3));
    int clientCount = nodeCount * matchCount * ClientApplication.PLAYERS_PER_MATCH;
    try (Servers servers = new Servers("kinetra", nodeCount, logDirectory);
        Clients clients = new Clients(clientThreadCount)) {
      for (int index = 0; index < clientCount; index++) {
        String actor = "match/" + index / ClientApplication.PLAYERS_PER_MATCH;
        clients.connect(
            servers.getPort(index),
            true,
            new PlayerClient(
                actor,
                servers.issueToken(index, actor),
                index % ClientApplication.PLAYERS_PER_MATCH,
                inputRate,
                lateness));
      }
      clients.runFor(warmUpSeconds);
      lateness.inActor().reset();
      lateness.atClient().reset();
      double startCpuSeconds = servers.readCpuSeconds();
      clients.runFor(seconds);
      Histogram atClient = lateness.atClient().getIntervalHistogram();
      System.out.printf(
          Locale.ROOT,
          "TICKS: %d clients received %.2f%% of their ticks, at %.2f cores per node;"
              + " lateness in the actor %s, at the client %s%n",
          clientCount,
          100.0 * atClient.getTotalCount() / clientCount / ClientApplication.TICK_RATE / seconds,
          (servers.readCpuSeconds() - startCpuSeconds) / seconds / nodeCount,
          formatPercentiles(lateness.inActor().getIntervalHistogram()),
          formatPercentiles(atClient));
    }
  }

  private static String formatPercentiles(Histogram histogram) {
    return String.format(
        Locale.ROOT,
        "p50 %.2f / p99 %.2f / p99.9 %.2f ms",
        histogram.getValueAtPercentile(50) / 1e6,
        histogram.getValueAtPercentile(99) / 1e6,
        histogram.getValueAtPercentile(99.9) / 1e6);
  }

  /** Returns the calls per CPU-second of the servers; the load generator's time is not counted. */
  private double measureCalls(String system, Case protocol)
      throws IOException, InterruptedException {
    boolean isWebSocket = protocol == Case.WEBSOCKET;
    LongAdder replyCount = new LongAdder();
    try (Servers servers = new Servers(system, nodeCount, logDirectory);
        Clients clients = new Clients(clientThreadCount)) {
      for (int index = 0; index < nodeCount * connectionCount; index++) {
        String actor = "echo/" + index;
        clients.connect(
            servers.getPort(index),
            isWebSocket,
            new CallClient(
                actor,
                servers.issueToken(index, actor),
                isWebSocket,
                isWebSocket ? windowSize : 1,
                replyCount));
      }
      clients.runFor(warmUpSeconds);
      long startCount = replyCount.sum();
      double startCpuSeconds = servers.readCpuSeconds();
      clients.runFor(seconds);
      double count = (double) (replyCount.sum() - startCount);
      double rate = count / (servers.readCpuSeconds() - startCpuSeconds);
      System.out.printf(
          Locale.ROOT,
          "%s: %s %.0f calls per CPU-second, %.0f per second%n",
          protocol,
          system,
          rate,
          count / seconds);
      return rate;
    }
  }
}
