package io.kinetra.sim.fabric;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.core.DataLoop;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.lifecycle.ControlLoop;
import io.kinetra.core.control.lifecycle.ControlOutput;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.data.migration.DrainListener;
import io.kinetra.core.event.CompositeEventSink;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.Channel;
import io.kinetra.trace.NodeTrace;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a node's program, from its start to its crash or stop: two loops and one clock. */
public final class SimulatedProcess {
  private final SimulatedNode node;
  private final ProcessClock clock;
  private final LoopDriver<ControlLoop> control;
  private final LoopDriver<DataLoop> data;
  private final NodeTrace controlTrace;
  private final NodeTrace dataTrace;
  private @Nullable EffectExecutor effects;
  private @Nullable SimulatedExecutors executors;
  private ClusterState state = ClusterState.INITIAL;
  private View sharedView = View.EMPTY;
  private ProcessObserver observer = ProcessObserver.NONE;
  private @Nullable StoreEpochLink storeLink;
  private int maxWireVersion;
  private boolean isPaused;

  SimulatedProcess(Fabric fabric, SimulatedNode node, ProcessClock clock) {
    this.node = node;
    this.clock = clock;
    int index = node.getIndex();
    control = new LoopDriver<>(node, fabric.getSocket(index, Channel.CONTROL), clock);
    data = new LoopDriver<>(node, fabric.getSocket(index, Channel.DATA), clock);
    controlTrace =
        new NodeTrace(
            node.getMachine().trace(),
            index,
            Channel.CONTROL,
            fabric.getAddresses(),
            clock::toRunNanos);
    dataTrace =
        new NodeTrace(
            node.getMachine().trace(),
            index,
            Channel.DATA,
            fabric.getAddresses(),
            clock::toRunNanos);
  }

  public SimulatedNode getNode() {
    return node;
  }

  public ProcessClock getClock() {
    return clock;
  }

  /** Returns the data loop's trace, to which a workload adds its events. */
  public NodeTrace getDataTrace() {
    return dataTrace;
  }

  /** Returns what an operator's commands reach of the checkpoint store, or null without one. */
  public @Nullable StoreEpochLink findStoreLink() {
    return storeLink;
  }

  /** Returns the control loop, for inspection only. */
  public ControlLoop getControlLoop() {
    return control.getLoop();
  }

  /** Returns the data loop, for inspection only. */
  public DataLoop getDataLoop() {
    return data.getLoop();
  }

  /** Returns the snapshot that the control loop published last. */
  public ClusterState getClusterState() {
    return state;
  }

  public int getMaxWireVersion() {
    return maxWireVersion;
  }

