package io.kinetra.benchmarks;

import io.kinetra.benchmarks.BenchmarkCase.Setup;
import io.kinetra.benchmarks.clients.ClientBenchmarks;
import io.kinetra.benchmarks.players.PlayerBenchmarks;
import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import java.io.IOException;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code benchmarks/run}. */
@Command(
    name = "benchmarks/run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    subcommands = {ClientBenchmarks.class, PlayerBenchmarks.class},
    description =
        "Runs Pekko Cluster Sharding, Hazelcast and Kinetra alternately, checks every reply and prints a table.")
public final class BenchmarkCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CASE", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<BenchmarkCase> cases = List.of(BenchmarkCase.values());

  @Option(names = "--systems", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<SystemName> systems = List.of(SystemName.PEKKO, SystemName.HAZELCAST, SystemName.KINETRA);

  @Option(
      names = "--repeats",
      description =
          "Runs of the efficiency, saturated, latency, creation, scale, start, fleet, ticks, replicated, restarts and matches cases.")
  int repeatCount = 3;

  @Option(names = "--fault-repeats", description = "Runs of the other cases.")
  int faultRepeatCount = 1;

  @Option(names = "--first-core", description = "The lowest core to use.")
  int firstCore;

  @Option(names = "--cores", description = "Cores that three nodes divide among them.")
  int coreCount = Math.min(12, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--start-cores",
      description = "The host's cores in the start case, which needs twice as many.")
  int startCoreCount = Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));

  @Option(names = "--large-nodes", description = "Nodes of the idle and sparse cases.")
  int largeNodeCount = 60;

  @Option(names = "--large-cores", description = "Cores that the idle and sparse cases share.")
  int largeCoreCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a Kinetra default, to measure its effect.")
  Map<String, String> kinetraConfig = new TreeMap<>();

  @Option(names = "--log-directory", hidden = true)
  Path logDirectory = Path.of("target", "logs");

  @Option(names = "--private-network", hidden = true)
  boolean hasPrivateNetwork;

  @Mixin ScaleCase scale = new ScaleCase();

  private final ResultTable table = new ResultTable();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new BenchmarkCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, SocketException {
    hasPrivateNetwork &=
        NetworkInterface.networkInterfaces().allMatch(device -> device.getName().equals("lo"));
    boolean isSuccess = true;
    for (Setup setup : Setup.values()) {
      List<BenchmarkCase> selected =
          Stream.of(BenchmarkCase.values())
              .filter(
                  candidate ->
                      candidate.setup == setup
                          && cases.contains(candidate)
                          && isRunnable(candidate))
              .toList();
      int runCount =
          setup == Setup.REPEATED || setup == Setup.OWN_CLUSTERS ? repeatCount : faultRepeatCount;
      for (int run = 0; run < runCount && !selected.isEmpty(); run++) {
        for (SystemName system : systems) {
          isSuccess &= !setup.isApplicable(system) || tryRunTrial(system, setup, selected);
        }
      }
    }
    System.out.println(
        "JDK "
            + Runtime.version()
            + ", "
            + Runtime.getRuntime().availableProcessors()
            + " cores\n");
    table.printMarkdown(System.out);
    double headline = table.getKinetraMedian(ThroughputCases.HEADLINE);
    if (!Double.isNaN(headline)) {
      System.out.printf(Locale.ROOT, "%nKinetra: %.0f replies per CPU-second%n", headline);
    }
    return isSuccess ? 0 : 1;
  }

  private boolean isRunnable(BenchmarkCase candidate) {
    if (candidate == BenchmarkCase.LOSS && !hasPrivateNetwork) {
      System.out.println(
          "Skipped the loss case: it needs a private network namespace and iptables.");
      return false;
    }
    return true;
  }

  private void runOwnClusters(SystemName system, List<BenchmarkCase> selected)
      throws IOException, InterruptedException {
    ReplicationCases replication =
        new ReplicationCases(system, kinetraConfig, logDirectory, firstCore, coreCount, table);
    if (selected.contains(BenchmarkCase.SCALE)) {
      scale.measure(system, kinetraConfig, logDirectory, firstCore, table);
    }
    if (selected.contains(BenchmarkCase.START) && system.isKinetra()) {
      new StartCase(kinetraConfig, logDirectory, firstCore, startCoreCount, table).measure();
    }
    if (selected.contains(BenchmarkCase.FLEET) && system.isKinetra()) {
      new FleetCase(kinetraConfig, logDirectory, firstCore, coreCount, table).measure();
    }
    if (selected.contains(BenchmarkCase.TICKS) && system.isKinetra()) {
      replication.measureTicks();
    }
    if (selected.contains(BenchmarkCase.REPLICATED) && !system.isPekko()) {
      replication.measureRequests();
    }
    if (selected.contains(BenchmarkCase.RESTARTS) && system.isKinetra()) {
      new RestartCase(kinetraConfig, logDirectory, firstCore, coreCount, table).measure();
    }
    if (selected.contains(BenchmarkCase.MATCHES) && system.isKinetra()) {
      new MatchStartCase(table).measure();
    }
    if (selected.contains(BenchmarkCase.KILL) && !system.isPekko()) {
      new KillCase(system, kinetraConfig, logDirectory, firstCore, coreCount, table).measure();
    }
  }

  private boolean tryRunTrial(SystemName system, Setup setup, List<BenchmarkCase> selected)
      throws InterruptedException {
    try (BenchmarkCluster cluster = new BenchmarkCluster(system, kinetraConfig, logDirectory)) {
      if (setup == Setup.OWN_CLUSTERS) {
        runOwnClusters(system, selected);
        return true;
      }
      Trial trial = new Trial(cluster, table);
      boolean isLarge = setup == Setup.LARGE;
      if (setup != Setup.NO_CLUSTER) {
        cluster.start(
            isLarge ? largeNodeCount : 3, firstCore, isLarge ? largeCoreCount : coreCount);
        cluster.awaitAllShards();
      }
      if (setup == Setup.REPEATED || setup == Setup.FAULTED) {
        trial.warmUp();
      }
      for (BenchmarkCase benchmarkCase : selected) {
        benchmarkCase.procedure.run(trial);
      }
      return true;
    } catch (IOException | IllegalStateException e) {
      System.out.println("FAILED: " + system + " " + selected + ": " + e.getMessage());
      return false;
    }
  }
}
