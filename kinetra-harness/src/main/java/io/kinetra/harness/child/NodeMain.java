package io.kinetra.harness.child;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.ApplicationLoader;
import io.kinetra.node.CoreHooks;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeBuilder;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.process.ClassArchive;
import io.kinetra.node.socket.CompilerPriority;
import io.kinetra.node.support.DaemonThreads;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.store.JdbcCheckpointStore;
import io.kinetra.trace.NameSample;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.NodeTrace;
import io.kinetra.workload.Instruments;
import io.kinetra.workload.Workload;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One node process of a socket run. It reads a {@link NodePlan} and then {@link ChildCommand}s from
 * its standard input, and exits when that closes.
 */
public final class NodeMain {
  private static final long REPORT_INTERVAL_MILLIS = 100;

  private final NodePlan plan;
  private final NodeClock clock;
  private final StateReporter reporter;
  private final NodeBuilder builder = KinetraNode.builder();
  private final List<LoopTrace> traces = new ArrayList<>();

  /** By core, each of which is a node of the scenario. */
  private final List<Workload> workloads = new ArrayList<>();

  private final NodeExtension extension;
  private final Consumer<ActorSystem> extensionTask;
  private @Nullable KinetraNode node;
  private @Nullable Long scenarioStartNanos;
  private volatile boolean isStopRequested;
  private boolean usesStore;

  private NodeMain(NodePlan plan, PrintStream output)
      throws IOException, ReflectiveOperationException {
    this.plan = plan;
    Scenario scenario = ScenarioReader.readText(plan.scenarioText(), NodeConfig.ALL_KEYS);
    FaultTimeline timeline = InjectedFaults.select(scenario, FaultTimeline.resolve(scenario));
    NodeAddresses addresses = new NodeAddresses(plan.addresses().toArray(new NodeAddress[0]));
    clock =
        new NodeClock(
            timeline,
            plan.node(),
            plan.originNanos(),
            SeededRandom.deriveSeed(plan.node(), plan.processIndex()));
    reporter = new StateReporter(output, clock);
    for (int core = 0; core < scenario.cluster().getCore(plan.node()).count(); core++) {
      addCore(core, scenario, timeline, addresses);
    }
    builder.addEventSink(Channel.CONTROL, reporter);
    configureNode(scenario);
    extension =
        plan.extensionClassName().isEmpty()
            ? (unusedBuilder, unusedPlan, unusedAddresses, unusedNotes) -> system -> {}
            : Class.forName(plan.extensionClassName())
                .asSubclass(NodeExtension.class)
                .getConstructor()
                .newInstance();
    extensionTask = extension.install(builder, plan, addresses, reporter::printNote);
  }

