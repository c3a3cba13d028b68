package io.kinetra.node;

import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.control.lifecycle.ControlOutput;
import io.kinetra.core.data.hosting.ExecutorConfig;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.event.CompositeEventSink;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.log.LoggingEventSink;
import io.kinetra.node.loop.ChannelHooks;
import io.kinetra.node.loop.ChannelStack;
import io.kinetra.node.loop.ControlDriver;
import io.kinetra.node.loop.DataDriver;
import io.kinetra.node.loop.LoopWatchdog;
import io.kinetra.node.socket.UdpSocket;
import io.kinetra.node.storage.DataDirectory;
import io.kinetra.node.storage.FinalStateWriter;
import io.kinetra.recording.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of a node: its two loops with their sockets, its directory and its recorder. */
final class CoreRuntime {
  private static final Logger LOGGER = LoggerFactory.getLogger(KinetraNode.class);
  private static final long MAX_BLOCKED_NANOS = TimeUnit.SECONDS.toNanos(30);

  final NodeIdentity identity;
  final ChannelStack controlStack;
  final ChannelStack dataStack;
  final ControlDriver control;
  final DataDriver data;
  final LoopWatchdog watchdog;
  final StoreEpochMonitor storeEpochs;
  final @Nullable Recorder recorder;
  volatile ClusterState clusterState = ClusterState.INITIAL;

  private final NodeRuntime node;
  private final Core core;
  private final LongSupplier clock;
  private final DataPortMonitor dataPort = new DataPortMonitor();
  final @Nullable DataDirectory dataDirectory;
  private final Thread controlThread;

  /** Until then names are refused, because an earlier member's lease may still run. */
  private volatile long readyNanos;

  private int lastGeneration;

  /** Whether the first core has got final states from this one's directory. */
  private boolean hasPassedStates;

  /** {@code firstCore} is null for that core itself. */
  CoreRuntime(
      NodeRuntime node,
      NodeBuilder builder,
      Core core,
      ApplicationCatalog catalog,
      @Nullable CoreRuntime firstCore)
      throws IOException {
    this.node = node;
    this.core = core;
    clock = node.clock;
    dataDirectory =
        core.index() == 0 || builder.dataDirectory == null
            ? node.dataDirectory
            : node.resources.register(
                new DataDirectory(resolveDirectory(builder.dataDirectory, core)));
    storeEpochs = new StoreEpochMonitor(catalog.fencedStores, node.storeIds, dataDirectory);
    recorder = builder.createRecorder(core, node.recorderThread);
    if (recorder != null) {
      node.resources.register(recorder);
    }
    identity =
        node.settings
            .createIdentity(core)
            .withStoreId(node.storeIds.getClusterStoreId())
            .withDeployment(
                catalog
                    .createProfile(builder.roles, core)
                    .withGatewayUrl(builder.gatewayUrl)
                    .withZone(node.settings.zone()),
                builder.clusterName,
                dataDirectory == null ? 0 : dataDirectory.getLockId(),
                catalog.createContracts());
    controlStack = createStack(builder, Channel.CONTROL);
    dataStack = createStack(builder, Channel.DATA);
    data =
        new DataDriver(
            dataStack,
            identity,
            node.config,
            catalog,
            recorder == null ? ActivationObserver.Factory.NONE : recorder.getActivationObservers(),
            node.coreGroup,
            new DataOwner(),
            builder.wallClock,
            clock.getAsLong());
    if (dataDirectory != null && builder.dataDirectory != null) {
      List<Path> unusedDirectories = listUnusedDirectories(builder.dataDirectory, core);
      storeEpochs.adoptRecords(unusedDirectories);
      addFinalStates(dataDirectory.readFinalStates(unusedDirectories), firstCore);
    }
    byte[] hint = dataDirectory == null ? new byte[0] : dataDirectory.readHint();
    control =
        new ControlDriver(
            controlStack, identity, node.config, hint, new Output(), readControlClock());
    storeEpochs.setProposer(control::submitCommand);
    controlThread = createLoopThread("kinetra-control", control::run);
    watchdog =
        new LoopWatchdog(
            dataStack.getEventLoop(),
            data::getThread,
            data::getRunningActorName,
            node.config.get(NodeConfig.BLOCKED_LOOP_THRESHOLD));
  }

  /**
   * Only the first core hosts a serial kind. A member that cannot offer all of its states must not
   * count as a survivor, because an older copy would then pass as the newest.
   */
  private void addFinalStates(List<FinalState> states, @Nullable CoreRuntime firstCore) {
    if (states.stream().anyMatch(FinalState::hasState)) {
      (firstCore == null ? this : firstCore).storeEpochs.markFinalStates();
    }
    Predicate<FinalState> isHosted =
        state ->
            !state.hasRecord() || identity.profile().canHost(state.remnant().key().getKindId());
    if (states.stream().allMatch(isHosted)) {
      data.addFinalStates(states);
      return;
    }
    List<FinalState> viewless = states.stream().map(state -> state.withView(null)).toList();
    if (firstCore == null) {
      data.addFinalStates(viewless);
    } else {
      data.addFinalStates(viewless.stream().filter(isHosted).toList());
      firstCore.data.addFinalStates(viewless.stream().filter(isHosted.negate()).toList());
      hasPassedStates = true;
    }
  }

  /** Returns the part of the node's {@code directory} that belongs to {@code core}. */
  static Path resolveDirectory(Path directory, Core core) {
    return core.index() == 0 ? directory : directory.resolve("core-" + core.index());
  }

