package io.kinetra.harness;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.config.BadInputException;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.harness.child.ChildCommand;
import io.kinetra.harness.child.InjectedFaults;
import io.kinetra.harness.child.NodeExtension;
import io.kinetra.harness.child.NodePlan;
import io.kinetra.harness.child.RunFiles;
import io.kinetra.harness.hosts.Coordination;
import io.kinetra.harness.hosts.HostExchange;
import io.kinetra.harness.hosts.HostList;
import io.kinetra.harness.hosts.OutputGatherer;
import io.kinetra.harness.hosts.Phase;
import io.kinetra.harness.hosts.SingleHost;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.RelaySpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioWriter;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.trace.CheckSettings;
import io.kinetra.trace.NameSample;
import io.kinetra.trace.RunDirectory;
import io.kinetra.trace.RunManifest;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** This host's part of one run of a scenario on real processes. */
public final class SocketRun {
  private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(30);

  /**
   * What a run leaves behind.
   *
   * @param directories the output to check, which contains that of the hosts it gathered from
   * @param hostCount the number of hosts whose output that is
   * @param failures node processes that ended although the scenario did not end them
   */
  public record Result(List<Path> directories, int hostCount, List<String> failures) {}

  private final Scenario scenario;
  private final FaultTimeline timeline;
  private final SocketSettings settings;
  private final RunListener listener;
  private final String scenarioText;
  private final List<NodeAddress> addresses;
  private final RunFiles files;
  private final int hostIndex;
  private final long createdNanos = System.nanoTime();

  /** Plans the run; throws {@link BadInputException} if the run is impossible. */
  public SocketRun(Scenario scenario, SocketSettings settings, RunListener listener)
      throws IOException {
    rejectSimulatorFeatures(scenario);
    this.scenario = scenario;
    this.timeline = FaultTimeline.resolve(scenario);
    this.settings = settings;
    this.listener = listener;
    RunPlanner.validate(scenario, timeline, settings);
    scenarioText = ScenarioWriter.write(scenario);
    addresses = RunPlanner.assignAddresses(scenario.cluster(), settings.hosts());
    files = RunPlanner.chooseFiles(settings);
    hostIndex = settings.hosts() == null ? 0 : settings.hosts().ownIndex();
  }

  /** Runs the scenario to its end. No process outlives this call. */
  public Result execute() throws IOException, InterruptedException {
    KeyRing keys = KeyRing.read(files.keyFile());
    List<String> failures;
    try (Coordination coordination = connect(keys)) {
      try {
        failures = runNodes(coordination);
      } catch (IOException | RuntimeException e) {
        coordination.report(Phase.FAILED);
        throw e;
      }
    }
    Files.deleteIfExists(files.getBandwidthFile());
    if (!files.dataRoot().equals(files.outputDirectory())) {
      FileTrees.copy(
          files.dataRoot().resolve(RunFiles.RECORDINGS),
          files.outputDirectory().resolve(RunFiles.RECORDINGS));
    }
    int hostCount = 1 + gatherOutput(keys);
    return new Result(List.of(files.outputDirectory()), hostCount, failures);
  }

  private static void rejectSimulatorFeatures(Scenario scenario) {
    for (Fault fault : scenario.faults()) {
      FaultEffect effect = fault.effect();
      if (effect instanceof FaultEffect.Wire
          || effect instanceof FaultEffect.MaxPause
          || effect instanceof FaultEffect.StoreStall
          || effect instanceof FaultEffect.StoreFailure
          || effect instanceof FaultEffect.StoreRollback
          || effect instanceof FaultEffect.AcceptLost
          || effect instanceof FaultEffect.ReadOnlyDisk
          || effect instanceof FaultEffect.SlowHandler) {
        throw new BadInputException(
            "faults of type " + effect.getType() + " run only in the simulator");
      }
      if (effect instanceof FaultEffect.Leave leave && leave.timeoutNanos() != Fault.UNBOUNDED) {
        throw new BadInputException("the timeout of a leave runs only in the simulator");
      }
    }
    RelaySpec relay = scenario.workload().relay();
    if (relay != null && relay.isParallel()) {
      throw new BadInputException("workload.relay.parallel=true runs only in the simulator");
    }
    if (scenario.workload().inputs() != null) {
      throw new BadInputException("workload.inputs runs only in the simulator");
    }
    if (scenario.workload().transfers() != null) {
      throw new BadInputException("workload.transfers runs only in the simulator");
    }
    if (scenario.workload().accounts() != null) {
      throw new BadInputException("workload.accounts runs only in the simulator");
    }
    if (scenario.workload().alarm() != null) {
      throw new BadInputException("workload.alarm runs only in the simulator");
    }
  }