  public static void main(String[] arguments) {
    // Applications may print, and must not disturb the reports.
    PrintStream output = System.out;
    System.setOut(System.err);
    CompilerPriority.lowerForStart();
    ClassArchive.scheduleCreation();
    try (BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
      NodeMain process = new NodeMain(NodePlan.decode(input.readLine()), output);
      if (process.plan.processIndex() > 0) {
        WarmUp.runThrowawayNode();
      }
      process.startReporting();
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] fields = line.split(" ", -1);
        process.execute(ChildCommand.valueOf(fields[0]), Long.parseLong(fields[1]));
      }
    } catch (IOException | ReflectiveOperationException | RuntimeException e) {
      haltAfterFailure(e);
    }
    Runtime.getRuntime().halt(0);
  }

  private static void haltAfterFailure(@Nullable Throwable failure) {
    LoggerFactory.getLogger(NodeMain.class).error("The node process failed", failure);
    Runtime.getRuntime().halt(1);
  }

  private void addCore(int core, Scenario scenario, FaultTimeline timeline, NodeAddresses addresses)
      throws IOException {
    int coreNode = plan.node() + core;
    NameSample sample = NameSample.forProcesses(scenario);
    CoreHooks hooks = builder.getHooks(core);
    List<LoopTrace> coreTraces = new ArrayList<>();
    for (Channel channel : Channel.values()) {
      LoopTrace trace = new LoopTrace(plan, coreNode, channel, addresses, clock, sample);
      coreTraces.add(trace);
      hooks.addObserver(channel, trace);
      hooks.addEventSink(channel, trace.getEvents());
    }
    traces.addAll(coreTraces);
    NodeTrace dataEvents = coreTraces.get(Channel.DATA.ordinal()).getEvents();
    hooks.addObserver(Channel.DATA, reporter.createDataObserver());
    hooks.addEventSink(Channel.CONTROL, dataEvents.getRecentViews());
    workloads.add(
        new Workload(
            scenario,
            coreNode,
            plan.processIndex(),
            Instruments.create(dataEvents, sample, false)));
    FaultInjector.Environment environment =
        createFaultEnvironment(coreNode, scenario, timeline, addresses);
    if (environment != null) {
      hooks.setInboundDecorator(
          (channel, next) ->
              new FaultInjector(environment, channel, coreTraces.get(channel.ordinal()), next));
    }
  }

  private void configureNode(Scenario scenario) throws IOException {
    List<String> seeds = plan.addresses().stream().map(NodeAddress::toString).toList();
    builder
        .bind(seeds.get(plan.node()))
        .seeds(scenario.cluster().listSeedNodes().mapToObj(seeds::get).toList())
        .machine("machine-" + scenario.cluster().getMachine(plan.node()))
        .zone(scenario.cluster().getZoneLabel(plan.node()))
        .roles(scenario.cluster().getRoles(plan.node()))
        .keyFile(plan.files().keyFile())
        .config(scenario.config().with(NodeConfig.CORES, Integer.toString(workloads.size())))
        .dataDirectory(plan.files().getDataDirectory(plan.node()))
        .recordingDirectory(plan.files().getRecordingDirectory(plan.node()))
        .clock(clock)
        .wallClock(clock::getWallClockMillis)
        .addApplication(
            scenario.cluster().layout().hasSerialKinds()
                ? workloads.get(0)
                : this::addWorkloadToEachCore);
    usesStore = scenario.workload().needsStore();
    if (usesStore) {
      String url = System.getenv(JdbcCheckpointStore.URL_VARIABLE);
      builder.addApplication(
          url == null
              ? JdbcCheckpointStore.openEmbedded(plan.files().getStoreFile())
              : JdbcCheckpointStore.open(url));
    }
    ApplicationLoader.loadApplications(plan.applicationJars()).forEach(builder::addApplication);
  }

  private void addWorkloadToEachCore(ApplicationBuilder application) {
    Iterator<Workload> remaining = workloads.iterator();
    application.addToEachCore(core -> remaining.next().configure(core));
  }

  /** Returns null if no fault needs an injector. */
  private FaultInjector.@Nullable Environment createFaultEnvironment(
      int coreNode, Scenario scenario, FaultTimeline timeline, NodeAddresses addresses)
      throws IOException {
    boolean isEverSlow =
        timeline.events().stream()
            .anyMatch(
                event ->
                    event instanceof TimelineEvent.SetCpuFactor slow && slow.node() == plan.node());
    if (isEverSlow || !timeline.networkFaults().isEmpty()) {
      SharedBandwidth bandwidth =
          InjectedFaults.hasBandwidthLimit(timeline)
              ? new SharedBandwidth(
                  plan.files().getBandwidthFile(),
                  scenario.cluster(),
                  scenario.network().queueBytes())
              : null;
      return new FaultInjector.Environment(timeline, coreNode, addresses, clock, bandwidth);
    }
    return null;
  }

  private void startReporting() {
    reporter.advanceTo(NodeReport.Stage.LOADED);
    var unused =
        Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("reporter"))
            .scheduleWithFixedDelay(
                reporter::printIfChanged, 0, REPORT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void execute(ChildCommand command, long argument) throws IOException {
    switch (command) {
      case START -> startNode();
      case INITIALIZE -> getNode().initialize();
      case REGISTER -> registerNames();
      case SCHEDULE -> {
        clock.schedule(argument);
        scenarioStartNanos = argument;
        startLoadIfScheduled();
      }
      case RECOVER, RECOVER_OR_INITIALIZE ->
          recover(argument, command == ChildCommand.RECOVER_OR_INITIALIZE);
      case DRAIN -> {
        isStopRequested = true;
        var unused = argument == 0 ? getNode().drain() : getNode().forceDrain();
      }
      case FINISH -> {
        isStopRequested = true;
        getNode().close();
      }
    }
  }

  private void registerNames() {
    AtomicInteger remainingCount = new AtomicInteger(workloads.size());
    Runnable onDone =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            reporter.advanceTo(NodeReport.Stage.REGISTERED);
          }
        };
    runOnEachCore((workload, system) -> workload.registerNames(system, onDone));
  }

  /** Reads the node's status as an operator does, and runs the command that it names. */
  private void recover(long tokenFloor, boolean mayInitialize) {
    String advice = getNode().getStatus().blocker();
    if (advice.contains("cluster recover")) {
      getNode().recover(getNode().listMissingMembers(), tokenFloor);
    } else if (advice.contains("cluster init") && mayInitialize) {
      getNode().initialize(tokenFloor);
      if (usesStore) {
        DaemonThreads.createFactory("operator").newThread(this::acceptStore).start();
      }
    }
  }

  /** The store belongs to the run's lost cluster, so its operator confirms the new one. */
  private void acceptStore() {
    try {
      getNode().awaitReady(Duration.ofMinutes(1));
      getNode().acceptStore();
    } catch (IOException | InterruptedException | TimeoutException e) {
      throw new IllegalStateException("cannot accept the store after the founding", e);
    }
  }

  private void startNode() throws IOException {
    node = builder.start();
    extension.onStart(node);
    reporter.advanceTo(NodeReport.Stage.STARTED);
    var unused =
        node.getTermination().whenComplete((result, failure) -> handleTermination(failure));
    startLoadIfScheduled();
  }

  private void startLoadIfScheduled() {
    if (node != null && scenarioStartNanos != null) {
      long originNanos = clock.toNodeTime(scenarioStartNanos);
      runOnEachCore(
          (workload, system) -> {
            workload.start(system, originNanos);
            if (workload.equals(workloads.get(0))) {
              extensionTask.accept(system);
            }
          });
    }
  }

  private void handleTermination(@Nullable Throwable failure) {
    if (!isStopRequested) {
      haltAfterFailure(failure);
    }
    workloads.forEach(workload -> workload.flush(clock.getAsLong()));
    try {
      for (LoopTrace trace : traces) {
        trace.close();
      }
    } catch (IOException e) {
      haltAfterFailure(e);
    }
    if (failure != null) {
      haltAfterFailure(failure);
    }
    reporter.advanceTo(NodeReport.Stage.STOPPED);
  }

  private void runOnEachCore(BiConsumer<Workload, ActorSystem> task) {
    for (int core = 0; core < workloads.size(); core++) {
      Workload workload = workloads.get(core);
      if (!getNode().execute(core, system -> task.accept(workload, system))) {
        throw new IllegalStateException("the data loop refused a task of the run");
      }
    }
  }

  private KinetraNode getNode() {
    return Objects.requireNonNull(node, "the node has not started");
  }
}