  public boolean isLeased() {
    return state.isLeased(clock.toLocalNanos(node.getNowNanos()));
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Runs {@code task} in the data loop's next pass. */
  public void execute(Consumer<ActorSystem> task) {
    data.submit(node.getNowNanos(), (loop, localNanos) -> loop.execute(localNanos, task));
  }

  /** Makes the running handler of an actor take {@code nanos} of virtual CPU time longer. */
  public void spendCpu(long nanos) {
    getExecutors().spendCpu(nanos);
  }

  /**
   * Slows the data loop and its actors, but not the control loop: their work takes {@code factor}
   * times as long, and each pass first waits {@code stallNanos} for a core.
   */
  public void slowDataLoop(double factor, long stallNanos) {
    data.cpuFactor = factor;
    data.stallNanos = stallNanos;
  }

  /** Makes the data loop as slow as interpreted code, from which it recovers as it works. */
  public void discardCompiledCode() {
    data.coldNanos = CpuCosts.WARM_UP_NANOS;
  }

  /** Passes {@code command} to the control loop's next pass. */
  public void sendCommand(ControlCommand command) {
    submitCommand(node.getNowNanos(), command);
  }

  void startDrain(boolean isForced, DrainListener listener) {
    if (isForced) {
      sendCommand(new ControlCommand.Drain());
    }
    data.submit(
        node.getNowNanos(), (loop, localNanos) -> loop.startDrain(localNanos, isForced, listener));
  }

  void start(
      NodeIdentity bareIdentity, long lockId, Config config, byte[] hint, NodeSoftware software) {
    maxWireVersion = config.get(ControlConfig.MAX_WIRE_VERSION);
    long localNanos = clock.read(node.getNowNanos());
    List<Application> applications = software.createApplications(this);
    ApplicationCatalog catalog =
        software.getStoreScope().callTask(() -> ApplicationCatalog.of(applications));
    storeLink = catalog.fencedStores.findEpochLink();
    NodeIdentity identity =
        bareIdentity.withDeployment(
            catalog
                .createProfile(software.getRoles(node.getIndex()), node.getHostingCore())
                .withCore(node.getCore())
                .withZone(node.getZone()),
            "",
            lockId,
            software.getStoreScope().callTask(catalog::createContracts));
    EffectExecutor executor =
        new EffectExecutor(
            node,
            software,
            catalog,
            data,
            RandomStream.EFFECT.createRandom(identity.randomSeed(), 0));
    effects = executor;
    observer = software.createObserver(this);
    control.setObserver(observer.getLoopObserver(Channel.CONTROL));
    data.setObserver(observer.getLoopObserver(Channel.DATA));
    control.getObserver().onStart(localNanos, identity, config, hint);
    data.getObserver().onStart(localNanos, identity, config, new byte[0]);
    executors =
        new SimulatedExecutors(
            node,
            clock,
            data,
            config,
            observer.getActivationObservers(),
            RandomStream.EXECUTOR.createRandom(identity.randomSeed(), 0));
    Outputs outputs = new Outputs(executor, software);
    EventSink controlEvents =
        addSinks(Channel.CONTROL, software.decorateEvents(node.getIndex(), controlTrace));
    EventSink dataEvents =
        addSinks(Channel.DATA, software.decorateEvents(node.getIndex(), dataTrace));
    control.start(
        new ControlLoop(identity, config, hint, control, outputs, controlEvents, localNanos),
        controlEvents);
    data.start(
        new DataLoop(identity, config, catalog, data, outputs, dataEvents, executors, localNanos),
        dataEvents);
  }

  void pause() {
    isPaused = true;
    control.pause();
    data.pause();
    getExecutors().setRunnable(false);
    if (effects != null) {
      effects.pause();
    }
  }

  void resume() {
    isPaused = false;
    control.resume();
    data.resume();
    getExecutors().setRunnable(true);
    if (effects != null) {
      effects.resume();
    }
  }

  void stop() {
    control.stop();
    data.stop();
    observer.onExit();
    if (executors != null) {
      executors.setRunnable(false);
    }
  }

  void setClockDrift(int driftPpm) {
    long nowNanos = node.getNowNanos();
    clock.setDrift(nowNanos, driftPpm);
    // The pending deadlines were converted at the old rate.
    control.wakeAt(nowNanos);
    data.wakeAt(nowNanos);
    // So was the traced expiry of the lease, which a slower clock postpones.
    long localNanos = clock.toLocalNanos(nowNanos);
    if (state.isLeased(localNanos)) {
      controlTrace.onLease(localNanos, state.view().getNumber(), state.leaseExpiryNanos());
    }
  }

  void rescaleBusyTime(double ratio) {
    control.rescaleBusyTime(ratio);
    data.rescaleBusyTime(ratio);
    getExecutors().rescaleBusyTime(ratio);
  }

  long getCpuNanos() {
    return control.getTotalCpuNanos() + data.getTotalCpuNanos();
  }

  private EventSink addSinks(Channel channel, EventSink sink) {
    List<EventSink> others = observer.getEventSinks(channel);
    return others.isEmpty()
        ? sink
        : CompositeEventSink.of(Stream.concat(Stream.of(sink), others.stream()).toList());
  }

  private SimulatedExecutors getExecutors() {
    return Objects.requireNonNull(executors);
  }

  private void submitCommand(long timeNanos, ControlCommand command) {
    control.submit(
        timeNanos,
        (loop, localNanos) -> {
          control.getObserver().onCommand(localNanos, command);
          loop.handleCommand(localNanos, command);
        });
  }

  /** Carries each loop's effects to the other loop, the disk and the effect threads. */
  private final class Outputs implements ControlOutput, DataOutput {
    private final EffectExecutor executor;
    private long hintCount;
    private long syncEndNanos;
    private byte @Nullable [] unsyncedHint;
    private final NodeSoftware software;

    Outputs(EffectExecutor executor, NodeSoftware software) {
      this.software = software;
      this.executor = executor;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // An unchanged view is the same instance.
    public void publish(ClusterState published) {
      control.getObserver().onPublish(published);
      boolean isNewView = published.view() != state.view();
      if (isNewView) {
        View previous = sharedView;
        sharedView = node.getMachine().views().intern(published.view());
        dataTrace.getRecentViews().onView(clock.read(node.getNowNanos()), previous, sharedView);
        software.onView(node, published.view());
      }
      state = published;
      long viewCostNanos = isNewView ? sharedView.getMemberCount() * CpuCosts.VIEW_MEMBER_NANOS : 0;
      control.chargeCpu(viewCostNanos);
      ClusterState next = SharedViews.replaceView(published, sharedView);
      data.submitWithPriority(
          control.getProgressNanos(),
          (loop, localNanos) -> {
            data.chargeCpu(viewCostNanos);
            loop.handleClusterState(localNanos, next);
          });
    }

    @Override
    public void storeHint(byte[] hint) {
      control.getObserver().onStoreHint(hint);
      long count = ++hintCount;
      syncEndNanos = Math.max(syncEndNanos, node.getNowNanos()) + Disk.SYNC_NANOS;
      unsyncedHint = hint;
      node.schedule(syncEndNanos, () -> completeSync(hint, count));
    }

    /** A crash loses the writes that have not been synced. */
    private void completeSync(byte[] hint, long count) {
      if (!SimulatedProcess.this.equals(node.getProcess()) || unsyncedHint == null) {
        return;
      }
      if (!node.getDisk().isReadOnly()) {
        node.getDisk().storeHint(hint);
        unsyncedHint = count == hintCount ? null : unsyncedHint;
        submitCommand(node.getNowNanos(), new ControlCommand.ConfirmHints(count));
      } else if (count == hintCount) {
        node.schedule(node.getNowNanos() + Disk.RETRY_NANOS, () -> retrySync(hint, count));
      }
    }

    private void retrySync(byte[] hint, long count) {
      if (count == hintCount) {
        completeSync(hint, count);
      }
    }

    /** A graceful stop waits for the last write. */
    private void exit() {
      if (unsyncedHint != null) {
        completeSync(unsyncedHint, hintCount);
      }
      node.completeLeave(SimulatedProcess.this);
    }

    @Override
    public void onLeft() {
      control.getObserver().onLeft();
      // The exit waits for the next pass, whose time follows later changes of the CPU's speed.
      control.submit(
          node.getNowNanos(), (loop, localNanos) -> node.schedule(node.getNowNanos(), this::exit));
    }

    @Override
    public void sendCommand(ControlCommand command) {
      submitCommand(data.getProgressNanos(), command);
    }

    @Override
    public void startEffect(long effectId, String effectName, byte[] input) {
      executor.startEffect(effectId, effectName, input);
    }
  }
}
