package io.kinetra.sim.fabric;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.PreparedExitNotice;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.data.migration.DrainFailure;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Channel;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One address with its disk and oscillator, on which processes run one after another. A step that
 * does not apply, such as the pause of a crashed node, is ignored.
 */
public final class SimulatedNode {
  /** The error of a healthy oscillator. */
  private static final int MAX_NATURAL_DRIFT_PPM = 50;

  /** Clock origins lie up to 13 days apart, so a node that compares two clocks fails at once. */
  private static final long MAX_CLOCK_ORIGIN_NANOS = 1L << 50;

  // Overlapping faults combine, and must neither stop a clock nor overflow a time.
  private static final int MAX_DRIFT_PPM = 900_000;
  private static final double MAX_CPU_FACTOR = 1e9;

  /** The time in which the kernel frees a small process's memory, before it closes its pipes. */
  private static final long EXIT_NANOS = 30_000_000;

  private final Fabric fabric;
  private final Machine machine;
  private final int index;
  private final Core core;
  private final NodeGroup group;
  private final Disk disk;
  private final SeededRandom clockRandom;
  private final SeededRandom processRandom;
  private final int naturalDriftPpm;
  private @Nullable SimulatedProcess process;
  private int driftPpm;
  private double cpuFactor = 1;
  private long eventCounter;
  private long endedCpuNanos;
  private int startCount;
  private FaultEffect.StoreFailure.@Nullable Mode storeFailure;

  /** The newest wire version of the build that later processes run, or 0 for the configured one. */
  private int maxWireVersion;

  SimulatedNode(Fabric fabric, Machine machine, int index, NodeGroup group) {
    this.group = group;
    core = fabric.getScenario().cluster().getCore(index);
    this.fabric = fabric;
    this.machine = machine;
    this.index = index;
    long runSeed = fabric.getScenario().seed();
    disk = new Disk(RandomStream.DISK.createRandom(runSeed, index));
    clockRandom = RandomStream.CLOCK.createRandom(runSeed, index);
    processRandom = RandomStream.PROCESS.createRandom(runSeed, index);
    naturalDriftPpm = clockRandom.nextInt(2 * MAX_NATURAL_DRIFT_PPM + 1) - MAX_NATURAL_DRIFT_PPM;
    driftPpm = naturalDriftPpm;
  }

  public int getIndex() {
    return index;
  }

  /** Returns the running or paused process, or null. */
  public @Nullable SimulatedProcess getProcess() {
    return process;
  }

  /** Returns the number of processes started here, the present one included. */
  public int getStartCount() {
    return startCount;
  }

  /** Returns which of this node's calls to the store fail at present, or null. */
  public FaultEffect.StoreFailure.@Nullable Mode getStoreFailure() {
    return storeFailure;
  }

  public long getNowNanos() {
    return machine.partition().getNowNanos();
  }

  /** Runs {@code task} at run time {@code timeNanos}, whatever the state of the process. */
  public void schedule(long timeNanos, Runnable task) {
    LocalEvent event =
        new LocalEvent(this) {
          @Override
          protected void fire(long nowNanos) {
            task.run();
          }
        };
    machine.partition().schedule(event, timeNanos);
  }

  /** Performs one step of a fault timeline now. No loop reads a wall clock, so none is modelled. */
  public void perform(TimelineEvent.OnNode step) {
    // Each core of a process gets the same steps at the same time.
    boolean isLastCore = core.index() == core.count() - 1;
    if (step instanceof TimelineEvent.Pause) {
      pause();
    } else if (step instanceof TimelineEvent.Resume) {
      resume();
    } else if (step instanceof TimelineEvent.Crash crash) {
      group.cancelRestart();
      if (crash.isWitnessed()) {
        group.killProcess();
      }
      endProcess(ProcessEvent.CRASH);
    } else if (step instanceof TimelineEvent.Leave leave && isLastCore) {
      group.startDrain(leave.isForced());
      if (leave.timeoutNanos() != Fault.UNBOUNDED) {
        group.scheduleTimeout(getNowNanos() + leave.timeoutNanos());
      }
    } else if (step instanceof TimelineEvent.Restart restart && isLastCore) {
      group.start(restart.disk());
    } else if (step instanceof TimelineEvent.Recover recover && process != null) {
      recover(process, recover);
    } else if (step instanceof TimelineEvent.SetWireVersion wire && !wire.isActivation()) {
      maxWireVersion = wire.version();
    } else if (step instanceof TimelineEvent.SetWireVersion wire && process != null) {
      process.sendCommand(new ControlCommand.RaiseWireVersion(wire.version()));
    } else {
      setCondition(step);
    }
  }

