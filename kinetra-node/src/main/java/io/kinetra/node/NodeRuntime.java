package io.kinetra.node;

import io.kinetra.api.NodeEnvironment;
import io.kinetra.api.Service;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.lifecycle.ControlOutput;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.control.recovery.MissingMembers;
import io.kinetra.core.control.recovery.StoredState;
import io.kinetra.core.data.hosting.ExecutorConfig;
import io.kinetra.core.event.CompositeEventSink;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.admin.AdminServer;
import io.kinetra.node.admin.FileTransfer;
import io.kinetra.node.log.LogQueue;
import io.kinetra.node.log.LoggingEventSink;
import io.kinetra.node.loop.ChannelHooks;
import io.kinetra.node.loop.ChannelStack;
import io.kinetra.node.loop.ControlDriver;
import io.kinetra.node.loop.DataDriver;
import io.kinetra.node.loop.LoopWatchdog;
import io.kinetra.node.security.KeyFileWatcher;
import io.kinetra.node.socket.UdpSocket;
import io.kinetra.node.storage.DataDirectory;
import io.kinetra.node.support.DaemonThreads;
import io.kinetra.node.support.Release;
import io.kinetra.recording.Recorder;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the sockets, threads and files of one node: it wires them together and releases them. */
final class NodeRuntime {
  private static final Logger LOGGER = LoggerFactory.getLogger(KinetraNode.class);
  private static final long LOOP_JOIN_TIMEOUT_MILLIS = 2_000;
  private static final int RECORDER_CLOSE_TIMEOUT_SECONDS = 2;
  private static final long ADMIN_EXPIRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_BLOCKED_NANOS = TimeUnit.SECONDS.toNanos(30);

  final NodeSettings settings;
  final NodeIdentity identity;
  final Config config;
  final LongSupplier clock;
  final ChannelStack controlStack;
  final ChannelStack dataStack;
  final ControlDriver control;
  final DataDriver data;
  final LoopWatchdog watchdog;
  final AdminServer adminServer;
  final List<Service> services;
  final ApplicationCatalog catalog;
  final FailureMonitor failures = new FailureMonitor();
  private final DataPortMonitor dataPort = new DataPortMonitor();
  final BlockerLog blockerLog;
  final RestartReservation restartReservation;
  final List<Supplier<CompletableFuture<?>>> drainTasks = new CopyOnWriteArrayList<>();

  /** Completes when the node is to stop: normally for a close or a completed drain. */
  final CompletableFuture<@Nullable Void> stopRequest = new CompletableFuture<>();

  /** Completes like {@link #stopRequest}, after everything has been released. */
  final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();

  volatile ClusterState clusterState = ClusterState.INITIAL;
  volatile boolean hasLeft;

  /** Until then names are refused, because an earlier member's lease may still run. */
  private volatile long readyNanos;

  private int lastGeneration;

  /** Why the node drains by itself, after which it ends with a failure so that it is restarted. */
  private volatile @Nullable Throwable drainCause;

  /** That of {@link #clusterState}, but set before the data loop can start an effect in it. */
  private volatile long serviceClusterId;

  private final StoreIdCheck storeIds;
  private final @Nullable OwnStoreMonitor storeMonitor;
  final StoreEpochMonitor storeEpochs;
  private final StoreFloorReader storeFloors;
  final NodeResources resources;
  private final LogQueue logQueue;
  final DrainMonitor drainMonitor;
  private final @Nullable DataDirectory dataDirectory;
  final @Nullable Recorder recorder;
  private final Thread controlThread;

  static NodeRuntime start(NodeBuilder builder, NodeSettings settings) throws IOException {
    WarmUp.runOncePerProcess();
    NodeResources resources = new NodeResources();
    try {
      NodeRuntime runtime = new NodeRuntime(builder, settings, resources);
      runtime.startThreads();
      runtime.adminServer.start(AdminCommands.create(runtime));
      return runtime;
    } catch (IOException | RuntimeException e) {
      resources.closeAll();
      throw e;
    }
  }

