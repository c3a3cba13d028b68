package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Measurement;
import io.kinetra.benchmarks.worker.StateSettings;
import io.kinetra.benchmarks.worker.Step;
import io.kinetra.benchmarks.worker.Worker;
import io.kinetra.benchmarks.worker.WorkerSettings;
import io.kinetra.benchmarks.worker.WorkerSettings.Role;
import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The worker processes of one system, pinned to cores. */
final class BenchmarkCluster implements AutoCloseable {
  private static final long START_DELAY_NANOS = 100_000_000;
  private static final long ANSWER_TIMEOUT_SECONDS = 150;
  private static final int READINESS_NAME_COUNT = 200;
  private static final int MAX_READINESS_ATTEMPT_COUNT = 200;

  /** A cluster of up to this size gives each node its own cores; a larger one shares all. */
  private static final int MAX_SMALL_NODE_COUNT = 3;

  /** Creates the step of each worker. */
  interface StepFactory {
    Step createStep(int workerIndex, long startNanos);
  }

  private final JvmLauncher launcher = new JvmLauncher();
  private final List<Process> workers = new ArrayList<>();
  private final SystemName system;
  private final Map<String, String> kinetraConfig;
  private final Path directory;
  private @Nullable StateSettings state;
  private boolean hasOwnHosts = true;

  /** Prepares a cluster whose logs and data go to a new directory below {@code logDirectory}. */
  BenchmarkCluster(SystemName system, Map<String, String> kinetraConfig, Path logDirectory)
      throws IOException {
    this.kinetraConfig = kinetraConfig;
    this.system = system;
    directory =
        Files.createTempDirectory(
            Files.createDirectories(logDirectory), system.name().toLowerCase(Locale.ROOT) + "-");
  }

  SystemName getSystem() {
    return system;
  }

  Map<String, String> getKinetraConfig() {
    return kinetraConfig;
  }

  Path getDirectory() {
    return directory;
  }

  /** Gives the sessions of the workers that start from now on a state. */
  void setState(StateSettings settings) {
    state = settings;
  }

  int getNodeCount() {
    return workers.size();
  }

  /** Starts the workers and blocks until they have formed one cluster. */
  void start(int nodeCount, int firstCore, int coreCount) throws IOException, InterruptedException {
    List<Integer> ports = FreePorts.findNodePorts(nodeCount);
    boolean isSmall = nodeCount <= MAX_SMALL_NODE_COUNT;
    hasOwnHosts = isSmall;
    int nodeCoreCount = isSmall ? Math.max(1, coreCount / MAX_SMALL_NODE_COUNT) : coreCount;
    for (int index = 0; index < nodeCount; index++) {
      startWorker(ports, getJvmOptions(isSmall, nodeCoreCount), Role.HOST, kinetraConfig);
    }
    collectAnswers(nodeCount);
    for (int index = 0; index < nodeCount; index++) {
      int core = firstCore + (isSmall ? index * nodeCoreCount % coreCount : 0);
      String cores = core + "-" + (core + nodeCoreCount - 1);
      Commands.pinProcess(workers.get(index).pid(), cores);
    }
  }

  /** Starts worker 0 as the only host, and callers on one core each above its cores. */
  void startHostAndCallers(
      int firstCore, int hostCoreCount, List<String> hostOptions, int callerCount)
      throws IOException, InterruptedException {
    List<Integer> ports = FreePorts.findNodePorts(1 + callerCount, hostCoreCount);
    workers.add(launchHost(firstCore, hostCoreCount, hostOptions));
    sendHostSettings(ports, hostCoreCount);
    // A caller's full collection would count as the host's latency.
    List<String> callerOptions =
        system.isKinetra()
            ? List.of("-XX:ActiveProcessorCount=1", "-Xms768m", "-Xmn64m")
            : getJvmOptions(/* isSmall= */ true, 2);
    for (int index = 0; index < callerCount; index++) {
      startWorker(ports, callerOptions, Role.CALLER, kinetraConfig);
    }
    collectAnswers(workers.size());
    int callerCore = firstCore + hostCoreCount;
    for (Process caller : workers.subList(1, workers.size())) {
      Commands.pinProcess(caller.pid(), callerCore + "-" + (callerCore + callerCount - 1));
    }
  }