  private void setCondition(TimelineEvent.OnNode step) {
    if (step instanceof TimelineEvent.SetMaxPause change && process != null) {
      process.sendCommand(new ControlCommand.SetMaxPause(change.valueNanos()));
    } else if (step instanceof TimelineEvent.SetDiskReadOnly condition) {
      disk.setReadOnly(condition.isReadOnly());
    } else if (step instanceof TimelineEvent.SetStoreFailure failure) {
      storeFailure = failure.mode();
    } else if (step instanceof TimelineEvent.SetCpuFactor slow) {
      setCpuFactor(Math.min(MAX_CPU_FACTOR, slow.factor()));
    } else if (step instanceof TimelineEvent.SetClockDrift drift) {
      setClockDrift(Math.max(-MAX_DRIFT_PPM, Math.min(MAX_DRIFT_PPM, drift.driftPpm())));
    }
  }

  void start(DiskState diskState) {
    startCount++;
    recordProcess(ProcessEvent.START);
    long originNanos = 1 + clockRandom.nextLong(MAX_CLOCK_ORIGIN_NANOS);
    NodeIdentity identity =
        new NodeIdentity(
            fabric.getAddress(index),
            machine.index() + 1,
            fabric.getSeeds(),
            false,
            processRandom.nextLong());
    process =
        new SimulatedProcess(fabric, this, new ProcessClock(getNowNanos(), originNanos, driftPpm));
    try {
      byte[] hint = disk.restore(diskState);
      process.start(identity, disk.getLockId(), createConfig(), hint, fabric.getSoftware());
      process.getDataLoop().addFinalStates(disk.readFinalStates());
    } catch (RuntimeException e) {
      failProcess(e);
    }
  }

  /** Returns why the latest drain has left its process running, or null. */
  public @Nullable DrainFailure getDrainFailure() {
    return group.getDrainFailure();
  }

  void completeLeave(SimulatedProcess leaver) {
    if (process == leaver) {
      fabric.getSoftware().onGracefulStop(leaver);
      writeFinalStates(leaver);
      endProcess(ProcessEvent.STOP);
      group.handleLeft(this);
    }
  }

  /** Ends a forced drain at its timeout. To the other members, that is a crash. */
  void exitAtTimeout() {
    if (process != null) {
      writeFinalStates(process);
      endProcess(ProcessEvent.CRASH);
    }
  }

  private void writeFinalStates(SimulatedProcess leaver) {
    if (!disk.isReadOnly()) {
      disk.storeFinalStates(leaver.getDataLoop().listFinalStates());
      machine.trace().recordNote(getNowNanos(), index, Records.FINAL_STATES_NOTE);
    }
  }

  /** Ends the process as an uncaught exception would end a real one, and reports it. */
  void failProcess(RuntimeException failure) {
    // An exception's message can differ between JDKs, so only its class enters the trace.
    machine
        .trace()
        .recordFailure(
            getNowNanos(), index, "the process ended with " + failure.getClass().getName());
    endProcess(ProcessEvent.CRASH);
    fabric.getSoftware().onLoopFailure(this, failure);
  }

  void afterApplicationCode() {
    fabric.getSoftware().afterApplicationCode(this);
  }

  String getZone() {
    return fabric.getScenario().cluster().getZoneLabel(getIndex());
  }

