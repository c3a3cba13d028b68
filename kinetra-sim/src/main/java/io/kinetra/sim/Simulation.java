package io.kinetra.sim;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.sim.engine.Scheduler;
import io.kinetra.sim.fabric.Fabric;
import io.kinetra.sim.fabric.NodeSoftware;
import io.kinetra.sim.fabric.SimulatedProcess;
import io.kinetra.trace.CheckSettings;
import io.kinetra.trace.NameSample;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.check.TraceSession;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A fabric with its scheduler and trace session. Time advances in epochs; between two epochs all
 * threads stand still, and the events so far pass to the digest, the checkers and the disk.
 */
final class Simulation implements AutoCloseable {
  private static final long MAX_EPOCH_NANOS = 200_000_000;
  private static final long MIN_EPOCH_NANOS = 1_000_000;

  /** Bounds the memory that the trace of one epoch takes. */
  private static final long TARGET_EPOCH_EVENT_COUNT = 800_000;

  private static final long MIN_POLL_NANOS = 1_000_000;
  private static final long MAX_POLL_NANOS = 10_000_000;
  private static final long INITIALIZE_PERIOD_NANOS = 1_000_000_000;

  private final Scheduler scheduler;
  private final TraceSession session;
  private final Fabric fabric;
  private LongConsumer epochListener = timeNanos -> {};
  private long epochNanos = MIN_EPOCH_NANOS;
  private long epochEndNanos = MIN_EPOCH_NANOS;
  private long epochStartEventCount;

  /** Creates the simulation, which takes over {@code scheduler}. */
  Simulation(
      Scenario scenario,
      Scheduler scheduler,
      int checkerThreadCount,
      @Nullable Path outputDirectory,
      NodeSoftware software) {
    this.scheduler = scheduler;
    try {
      session =
          new TraceSession(
              createManifest(scenario),
              Fabric.getPartitionCount(scenario.cluster()),
              checkerThreadCount,
              outputDirectory);
    } catch (IOException e) {
      scheduler.close();
      throw new UncheckedIOException(e);
    }
    fabric = new Fabric(scenario, scheduler, session::getPartitionWriter, software);
  }

  Fabric getFabric() {
    return fabric;
  }

  TraceSession getSession() {
    return session;
  }

  long getNowNanos() {
    return scheduler.getNowNanos();
  }

  long getEventCount() {
    return scheduler.getEventCount();
  }

  /** Sets what runs at the end of each epoch, before the epoch's events are handed over. */
  void setEpochListener(LongConsumer listener) {
    epochListener = listener;
  }

  /**
   * Starts the first {@code nodeCount} nodes and founds a cluster; false if it does not converge.
   */
  boolean formCluster(int nodeCount, long timeoutNanos) {
    advanceTo(fabric.scheduleStarts(nodeCount));
    long deadlineNanos = getNowNanos() + timeoutNanos;
    while (getNowNanos() < deadlineNanos && fabric.getProcesses().size() == nodeCount) {
      SimulatedProcess founder = fabric.getProcesses().get(0);
      if (!founder.getClusterState().isMember()) {
        founder.sendCommand(new ControlCommand.Initialize());
      }
      if (advanceUntil(fabric::isConverged, INITIALIZE_PERIOD_NANOS)) {
        return fabric.getProcesses().size() == nodeCount;
      }
    }
    return false;
  }

  /** Fires every event before {@code timeNanos}. */
  void advanceTo(long timeNanos) {
    while (epochEndNanos <= timeNanos) {
      scheduler.runUntil(epochEndNanos);
      completeEpoch();
    }
    scheduler.runUntil(timeNanos);
  }

  /** Advances until {@code condition} holds, testing it every 1 to 10 ms; false on a timeout. */
  boolean advanceUntil(BooleanSupplier condition, long timeoutNanos) {
    long startNanos = getNowNanos();
    long elapsedNanos = 0;
    while (!condition.getAsBoolean()) {
      if (elapsedNanos >= timeoutNanos) {
        return false;
      }
      long pollNanos = Math.max(MIN_POLL_NANOS, Math.min(MAX_POLL_NANOS, elapsedNanos / 16));
      elapsedNanos = Math.min(timeoutNanos, elapsedNanos + pollNanos);
      advanceTo(startNanos + elapsedNanos);
    }
    return true;
  }

  /** Ends the epoch now. Epoch boundaries change neither the run nor its digest. */
  void completeEpoch() {
    long nowNanos = getNowNanos();
    epochListener.accept(nowNanos);
    session.completeEpoch(nowNanos);
    long eventCount = scheduler.getEventCount() - epochStartEventCount;
    epochStartEventCount += eventCount;
    long fittedNanos = epochNanos * TARGET_EPOCH_EVENT_COUNT / Math.max(1, eventCount);
    epochNanos =
        Math.max(MIN_EPOCH_NANOS, Math.min(MAX_EPOCH_NANOS, Math.min(2 * epochNanos, fittedNanos)));
    epochEndNanos = nowNanos + epochNanos;
  }

  /** Makes the next epoch short, because the load is about to rise. */
  void shortenEpoch() {
    epochNanos = MIN_EPOCH_NANOS;
    epochEndNanos = Math.min(epochEndNanos, getNowNanos() + epochNanos);
  }

  /** Runs the final checks; {@code cpuNanos} is the nodes' CPU time in the measured interval. */
  Report finish(long cpuNanos) {
    epochListener.accept(getNowNanos());
    try {
      return session.finish(getNowNanos(), cpuNanos / 1e9);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    scheduler.close();
    try {
      session.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static RunManifest createManifest(Scenario scenario) {
    NetworkSpec network = scenario.network();

    return RunManifest.of(
            scenario.name(),
            RunManifest.SIMULATOR,
            scenario.seed(),
            scenario.cluster().nodeCount(),
            scenario.cluster().machineCount(),
            scenario.config().get(ControlConfig.POLICY) == OwnershipPolicy.EXCLUSIVE)
        .withNetwork(network.lossRate(), network.latencyNanos() + network.jitterNanos())
        .withChecks(CheckSettings.of(scenario, NameSample.forSimulator(scenario)));
  }
}