  /** Forms a new cluster of the same callers and a new host; returns when that was launched. */
  long replaceHost(int firstCore, int hostCoreCount, List<String> hostOptions)
      throws IOException, InterruptedException {
    for (int index = 1; index < workers.size(); index++) {
      writeLine(index, null);
    }
    collectAnswers(1, workers.size());
    workers.get(0).destroyForcibly().waitFor();
    List<Integer> ports = FreePorts.findNodePorts(workers.size(), hostCoreCount);
    long launchNanos = System.nanoTime();
    workers.set(0, launchHost(firstCore, hostCoreCount, hostOptions));
    sendHostSettings(ports, hostCoreCount);
    for (int index = 1; index < workers.size(); index++) {
      sendSettings(index, ports, Role.CALLER, kinetraConfig);
    }
    collectAnswers(workers.size());
    return launchNanos;
  }

  /** Starts worker 0 as a member of a fleet, and its peers in workers of one core each. */
  void startFleet(int firstCore, int memberCoreCount, int peerCoreCount)
      throws IOException, InterruptedException {
    List<Integer> ports = FreePorts.findNodePorts(1 + peerCoreCount);
    startWorker(
        ports,
        getJvmOptions(/* isSmall= */ true, memberCoreCount),
        Role.FLEET_MEMBER,
        kinetraConfig);
    for (int index = 0; index < peerCoreCount; index++) {
      startWorker(
          ports,
          List.of("-XX:ActiveProcessorCount=1", "-Xms1500m", "-Xmn64m"),
          Role.FLEET_PEERS,
          kinetraConfig);
    }
    collectAnswers(workers.size());
    int peerCore = firstCore + memberCoreCount;
    for (int index = 0; index < workers.size(); index++) {
      Commands.pinProcess(
          workers.get(index).pid(),
          index == 0 ? firstCore + "-" + (peerCore - 1) : Integer.toString(peerCore + index - 1));
    }
  }