  Core getCore() {
    return core;
  }

  NodeGroup getGroup() {
    return group;
  }

  /** Returns the position that decides which kinds this node hosts. */
  Core getHostingCore() {
    return fabric.getScenario().cluster().layout().hasSerialKinds() ? core : Core.SINGLE;
  }

  Machine getMachine() {
    return machine;
  }

  Disk getDisk() {
    return disk;
  }

  double getCpuFactor() {
    return cpuFactor;
  }

  long getCpuNanos() {
    return endedCpuNanos + (process == null ? 0 : process.getCpuNanos());
  }

  long takeEventCounter() {
    return eventCounter++;
  }

  private void recover(SimulatedProcess running, TimelineEvent.Recover step) {
    long localNanos = running.getClock().toLocalNanos(getNowNanos());
    Blocker blocker = running.getControlLoop().getStatus(localNanos).blocker();
    Blocker.Reason reason = blocker.reason();
    if (reason == Blocker.Reason.MISSING_MEMBERS || reason == Blocker.Reason.UNKNOWN_MEMBERS) {
      List<NodeAddress> missing = running.getControlLoop().findMissingMembers().addresses();
      // Only the coordinator knows all of a long list, so `cluster recover` would ask that node.
      if (reason == Blocker.Reason.UNKNOWN_MEMBERS || missing.size() >= blocker.nodeCount()) {
        running.sendCommand(new ControlCommand.DeclareDead(missing));
        running.sendCommand(new ControlCommand.Recover(step.tokenFloor()));
      }
    } else if (step.isFirst()
        && (reason == Blocker.Reason.NO_CLUSTER || reason == Blocker.Reason.RUNNING_MEMBERS)) {
      // As with `cluster init`, the node waits until it has stopped hearing from former members.
      running.sendCommand(new ControlCommand.Initialize(step.tokenFloor()));
    }
  }

  Config createConfig() {
    Config config = fabric.getScenario().createInitialConfig();
    return maxWireVersion == 0
        ? config
        : config.with(ControlConfig.MAX_WIRE_VERSION, Integer.toString(maxWireVersion));
  }

  private void pause() {
    if (process != null && !process.isPaused()) {
      recordProcess(ProcessEvent.PAUSE);
      process.pause();
    }
  }

  private void resume() {
    if (process != null && process.isPaused()) {
      recordProcess(ProcessEvent.RESUME);
      process.resume();
    }
  }

  /** Sends {@code notice} as the witness of the process that has just ended does. */
  void scheduleExitNotice(PreparedExitNotice notice) {
    Socket socket = fabric.getSocket(index, Channel.CONTROL);
    byte[] datagram = notice.encode();
    for (int round = 0; round < PreparedExitNotice.ROUND_COUNT; round++) {
      long timeNanos = getNowNanos() + EXIT_NANOS + round * PreparedExitNotice.ROUND_INTERVAL_NANOS;
      for (NodeAddress recipient : notice.recipients()) {
        schedule(
            timeNanos,
            () -> socket.send(timeNanos, timeNanos, recipient, datagram, 0, datagram.length));
      }
    }
  }

  void endProcess(ProcessEvent event) {
    if (process != null) {
      process.stop();
      endedCpuNanos += process.getCpuNanos();
      process = null;
      recordProcess(event);
    }
  }

  private void setCpuFactor(double factor) {
    if (process != null) {
      process.rescaleBusyTime(factor / cpuFactor);
    }
    cpuFactor = factor;
  }

  /** An injected drift is the clock's whole error, so a scenario can test a bound exactly. */
  private void setClockDrift(int injectedPpm) {
    driftPpm = injectedPpm == 0 ? naturalDriftPpm : injectedPpm;
    if (process != null) {
      process.setClockDrift(driftPpm);
    }
  }

  private void recordProcess(ProcessEvent event) {
    machine.trace().recordProcess(getNowNanos(), index, event);
  }
}