  private Coordination connect(KeyRing keys) throws IOException, InterruptedException {
    HostList hosts = settings.hosts();
    if (hosts == null || hosts.getHostCount() == 1) {
      return new SingleHost();
    }
    listener.onProgress("host " + hostIndex + " of " + hosts.getHostCount() + " is connecting");
    long fingerprint = Hashing.komihash5_0().hashCharsToLong(scenarioText + addresses);
    return HostExchange.connect(hosts, keys, fingerprint, settings.startupTimeout());
  }

  private List<String> runNodes(Coordination coordination)
      throws IOException, InterruptedException {
    boolean isInProgress = coordination.getStartNanos() != Coordination.UNDECIDED;
    if (isInProgress) {
      listener.onProgress("joining a run in progress");
      RunPlanner.keepEarlierTrace(files);
    } else {
      RunPlanner.resetFiles(files);
    }
    RunDirectory directory =
        RunDirectory.create(files.outputDirectory(), createManifest(coordination));
    Files.writeString(files.outputDirectory().resolve(ScenarioWriter.FILE_NAME), scenarioText);
    long cpuNanos;
    List<String> failures;
    try (RunJournal journal = new RunJournal(directory, hostIndex, coordination, listener);
        JvmLauncher launcher = new JvmLauncher();
        MachineProfile profile = new MachineProfile(files.outputDirectory())) {
      List<NodeSlot> slots = createSlots(coordination, launcher, journal, profile, isInProgress);
      Startup startup = new Startup(scenario, settings, files, coordination, slots, listener);
      startup.loadProcesses();
      if (!isInProgress) {
        startup.prepareCluster();
      }
      journal.schedule(scenario, timeline);
      announceStart(journal);
      long fromNanos = isInProgress ? journal.getScenarioNanos() : 0;
      for (NodeSlot slot : slots) {
        if (isInProgress) {
          slot.start();
        } else {
          slot.send(ChildCommand.SCHEDULE, journal.getStartNanos());
          slot.copyDisk();
        }
      }
      cpuNanos = new TimelinePlayer(scenario, timeline, fromNanos, slots, journal, listener).play();
      finishNodes(slots, journal);
      failures = journal.getFailures();
    }
    directory.writeManifest(
        createManifest(coordination)
            .withUsage((System.nanoTime() - createdNanos) / 1e9, cpuNanos / 1e9));
    return failures;
  }

  private List<NodeSlot> createSlots(
      Coordination coordination,
      JvmLauncher launcher,
      RunJournal journal,
      MachineProfile profile,
      boolean isInProgress) {
    Class<? extends NodeExtension> extension = settings.extension();
    NodeSlot.Spawner spawner =
        (node, processIndex) ->
            new NodeProcess(
                launcher,
                JvmLauncher.chooseNodeOptions(
                    scenario.cluster().nodeCount()
                        / (settings.hosts() == null ? 1 : settings.hosts().getHostCount()),
                    Stream.concat(
                            JvmLauncher.chooseCoreOptions(scenario.cluster().getCore(node).count())
                                .stream(),
                            settings.jvmOptions().stream())
                        .toList()),
                new NodePlan(
                    scenarioText,
                    addresses,
                    node,
                    processIndex,
                    coordination.getOriginNanos(),
                    files,
                    settings.datagramDetail(),
                    settings.applicationJars(),
                    extension == null ? "" : extension.getName()));
    long scenarioNanos = journal.getScenarioNanos();
    return listLocalNodes()
        .filter(node -> scenario.cluster().getCore(node).index() == 0)
        .mapToObj(
            node ->
                new NodeSlot(
                    node,
                    scenario.cluster().getCore(node).count(),
                    isInProgress ? countEarlierProcesses(node, scenarioNanos) : 0,
                    files,
                    (index, processIndex) -> profile.addProcess(spawner.spawn(index, processIndex)),
                    journal))
        .toList();
  }

