package io.kinetra.trace;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The facts about a run that its events do not hold, stored as {@code manifest.json}.
 *
 * @param transport {@link #SIMULATOR}, {@link #SOCKETS} or {@link #REPLAY}
 * @param isExclusive whether {@code ownership.policy} is {@code exclusive}
 * @param baseLossRate the network's loss without any fault
 * @param baseDelayNanos the network's largest one-way delay without any fault
 * @param hostIndex the position of this directory's machine in the run's host list
 * @param clockOffsetNanos the amount to add to this directory's times to get run time
 * @param clockErrorNanos the bound on the error of {@code clockOffsetNanos}
 * @param checks absent in the manifests of older builds, which get the default
 * @param usage present once the run has finished
 */
public record RunManifest(
    int formatVersion,
    String name,
    String transport,
    long seed,
    int nodeCount,
    int machineCount,
    boolean isExclusive,
    double baseLossRate,
    long baseDelayNanos,
    int hostIndex,
    long clockOffsetNanos,
    long clockErrorNanos,
    CheckSettings checks,
    @Nullable Usage usage) {
  public static final int FORMAT_VERSION = 1;
  public static final String SIMULATOR = "sim";
  public static final String SOCKETS = "sockets";
  public static final String REPLAY = "replay";

  /**
   * The resources that a run took.
   *
   * @param cpuSeconds the CPU time of all node processes during the measured interval
   */
  public record Usage(double wallSeconds, double cpuSeconds) {}

  public RunManifest {
    checks = Objects.requireNonNullElse(checks, CheckSettings.DEFAULT);
  }

  /** Describes a run on one machine with a network that has no loss or notable delay of its own. */
  public static RunManifest of(
      String name,
      String transport,
      long seed,
      int nodeCount,
      int machineCount,
      boolean isExclusive) {
    return new RunManifest(
        FORMAT_VERSION,
        name,
        transport,
        seed,
        nodeCount,
        machineCount,
        isExclusive,
        0,
        0,
        0,
        0,
        0,
        CheckSettings.DEFAULT,
        null);
  }

  public RunManifest withNetwork(double lossRate, long delayNanos) {
    return new RunManifest(
        formatVersion,
        name,
        transport,
        seed,
        nodeCount,
        machineCount,
        isExclusive,
        lossRate,
        delayNanos,
        hostIndex,
        clockOffsetNanos,
        clockErrorNanos,
        checks,
        usage);
  }

  public RunManifest withHost(int index, long offsetNanos, long errorNanos) {
    return new RunManifest(
        formatVersion,
        name,
        transport,
        seed,
        nodeCount,
        machineCount,
        isExclusive,
        baseLossRate,
        baseDelayNanos,
        index,
        offsetNanos,
        errorNanos,
        checks,
        usage);
  }

  public RunManifest withChecks(CheckSettings newChecks) {
    return new RunManifest(
        formatVersion,
        name,
        transport,
        seed,
        nodeCount,
        machineCount,
        isExclusive,
        baseLossRate,
        baseDelayNanos,
        hostIndex,
        clockOffsetNanos,
        clockErrorNanos,
        newChecks,
        usage);
  }

  public RunManifest withUsage(double wallSeconds, double cpuSeconds) {
    return new RunManifest(
        formatVersion,
        name,
        transport,
        seed,
        nodeCount,
        machineCount,
        isExclusive,
        baseLossRate,
        baseDelayNanos,
        hostIndex,
        clockOffsetNanos,
        clockErrorNanos,
        checks,
        new Usage(wallSeconds, cpuSeconds));
  }
}
