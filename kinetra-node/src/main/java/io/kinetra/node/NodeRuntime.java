package io.kinetra.node;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.NodeEnvironment;
import io.kinetra.api.Service;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.CoreCatalogs;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.control.recovery.MissingMembers;
import io.kinetra.core.control.recovery.StoredState;
import io.kinetra.core.data.migration.DrainBarrier;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.admin.AdminServer;
import io.kinetra.node.admin.FileTransfer;
import io.kinetra.node.log.LogQueue;
import io.kinetra.node.loop.CoreGroup;
import io.kinetra.node.loop.LoopWatchdog;
import io.kinetra.node.security.KeyFileWatcher;
import io.kinetra.node.storage.DataDirectory;
import io.kinetra.node.support.DaemonThreads;
import io.kinetra.node.support.Release;
import io.kinetra.node.witness.NoticeSource;
import io.kinetra.recording.Recorder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns one node: what its {@link CoreRuntime cores} share, their drain, and the release of all. */
final class NodeRuntime {
  private static final Logger LOGGER = LoggerFactory.getLogger(KinetraNode.class);
  private static final long LOOP_JOIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int RECORDER_CLOSE_TIMEOUT_SECONDS = 2;
  private static final long ADMIN_EXPIRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  final NodeSettings settings;
  final Config config;
  final LongSupplier clock;
  final AdminServer adminServer;
  final List<Service> services;
  final List<CoreRuntime> cores;

  /**
   * It runs the serial kinds and the embedding program's calls, and takes the operator's commands.
   */
  final CoreRuntime firstCore;

  final CoreGroup coreGroup;
  final ApplicationCatalog catalog;
  final FailureMonitor failures = new FailureMonitor();
  final BlockerLog blockerLog;
  final RestartReservation restartReservation;
  final List<Supplier<CompletableFuture<?>>> drainTasks = new CopyOnWriteArrayList<>();

  /** Completes when the node is to stop: normally for a close or a completed drain. */
  final CompletableFuture<@Nullable Void> stopRequest = new CompletableFuture<>();

  /** Completes like {@link #stopRequest}, after everything has been released. */
  final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();

  private final FinalStateManager finalStates = new FinalStateManager();

  private final AtomicInteger leftCount = new AtomicInteger();
  private boolean hasBeenMember;

  /** Why the node drains by itself, after which it ends with a failure so that it is restarted. */
  private volatile @Nullable Throwable drainCause;

  private volatile long serviceClusterId;