  /**
   * Returns how many processes of {@code node} the predecessors of a host that joins late started.
   */
  private int countEarlierProcesses(int node, long scenarioNanos) {
    int processCount = 0;
    int restartCount = 0;
    for (TimelineEvent event : timeline.events()) {
      if (event instanceof TimelineEvent.OnNode step
          && step.node() == node
          && step.timeNanos() <= scenarioNanos) {
        if (step instanceof TimelineEvent.Restart restart && !restart.isExternal()) {
          restartCount++;
        } else if (step instanceof TimelineEvent.Crash crash && crash.isExternal()) {
          processCount += 1 + restartCount;
          restartCount = 0;
        }
      }
    }
    return processCount == 0 ? 1 + restartCount : processCount;
  }

  private IntStream listLocalNodes() {
    HostList hosts = settings.hosts();
    return IntStream.range(0, addresses.size())
        .filter(node -> hosts == null || hosts.getHost(scenario.cluster(), node) == hostIndex);
  }

  private void announceStart(RunJournal journal) throws IOException {
    Instant startTime =
        Instant.now().minusNanos(journal.getScenarioNanos()).truncatedTo(ChronoUnit.MILLIS);
    String unixTime = BigDecimal.valueOf(startTime.toEpochMilli(), 3).toPlainString();
    Files.writeString(files.outputDirectory().resolve("start-time"), unixTime + "\n");
    listener.onProgress("scenario time 0 is " + startTime + " (Unix time " + unixTime + ")");
  }

  private static void finishNodes(List<NodeSlot> slots, RunJournal journal)
      throws InterruptedException {
    slots.forEach(NodeSlot::beginFinish);
    long startNanos = System.nanoTime();
    for (NodeSlot slot : slots) {
      while (!slot.isFinished() && System.nanoTime() - startNanos < FINISH_TIMEOUT.toNanos()) {
        Thread.sleep(10);
      }
      if (!slot.isFinished()) {
        journal.recordFailure(
            slot.getNode(), "did not stop within " + FINISH_TIMEOUT.toSeconds() + " s");
      }
    }
  }

  private RunManifest createManifest(Coordination coordination) {
    boolean isExclusive = scenario.config().get(ControlConfig.POLICY) == OwnershipPolicy.EXCLUSIVE;
    return RunManifest.of(
            scenario.name(),
            RunManifest.SOCKETS,
            scenario.seed(),
            addresses.size(),
            scenario.cluster().machineCount(),
            isExclusive)
        .withNetwork(
            scenario.network().lossRate(), InjectedFaults.getBaseDelayNanos(scenario.network()))
        .withChecks(
            CheckSettings.of(scenario, NameSample.forProcesses(scenario))
                .withLocalNodes(listLocalNodes().min().orElse(0), (int) listLocalNodes().count()))
        .withHost(hostIndex, 0, coordination.getClockErrorNanos());
  }

  /** Returns the number of other hosts whose output this one has fetched. */
  private int gatherOutput(KeyRing keys) throws IOException, InterruptedException {
    HostList hosts = settings.hosts();
    if (hosts == null || settings.gatherHost() == SocketSettings.NO_GATHERING) {
      return 0;
    }
    OutputGatherer gatherer = new OutputGatherer(hosts, keys, listener::onProgress);
    if (settings.gatherHost() == hostIndex) {
      listener.onProgress("gathering the output of the other hosts");
      return gatherer.gather(files.outputDirectory().resolve(RunFiles.HOSTS));
    }
    gatherer.serve(
        files.outputDirectory(),
        List.of(
            RunFiles.MANIFEST, RunFiles.TRACE, RunFiles.LOGS, RunFiles.RECORDINGS, RunFiles.HOSTS));
    return 0;
  }
}