  private NodeRuntime(NodeBuilder builder, NodeSettings settings, NodeResources resources)
      throws IOException {
    this.settings = settings;
    this.resources = resources;
    config = builder.config;
    drainMonitor = new DrainMonitor(stopRequest, config.get(NodeConfig.DRAIN_TIMEOUT));
    clock = builder.clock;
    restartReservation = new RestartReservation(clock);
    catalog = ApplicationCatalog.of(builder.applications);
    logQueue = resources.register(new LogQueue());
    dataDirectory =
        builder.dataDirectory == null
            ? null
            : resources.register(new DataDirectory(builder.dataDirectory));
    byte[] hint = dataDirectory == null ? new byte[0] : dataDirectory.readHint();
    services = catalog.getServices();
    storeIds = new StoreIdCheck(catalog.findStore(), dataDirectory, this::drainAndFail);
    storeMonitor = catalog.fencedStores.needsMonitor() ? new OwnStoreMonitor(storeIds) : null;
    catalog.setStoreGuard(Objects.requireNonNullElse(storeMonitor, storeIds));
    storeEpochs = new StoreEpochMonitor(catalog.fencedStores, storeIds, dataDirectory);
    storeFloors =
        new StoreFloorReader(
            catalog.findStore(), () -> serviceClusterId == 0 && !stopRequest.isDone());
    blockerLog = new BlockerLog(settings, storeFloors);
    startServices(builder, hint);
    storeEpochs.checkBeforeJoin();
    ExecutorService recorderThread =
        Executors.newSingleThreadExecutor(DaemonThreads.createFactory("recorder"));
    resources.registerExecutor(recorderThread, RECORDER_CLOSE_TIMEOUT_SECONDS);
    recorder = builder.createRecorder(recorderThread);
    if (recorder != null) {
      resources.register(recorder);
    }
    adminServer = resources.register(new AdminServer(settings.bindAddress(), settings.keyRing()));
    controlStack = createStack(builder, Channel.CONTROL);
    dataStack = createStack(builder, Channel.DATA);
    identity =
        settings
            .identity()
            .withStoreId(storeIds.getClusterStoreId())
            .withDeployment(
                catalog
                    .createProfile(builder.roles)
                    .withGatewayUrl(builder.gatewayUrl)
                    .withZone(settings.zone()),
                builder.clusterName,
                dataDirectory == null ? 0 : dataDirectory.getLockId(),
                catalog.createContracts());
    data =
        new DataDriver(
            dataStack,
            identity,
            config,
            catalog,
            recorder == null ? ActivationObserver.Factory.NONE : recorder.getActivationObservers(),
            createEffectExecutor(),
            new DataOwner(),
            builder.wallClock,
            clock.getAsLong());
    control =
        new ControlDriver(controlStack, identity, config, hint, new Output(), readControlClock());
    storeEpochs.setProposer(control::submitCommand);
    controlThread = createLoopThread("kinetra-control", control::run);

    watchdog =
        new LoopWatchdog(
            dataStack.getEventLoop(),
            data::getThread,
            data::getRunningActorName,
            config.get(NodeConfig.BLOCKED_LOOP_THRESHOLD));
  }

  private void startServices(NodeBuilder builder, byte[] hint) throws IOException {
    NodeEnvironment environment =
        new NodeEnvironment(
            builder.dataDirectory,
            settings.identity().address().isLoopback(),
            () -> serviceClusterId,
            storeIds::getClusterStoreId,
            StoredState.isFormat1(hint),
            settings.identity().address().toString(),
            settings.seeds().getAddresses().stream().map(NodeAddress::toString).toList());
    for (Service service : services) {
      service.start(environment);
      resources.register(() -> service.stop(environment));
    }
    storeIds.checkBeforeJoin();
  }

