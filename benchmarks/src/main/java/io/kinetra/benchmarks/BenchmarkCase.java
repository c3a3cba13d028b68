package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import java.io.IOException;

/** The selectable cases, in the order in which they run on a shared cluster. */
enum BenchmarkCase {
  EFFICIENCY(Setup.REPEATED, ThroughputCases::measureEfficiency),
  SATURATED(Setup.REPEATED, ThroughputCases::measureSaturation),
  LATENCY(Setup.REPEATED, ThroughputCases::measureLatency),

  CREATION(Setup.REPEATED, ThroughputCases::measureCreation),
  LOSS(Setup.FAULTED, FaultCases::measureLoss),
  HOT(Setup.FAULTED, FaultCases::measureHotName),
  BUSY(Setup.FAULTED, FaultCases::measureBusyHandlers),
  SLOW(Setup.FAULTED, FaultCases::measureSlowPeer),
  OVERLOAD(Setup.FAULTED, FaultCases::measureOverload),
  FAILOVER(Setup.FAULTED, FaultCases::measureFailover),
  IDLE(Setup.LARGE, ThroughputCases::measureIdleNode),
  SPARSE(Setup.LARGE, ThroughputCases::measureSparseTraffic),
  OPERATIONS(Setup.KINETRA_ONLY, OperationCases::measureOperations),
  SLOW_MACHINE(Setup.NO_CLUSTER, OverloadCases::measureSlowMachine),
  LARGE_MESSAGES(Setup.NO_CLUSTER, OverloadCases::measureLargeMessages),
  ROOFLINE(Setup.NO_CLUSTER, SocketCases::measureDatagramCosts),
  SCALE(Setup.OWN_CLUSTERS, trial -> {}),
  START(Setup.OWN_CLUSTERS, trial -> {}),
  FLEET(Setup.OWN_CLUSTERS, trial -> {}),
  TICKS(Setup.OWN_CLUSTERS, trial -> {}),
  REPLICATED(Setup.OWN_CLUSTERS, trial -> {}),
  RESTARTS(Setup.OWN_CLUSTERS, trial -> {}),
  MATCHES(Setup.OWN_CLUSTERS, trial -> {}),
  KILL(Setup.OWN_CLUSTERS, trial -> {});

  /** The cases of one setup share a cluster. */
  enum Setup {
    REPEATED,
    FAULTED,
    LARGE,
    KINETRA_ONLY,
    NO_CLUSTER,

    /** These cases start their clusters themselves. */
    OWN_CLUSTERS;

    boolean isApplicable(SystemName system) {
      if (this == OWN_CLUSTERS) {
        return !system.isTuned();
      } else if (system.isTuned() || system == SystemName.HAZELCAST) {
        return this == REPEATED;
      }
      return !system.isPekko() || (this != KINETRA_ONLY && this != NO_CLUSTER);
    }
  }

  interface Procedure {
    void run(Trial trial) throws IOException, InterruptedException;
  }

  final Setup setup;
  final Procedure procedure;

  BenchmarkCase(Setup setup, Procedure procedure) {
    this.setup = setup;
    this.procedure = procedure;
  }
}