  /** Divides the directories of an earlier process's further cores among the present ones. */
  private static List<Path> listUnusedDirectories(Path directory, Core core) {
    return IntStream.iterate(
            core.index() + core.count(),
            index -> index < Core.MAX_COUNT,
            index -> index + core.count())
        .mapToObj(index -> resolveDirectory(directory, new Core(index, Core.MAX_COUNT)))
        .filter(Files::isDirectory)
        .toList();
  }

  private ChannelStack createStack(NodeBuilder builder, Channel channel) throws IOException {
    NodeAddress bindAddress = core.getMemberAddress(node.settings.bindAddress());
    UdpSocket socket =
        node.resources.register(
            NodeSockets.openSocket(bindAddress, identity, channel, node.config));
    NodeAddress address = identity.address();
    ChannelHooks hooks =
        builder
            .getHooks(core.index())
            .createHooks(
                channel,
                CompositeEventSink.of(
                    List.of(
                        new LoggingEventSink(address, core, node.logQueue),
                        node.drainMonitor,
                        dataPort,
                        node.failures)));
    if (recorder != null) {
      Recorder.Listeners listeners = recorder.attach(channel);
      hooks = hooks.withListeners(listeners.observer(), listeners.events());
    }
    return new ChannelStack(
        address,
        channel,
        socket,
        node.settings.keyRing(),
        channel == Channel.CONTROL ? this::readControlClock : clock,
        node.config,
        hooks);
  }

  private long readControlClock() {
    return clock.getAsLong() & -Recorder.CLOCK_RESOLUTION_NANOS;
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
                node.stopRequest.completeExceptionally(e);
              }
            },
            name);
    thread.setDaemon(true);
    return thread;
  }

  void start() {
    controlThread.start();
    data.start();
  }

  void stop() {
    controlStack.getEventLoop().stop();
    dataStack.getEventLoop().stop();
  }

  void awaitStop(long timeoutMillis) throws InterruptedException {
    controlThread.join(timeoutMillis);
    data.awaitStop(timeoutMillis);
  }

  /**
   * Follows {@link #awaitStop} at the end of a drain, and returns whether {@code writer} has got
   * the states.
   *
   * @param hasFirstCoreStates unless so, the file stays if that core has got states from it
   */
  boolean tryAddFinalStatesTo(FinalStateWriter writer, boolean hasFirstCoreStates) {
    if (dataDirectory == null || (hasPassedStates && !hasFirstCoreStates)) {
      return false;
    }
    List<FinalState> states = data.listFinalStates(MAX_BLOCKED_NANOS);
    if (states == null) {
      LOGGER.error("Cannot keep the replicated states, because the data loop does not stop");
      return false;
    }
    dataDirectory.addFinalStatesTo(writer, states);
    return true;
  }

  void submitDrain(boolean isForced) {
    if (isForced) {
      control.submitCommand(new ControlCommand.Drain()); // The data loop may be blocked.
    }
    data.submitDrain(isForced, node.drainBarrier.createListener(core.index()));
  }

  void superviseDataLoop() {
    watchdog.checkProgress();
    data.supervise();
    if (watchdog.getBlockedNanos()
        >= Math.max(MAX_BLOCKED_NANOS, node.config.get(ExecutorConfig.HANDLER_TIMEOUT) * 2)) {
      node.stopRequest.completeExceptionally(
          new IllegalStateException(
              "the data loop has been blocked outside any actor for "
                  + TimeUnit.NANOSECONDS.toSeconds(watchdog.getBlockedNanos())
                  + "s"));
    }
  }

  boolean isReady(long nowNanos) {
    ClusterState state = clusterState;
    return state.isMember()
        && state.isLeased(nowNanos)
        && nowNanos >= readyNanos
        && !dataPort.isBlocked()
        && !state.view().isDraining(state.selfSlot());
  }

  boolean isLoopThread() {
    return Thread.currentThread().equals(data.getThread())
        || Thread.currentThread().equals(controlThread);
  }

  private final class DataOwner implements DataDriver.Owner {
    @Override
    public void submitCommands(List<ControlCommand> commands) {
      commands.forEach(dataPort::handleCommand);
      control.submitCommands(commands);
    }

    @Override
    public void fail(Throwable failure) {
      node.stopRequest.completeExceptionally(failure);
    }

    @Override
    public void drainAndFail(Throwable failure) {
      node.drainAndFail(failure);
    }
  }

  private final class Output implements ControlOutput {
    private long hintCount;

    @Override
    public void publish(ClusterState state) {
      node.handleClusterState(state);
      if (state.isMember() && state.generation() != lastGeneration) {
        // Unless an earlier member continues, the fence may cover all names, as after a recovery.
        boolean isFirst = state.view().getGeneration(state.view().getOldestSlot()) > lastGeneration;
        readyNanos = isFirst ? state.fenceNanos() : readyNanos;
        lastGeneration = state.generation();
        if (dataDirectory != null) {
          dataDirectory.discardFinalView();
        }
      }
      // A caller that sees the new state then queues its task behind it.
      data.submitClusterState(state);
      clusterState = state;
      node.exitNotice.handleClusterState(core.index(), state);
    }

    @Override
    public void storeHint(byte[] hint) {
      ControlCommand confirmation = new ControlCommand.ConfirmHints(++hintCount);
      if (dataDirectory == null) {
        // The next process has another member id, so it answers for nothing that this one accepted.
        control.submitCommand(confirmation);
      } else {
        dataDirectory.storeHint(hint, () -> control.submitCommand(confirmation));
      }
    }

    @Override
    public void onLeft() {
      node.handleLeft(core.index());
    }
  }
}