  private ChannelStack createStack(NodeBuilder builder, Channel channel) throws IOException {
    UdpSocket socket = resources.register(NodeSockets.openSocket(settings, channel, config));
    NodeAddress address = settings.identity().address();
    ChannelHooks hooks =
        builder.createHooks(
            channel,
            CompositeEventSink.of(
                List.of(
                    new LoggingEventSink(address, logQueue), drainMonitor, dataPort, failures)));
    if (recorder != null) {
      Recorder.Listeners listeners = recorder.attach(channel);
      hooks = hooks.withListeners(listeners.observer(), listeners.events());
    }
    return new ChannelStack(
        address,
        channel,
        socket,
        settings.keyRing(),
        channel == Channel.CONTROL ? this::readControlClock : clock,
        config,
        hooks);
  }

  private long readControlClock() {
    return clock.getAsLong() & -Recorder.CLOCK_RESOLUTION_NANOS;
  }

  /** The data loop limits the calls of each effect, and so the threads. */
  private ExecutorService createEffectExecutor() {
    ExecutorService executor = Executors.newCachedThreadPool(DaemonThreads.createFactory("effect"));
    // Effects that the last actors started, such as a final checkpoint, get time to finish.
    return resources.registerExecutor(executor, 5);
  }

  private interface LoopBody {
    void run() throws IOException;
  }

  /** A loop that fails may have broken its invariants, so the whole node stops as in a crash. */
  private Thread createLoopThread(String name, LoopBody body) {
    Thread thread =
        new Thread(
            () -> {
              try {
                body.run();
              } catch (IOException | RuntimeException | Error e) {
                stopRequest.completeExceptionally(e);
              }
            },
            name);
    thread.setDaemon(true);
    return thread;
  }

  private void startThreads() {
    schedulePeriodicTasks();
    LOGGER.info(
        "Node {} starts Kinetra {} on machine {} with key {} and {} seed addresses",
        settings.identity().address().toString(),
        Release.VERSION,
        settings.machine(),
        settings.keyRing().get().getPrimary(),
        settings.seeds().getAddresses().size());
    controlThread.start();
    data.start();
    Thread supervisor = new Thread(this::awaitStopRequest, "kinetra-node");
    // This thread keeps the JVM alive for as long as the node runs.
    supervisor.setDaemon(false);
    supervisor.start();
  }

  /** File reads and DNS lookups can block, so they do not share the watchdog's thread. */
  private void schedulePeriodicTasks() {
    ScheduledExecutorService monitor = resources.createScheduler("monitor");
    scheduleTask(
        monitor,
        this::superviseDataLoop,
        config.get(NodeConfig.BLOCKED_LOOP_THRESHOLD) / LoopWatchdog.CHECKS_PER_THRESHOLD);
    scheduleTask(monitor, adminServer::closeExpiredConnections, ADMIN_EXPIRY_INTERVAL_NANOS);
    scheduleTask(
        resources.createScheduler("blockers"), this::checkBlocker, BlockerLog.CHECK_INTERVAL_NANOS);
    scheduleTask(
        resources.createScheduler("store"),
        () -> {
          storeIds.recheckReplacedStore();
          storeEpochs.recheckRefusal();
        },
        BlockerLog.CHECK_INTERVAL_NANOS);
    if (settings.keyRing() instanceof KeyFileWatcher watcher) {
      scheduleTask(
          resources.createScheduler("keys"),
          watcher::reload,
          config.get(NodeConfig.KEY_RELOAD_INTERVAL));
    }
    if (settings.seeds().containsNames()) {
      scheduleTask(
          resources.createScheduler("seeds"),
          this::refreshSeeds,
          config.get(NodeConfig.SEED_REFRESH_INTERVAL));
    }
  }

  private void checkBlocker() {
    blockerLog.check(
        clusterState.isLeased(clock.getAsLong())
            ? Blocker.NONE
            : control
                .requestStatus()
                .orTimeout(BlockerLog.CHECK_INTERVAL_NANOS, TimeUnit.NANOSECONDS)
                .handle((status, failure) -> status == null ? Blocker.NONE : status.blocker())
                .join());
  }