  private Process launchHost(int firstCore, int coreCount, List<String> hostOptions)
      throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(getJvmOptions(/* isSmall= */ true, coreCount));
    options.addAll(hostOptions);
    Process host = launcher.start(Worker.class, options, List.of(), directory.resolve("0.log"));
    Commands.pinProcess(host.pid(), firstCore + "-" + (firstCore + coreCount - 1));
    return host;
  }

  private void sendHostSettings(List<Integer> ports, int coreCount) throws IOException {
    Map<String, String> config = new TreeMap<>(kinetraConfig);
    config.put(NodeConfig.CORES.name(), Integer.toString(coreCount));
    sendSettings(0, ports, Role.HOST, config);
  }

  private void startWorker(
      List<Integer> ports, List<String> jvmOptions, Role role, Map<String, String> config)
      throws IOException {
    int index = workers.size();
    workers.add(
        launcher.start(Worker.class, jvmOptions, List.of(), directory.resolve(index + ".log")));
    sendSettings(index, ports, role, config);
  }

  private void sendSettings(int index, List<Integer> ports, Role role, Map<String, String> config)
      throws IOException {
    String dataDirectory = directory.resolve("data-" + ports.get(index)).toString();
    writeLine(
        index,
        new WorkerSettings(system, index, ports, dataDirectory, role, hasOwnHosts, state, config));
  }

  /** Kinetra keeps its launcher's defaults; the peers get the options of Pekko's best run. */
  private List<String> getJvmOptions(boolean isSmall, int coreCount) {
    List<String> options =
        new ArrayList<>(
            List.of("-XX:ActiveProcessorCount=" + (isSmall || !system.isPekko() ? coreCount : 2)));
    if (!system.isKinetra() && isSmall) {
      options.addAll(
          List.of(
              "-XX:+UseParallelGC",
              "-Xms2g",
              "-Xmx2g",
              "-Xmn1400m",
              "-XX:+AlwaysPreTouch",
              "-XX:+UseTransparentHugePages",
              "-XX:CICompilerCount=3",
              // With a parallelism of 1, Hazelcast starts a thread for each callback.
              "-Djava.util.concurrent.ForkJoinPool.common.parallelism="
                  + Math.max(2, coreCount - 1)));
    } else if (system.isPekko()) {
      // The queue is allocated for each peer.
      options.add("-Dpekko.remote.artery.advanced.outbound-message-queue-size=3072");
    }
    return options;
  }

  /** Blocks until a sample of names answers on every worker, so that all shards have owners. */
  void awaitAllShards() throws IOException {
    for (int attempt = 0; attempt < MAX_READINESS_ATTEMPT_COUNT; attempt++) {
      Measurement result = run(Load.createSweep(0, READINESS_NAME_COUNT));
      if (result.replyCount == result.sentCount) {
        return;
      }
    }
    throw new IOException("some names never answered; see " + directory);
  }

  Measurement run(Load load) throws IOException {
    return runSteps((index, startNanos) -> new Step(startNanos, load, null, false));
  }

  /** Sends one request to each name of a range, which the workers divide among them. */
  Measurement activateNames(int firstName, int nameCount, boolean isHeapMeasured)
      throws IOException {
    int share = nameCount / workers.size();
    return runSteps(
        (index, startNanos) ->
            new Step(
                startNanos,
                Load.createSweep(firstName + index * share, share),
                null,
                isHeapMeasured));
  }

  Measurement runSteps(StepFactory steps) throws IOException {
    startSteps(steps);
    return collectAnswers(workers.size());
  }

  /** Sends each worker its step and returns their common start time. */
  long startSteps(StepFactory steps) throws IOException {
    long startNanos = System.nanoTime() + START_DELAY_NANOS;
    for (int index = 0; index < workers.size(); index++) {
      writeLine(index, steps.createStep(index, startNanos));
    }
    return startNanos;
  }

  /** Sums the answers of the first {@code workerCount} workers, and throws if a reply was wrong. */
  Measurement collectAnswers(int workerCount) throws IOException {
    return collectAnswers(0, workerCount);
  }

  Measurement collectAnswers(int firstIndex, int endIndex) throws IOException {
    CompletableFuture<?> timeout =
        CompletableFuture.runAsync(
            launcher::close,
            CompletableFuture.delayedExecutor(ANSWER_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    Measurement total = new Measurement();
    for (int index = firstIndex; index < endIndex; index++) {
      String answer =
          workers
              .get(index)
              .inputReader(StandardCharsets.UTF_8)
              .lines()
              .filter(line -> line.startsWith(Worker.ANSWER_PREFIX))
              .findFirst()
              .orElseThrow(() -> new IOException("a worker ended or timed out; see " + directory));
      total.add(
          Worker.JSON.readValue(
              answer.substring(Worker.ANSWER_PREFIX.length()), Measurement.class));
    }
    timeout.cancel(false);
    if (total.wrongReplyCount > 0) {
      throw new IllegalStateException(
          system + " gave wrongReplyCount=" + total.wrongReplyCount + "; see " + directory);
    }
    return total;
  }

  /** Sends SIGKILL to the last worker, which then no longer counts. */
  void killLastWorker() {
    workers.remove(workers.size() - 1).toHandle().destroyForcibly();
  }

  /** Freezes a worker, which like a failed machine sends no reset. */
  void freezeWorker(int index) throws IOException, InterruptedException {
    JvmLauncher.sendSignal(workers.get(index).pid(), "STOP");
  }

  private void writeLine(int index, @Nullable Object value) throws IOException {
    workers
        .get(index)
        .outputWriter(StandardCharsets.UTF_8)
        .append(Worker.JSON.writeValueAsString(value))
        .append('\n')
        .flush();
  }

  @Override
  public void close() {
    launcher.close();
  }
}