  final StoreIdCheck storeIds;
  private final @Nullable OwnStoreMonitor storeMonitor;
  private final StoreFloorReader storeFloors;
  final NodeResources resources;
  final LogQueue logQueue;
  final DrainMonitor drainMonitor;
  final DrainBarrier drainBarrier;
  final @Nullable DataDirectory dataDirectory;
  final ExecutorService recorderThread;
  final NoticeSource exitNotice;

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
    int coreCount = config.get(NodeConfig.CORES);
    drainBarrier = new DrainBarrier(coreCount, new BarrierOutput(), drainMonitor);
    List<ApplicationCatalog> catalogs =
        CoreCatalogs.create(builder.applications, coreCount, this::executeOnFirstCore);
    catalog = catalogs.get(0);
    logQueue = resources.register(new LogQueue());
    dataDirectory =
        builder.dataDirectory == null
            ? null
            : resources.register(new DataDirectory(builder.dataDirectory));
    // Without a version, an earlier process may have run another release.
    if (builder.dataDirectory != null && !catalog.getVersion().isEmpty()) {
      resources.register(
          failures.openHistory(builder.dataDirectory, catalog.getVersion(), Clock.systemUTC()));
    }
    byte[] hint = dataDirectory == null ? new byte[0] : dataDirectory.readHint();
    services = catalogs.stream().flatMap(part -> part.getServices().stream()).distinct().toList();
    storeIds = new StoreIdCheck(catalog.findStore(), dataDirectory, this::drainAndFail);
    storeMonitor = catalog.fencedStores.needsMonitor() ? new OwnStoreMonitor(storeIds) : null;
    catalogs.forEach(
        part -> part.setStoreGuard(Objects.requireNonNullElse(storeMonitor, storeIds)));
    storeFloors =
        new StoreFloorReader(
            catalog.findStore(), () -> serviceClusterId == 0 && !stopRequest.isDone());
    blockerLog = new BlockerLog(settings, storeFloors);
    startServices(builder, hint);
    new StoreEpochMonitor(catalog.fencedStores, storeIds, dataDirectory).checkBeforeJoin();
    recorderThread = Executors.newSingleThreadExecutor(DaemonThreads.createFactory("recorder"));
    resources.registerExecutor(recorderThread, RECORDER_CLOSE_TIMEOUT_SECONDS);
    adminServer = resources.register(new AdminServer(settings.bindAddress(), settings.keyRing()));
    ExecutorService effectExecutor =
        Executors.newCachedThreadPool(DaemonThreads.createFactory("effect"));
    coreGroup = new CoreGroup(coreCount, effectExecutor);
    exitNotice =
        resources.register(
            NoticeSource.register(settings.identity().address(), coreCount, settings.keyRing()));
    List<CoreRuntime> created = new ArrayList<>();
    for (int index = 0; index < coreCount; index++) {
      CoreRuntime first = index == 0 ? null : created.get(0);
      created.add(
          new CoreRuntime(this, builder, new Core(index, coreCount), catalogs.get(index), first));
    }
    cores = List.copyOf(created);
    firstCore = cores.get(0);
    // Effects that the last actors started, such as a final checkpoint, get time to finish.
    resources.registerExecutor(effectExecutor, 5);
  }

  /** While the queue is full, a dead letter of another core is only counted. */
  private void executeOnFirstCore(Consumer<ActorSystem> task, boolean isDroppable) {
    if (isDroppable) {
      boolean unused = firstCore.data.offerTask(task);
    } else {
      firstCore.data.submitTask(task);
    }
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
            settings.seeds().getAddresses().stream().map(NodeAddress::toString).toList(),
            new NodeDirectory(this));
    for (Service service : services) {
      service.start(environment);
      resources.register(() -> service.stop(environment));
    }
    storeIds.checkBeforeJoin();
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
    List<String> serialKinds =
        catalog.getKinds().stream()
            .filter(kind -> !kind.isParallel())
            .map(ActorKind::name)
            .toList();
    if (cores.size() > 1 && !serialKinds.isEmpty()) {
      LOGGER.warn(
          "Kinds {} use one of node.cores={}, because they lack withParallelExecution()",
          serialKinds,
          cores.size());
    }
    cores.forEach(CoreRuntime::start);
    Thread supervisor = new Thread(this::awaitStopRequest, "kinetra-node");
    // This thread keeps the JVM alive for as long as the node runs.
    supervisor.setDaemon(false);
    supervisor.start();
  }

  /** File reads and DNS lookups can block, so they do not share the watchdog's thread. */
  private void schedulePeriodicTasks() {
    for (CoreRuntime core : cores) {
      ScheduledExecutorService monitor = resources.createScheduler("monitor");
      scheduleTask(
          monitor,
          core::superviseDataLoop,
          config.get(NodeConfig.BLOCKED_LOOP_THRESHOLD) / LoopWatchdog.CHECKS_PER_THRESHOLD);
      if (core.equals(firstCore)) {
        scheduleTask(monitor, adminServer::closeExpiredConnections, ADMIN_EXPIRY_INTERVAL_NANOS);
      }
    }
    scheduleTask(
        resources.createScheduler("blockers"), this::checkBlocker, BlockerLog.CHECK_INTERVAL_NANOS);
    scheduleTask(
        resources.createScheduler("store"),
        () -> {
          storeIds.recheckReplacedStore();
          cores.forEach(core -> core.storeEpochs.recheckRefusal());
        },
        BlockerLog.CHECK_INTERVAL_NANOS);
    if (FinalStateManager.hasFiles(cores)) {
      scheduleTask(
          resources.createScheduler("final-states"),
          () -> finalStates.deleteUsedFiles(cores),
          FinalStateManager.CHECK_INTERVAL_NANOS);
    }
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
        firstCore.clusterState.isLeased(clock.getAsLong())
            ? Blocker.NONE
            : firstCore
                .control
                .requestStatus()
                .orTimeout(BlockerLog.CHECK_INTERVAL_NANOS, TimeUnit.NANOSECONDS)
                .handle((status, failure) -> status == null ? Blocker.NONE : status.blocker())
                .join());
  }

  private static void scheduleTask(
      ScheduledExecutorService scheduler, Runnable task, long intervalNanos) {
    var unused =
        scheduler.scheduleWithFixedDelay(task, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
  }

  void sendRecordings(String argument, OutputStream response) throws IOException {
    Recorder recorder = firstCore.recorder;
    if (recorder == null) {
      throw new IOException(
          "the node does not record: it needs a data directory and recording.enabled=true");
    }
    List<Path> files = new ArrayList<>();
    for (CoreRuntime core : cores) {
      files.addAll(Objects.requireNonNull(core.recorder).selectSegments(argument));
    }
    // An earlier process may have had more cores.
    for (int index = cores.size(); index < Core.MAX_COUNT; index++) {
      Path directory =
          CoreRuntime.resolveDirectory(recorder.getDirectory(), new Core(index, Core.MAX_COUNT));
      if (Files.isDirectory(directory)) {
        files.addAll(recorder.selectSegments(directory, argument));
      }
    }
    FileTransfer.send(recorder.getDirectory(), files, response);
  }

  private void refreshSeeds() {
    if (settings.seeds().refresh()) {
      submitToAllCores(new ControlCommand.UpdateSeeds(settings.seeds().getAddresses()));
    }
  }

  StateCommands createStateCommands() {
    return new StateCommands(catalog, () -> firstCore.clusterState, this::submitCommand);
  }

  void submitCommand(ControlCommand command) {
    firstCore.control.submitCommand(command);
  }

  private void submitToAllCores(ControlCommand command) {
    cores.forEach(core -> core.control.submitCommand(command));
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
    return firstCore.clusterState.isLeased(clock.getAsLong())
        ? CompletableFuture.completedFuture(new MissingMembers(NodeAddress.NONE, List.of()))
        : firstCore.control.requestMissingMembers();
  }

  void recover(List<NodeAddress> deadAddresses, long tokenFloor) {
    ControlCommand declaration = new ControlCommand.DeclareDead(deadAddresses);
    submitCommand(new ControlCommand.RaiseTokenFloor(tokenFloor));
    var unused =
        storeFloors
            .readForRecovery()
            .thenApply(storeFloor -> new ControlCommand.Recover(Math.max(tokenFloor, storeFloor)))
            .thenAccept(
                recovery -> firstCore.control.submitCommands(List.of(declaration, recovery)));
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
                    forceCoreDrains();
                  } else {
                    cores.forEach(core -> core.submitDrain(/* isForced= */ false));
                  }
                });
  }

  private void forceCoreDrains() {
    drainBarrier.force();
    cores.forEach(core -> core.submitDrain(/* isForced= */ true));
  }

  /** Returns whether a drain has been announced or started, which no view need show yet. */
  boolean isDrainPending() {
    return restartReservation.isHeld() || drainMonitor.isDraining();
  }

  void drainAndFail(Throwable failure) {
    if (drainCause == null) {
      drainCause = failure;
      LOGGER.warn("The node drains, because {}", failure.getMessage());
      var unused = startDrain(/* isForced= */ true, stopRequest);
    }
  }

  List<String> listServiceProblems() {
    List<String> problems =
        Stream.concat(
                services.stream().map(Service::findProblem),
                Stream.of(
                    storeIds.findProblem(),
                    storeMonitor == null ? null : storeMonitor.findProblem()))
            .filter(Objects::nonNull)
            .toList();
    return cores.stream()
        .flatMap(core -> core.storeEpochs.addProblem(problems).stream())
        .distinct()
        .toList();
  }

  boolean isReady() {
    long nowNanos = clock.getAsLong();
    for (CoreRuntime core : cores) {
      if (!core.isReady(nowNanos)) {
        return false;
      }
    }
    return !drainMonitor.isDraining() && !stopRequest.isDone();
  }

  boolean isLeased() {
    long nowNanos = clock.getAsLong();
    for (CoreRuntime core : cores) {
      if (!core.clusterState.isLeased(nowNanos)) {
        return false;
      }
    }
    return true;
  }

  boolean isLoopThread() {
    return cores.stream().anyMatch(CoreRuntime::isLoopThread);
  }

  /**
   * Runs on each core's control loop, before its data loop can start an effect in {@code state}.
   */
  synchronized void handleClusterState(ClusterState state) {
    hasBeenMember |= state.isMember();
    if (state.isMember() || (!hasBeenMember && state.clusterId() != 0)) {
      serviceClusterId = state.clusterId();
    }
    storeIds.handleView(state.view());
  }

  void handleLeft(int coreIndex) {
    drainBarrier.markLeft(coreIndex);
    if (leftCount.incrementAndGet() == cores.size()) {
      drainMonitor.handleLeft();
    }
  }

  boolean hasLeft() {
    return leftCount.get() == cores.size();
  }

  private void awaitStopRequest() {
    Throwable failure =
        stopRequest.handle((unused, cause) -> cause == null ? drainCause : cause).join();
    cores.forEach(CoreRuntime::stop);
    long deadlineNanos = System.nanoTime() + LOOP_JOIN_TIMEOUT_NANOS;
    try {
      for (CoreRuntime core : cores) {
        core.awaitStop(
            Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime())));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (drainMonitor.isDraining()) {
      failure = finalStates.write(cores, failure);
    }
    Throwable droppedSaves = StoreEpochMonitor.findDroppedSaves(cores);
    if (failure == null) {
      failure = droppedSaves;
    } else if (droppedSaves != null) {
      LOGGER.error("{}", droppedSaves.getMessage());
    }
    resources.closeAll();
    String address = settings.identity().address().toString();
    if (failure == null) {
      LOGGER.info("Node {} has {}", address, hasLeft() ? "left the cluster" : "stopped");
      termination.complete(null);
    } else {
      LOGGER.error(
          "Node {} has {}",
          address,
          hasLeft() ? "left the cluster" : "stopped without leaving the cluster",
          failure);
      termination.completeExceptionally(failure);
    }
  }

  private final class BarrierOutput implements DrainBarrier.Cores {
    @Override
    public void forceDrains() {
      forceCoreDrains();
    }

    @Override
    public void allowExit(int coreIndex) {
      cores.get(coreIndex).control.submitCommand(new ControlCommand.AllowExit());
    }
  }
}