  private void superviseDataLoop() {
    watchdog.checkProgress();
    data.supervise();
    if (watchdog.getBlockedNanos()
        >= Math.max(MAX_BLOCKED_NANOS, config.get(ExecutorConfig.HANDLER_TIMEOUT) * 2)) {
      stopRequest.completeExceptionally(
          new IllegalStateException(
              "the data loop has been blocked outside any actor for "
                  + TimeUnit.NANOSECONDS.toSeconds(watchdog.getBlockedNanos())
                  + "s"));
    }
  }

  private static void scheduleTask(
      ScheduledExecutorService scheduler, Runnable task, long intervalNanos) {
    var unused =
        scheduler.scheduleWithFixedDelay(task, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
  }

  void sendRecordings(String argument, OutputStream response) throws IOException {
    if (recorder == null) {
      throw new IOException(
          "the node does not record: it needs a data directory and recording.enabled=true");
    }
    FileTransfer.send(recorder.getDirectory(), recorder.selectSegments(argument), response);
  }

  private void refreshSeeds() {
    if (settings.seeds().refresh()) {
      submitCommand(new ControlCommand.UpdateSeeds(settings.seeds().getAddresses()));
    }
  }

  StateCommands createStateCommands() {
    return new StateCommands(catalog, () -> clusterState, this::submitCommand);
  }

  private void submitCommand(ControlCommand command) {
    control.submitCommand(command);
  }

  /** Founds a cluster, unless a seed that might know one has no address yet. */
  void initialize(long tokenFloor) {
    if (!settings.seeds().getUnresolvedSeeds().isEmpty()) {
      throw new IllegalStateException(
          "cannot found a cluster while seeds "
              + settings.seeds().getUnresolvedSeeds()
              + " have no address");
    }
    submitCommand(new ControlCommand.RaiseTokenFloor(tokenFloor));
    long seedDelayNanos =
        settings.seeds().getPropagationNanos(config.get(NodeConfig.SEED_REFRESH_INTERVAL));
    var unused =
        storeFloors
            .readForFounding()
            .thenApply(
                storeFloor ->
                    new ControlCommand.Initialize(
                        Math.max(tokenFloor, storeFloor),
                        /* isFirstStart= */ false,
                        seedDelayNanos))
            .thenAccept(this::submitCommand);
  }

  /** Returns whom an operator would have to declare dead: nobody while this node holds a lease. */
  CompletableFuture<MissingMembers> requestMissingMembers() {
    return clusterState.isLeased(clock.getAsLong())
        ? CompletableFuture.completedFuture(new MissingMembers(NodeAddress.NONE, List.of()))
        : control.requestMissingMembers();
  }

  void recover(List<NodeAddress> deadAddresses, long tokenFloor) {
    ControlCommand declaration = new ControlCommand.DeclareDead(deadAddresses);
    submitCommand(new ControlCommand.RaiseTokenFloor(tokenFloor));
    var unused =
        storeFloors
            .readForRecovery()
            .thenApply(storeFloor -> new ControlCommand.Recover(Math.max(tokenFloor, storeFloor)))
            .thenAccept(recovery -> control.submitCommands(List.of(declaration, recovery)));
  }

  /** Returns a future that completes like {@code end}, or fails if the node keeps running. */
  CompletableFuture<@Nullable Void> startDrain(
      boolean isForced, CompletableFuture<@Nullable Void> end) {
    return end.applyToEither(
        drainMonitor.start(isForced, () -> submitDrain(isForced)), unused -> null);
  }

  private void submitDrain(boolean isForced) {
    if (stopRequest.isDone()) {
      return;
    }
    var unused =
        CompletableFuture.allOf(
                drainTasks.stream().map(Supplier::get).toArray(CompletableFuture<?>[]::new))
            .orTimeout(1, TimeUnit.SECONDS)
            .whenComplete(
                (result, failure) -> {
                  if (isForced) {
                    submitCommand(new ControlCommand.Drain()); // The data loop may be blocked.
                  }
                  data.submitDrain(isForced, drainMonitor);
                });
  }

  /** Returns whether a drain has been announced or started, which no view need show yet. */
  boolean isDrainPending() {
    return restartReservation.isHeld() || drainMonitor.isDraining();
  }

  private void drainAndFail(Throwable failure) {
    if (drainCause == null) {
      drainCause = failure;
      LOGGER.warn("The node drains, because {}", failure.getMessage());
      var unused = startDrain(/* isForced= */ true, stopRequest);
    }
  }

  List<String> listServiceProblems() {
    return storeEpochs.addProblem(
        Stream.concat(
                services.stream().map(Service::findProblem),
                Stream.of(
                    storeIds.findProblem(),
                    storeMonitor == null ? null : storeMonitor.findProblem()))
            .filter(Objects::nonNull)
            .toList());
  }

  boolean isReady() {
    ClusterState state = clusterState;
    return state.isMember()
        && state.isLeased(clock.getAsLong())
        && clock.getAsLong() >= readyNanos
        && !dataPort.isBlocked()
        && !drainMonitor.isDraining()
        && !state.view().isDraining(state.selfSlot())
        && !stopRequest.isDone();
  }

  boolean isLoopThread() {
    return Thread.currentThread().equals(data.getThread())
        || Thread.currentThread().equals(controlThread);
  }

  private void awaitStopRequest() {
    Throwable failure =
        stopRequest.handle((unused, cause) -> cause == null ? drainCause : cause).join();
    controlStack.getEventLoop().stop();
    dataStack.getEventLoop().stop();
    try {
      controlThread.join(LOOP_JOIN_TIMEOUT_MILLIS);
      data.awaitStop(LOOP_JOIN_TIMEOUT_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    resources.closeAll();
    String address = settings.identity().address().toString();
    if (failure == null) {
      LOGGER.info("Node {} has {}", address, hasLeft ? "left the cluster" : "stopped");
      termination.complete(null);
    } else {
      LOGGER.error(
          "Node {} has {}",
          address,
          hasLeft ? "left the cluster" : "stopped without leaving the cluster",
          failure);
      termination.completeExceptionally(failure);
    }
  }

  private final class DataOwner implements DataDriver.Owner {
    @Override
    public void submitCommands(List<ControlCommand> commands) {
      commands.forEach(dataPort::handleCommand);
      control.submitCommands(commands);
    }

    @Override
    public void fail(Throwable failure) {
      stopRequest.completeExceptionally(failure);
    }

    @Override
    public void drainAndFail(Throwable failure) {
      NodeRuntime.this.drainAndFail(failure);
    }
  }

  private final class Output implements ControlOutput {
    private long hintCount;

    @Override
    public void publish(ClusterState state) {
      serviceClusterId = state.clusterId();
      storeIds.handleView(state.view());
      if (state.isMember() && state.generation() != lastGeneration) {
        // Unless an earlier member continues, the fence may cover all names, as after a recovery.
        boolean isFirst = state.view().getGeneration(state.view().getOldestSlot()) > lastGeneration;
        readyNanos = isFirst ? state.fenceNanos() : readyNanos;
        lastGeneration = state.generation();
      }
      // A caller that sees the new state then queues its task behind it.
      data.submitClusterState(state);
      clusterState = state;
    }

    @Override
    public void storeHint(byte[] hint) {
      ControlCommand confirmation = new ControlCommand.ConfirmHints(++hintCount);
      if (dataDirectory == null) {
        // The next process has another member id, so it answers for nothing that this one accepted.
        submitCommand(confirmation);
      } else {
        dataDirectory.storeHint(hint, () -> submitCommand(confirmation));
      }
    }

    @Override
    public void onLeft() {
      hasLeft = true;
      drainMonitor.handleLeft();
    }
  }
}
