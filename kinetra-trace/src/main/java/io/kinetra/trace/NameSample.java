package io.kinetra.trace;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.MatchSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.WorkloadSpec;

/** The names that have a trace event for each message. Every node selects the same ones. */
public record NameSample(double share) {
  public static final NameSample ALL = new NameSample(1);

  /** Up to this many messages a second, a cluster of real processes traces every one. */
  private static final double MAX_COMPLETE_RATE = 500_000;

  /** Above that, the sample has about this many, which one machine checks faster than they run. */
  private static final double SAMPLED_RATE = 50_000;

  /** The requests per second that {@code rate: max} is assumed to reach on each node. */
  private static final double SATURATED_NODE_RATE = 100_000;

  /**
   * Returns the scenario's sample, or by default all names, which the simulator checks as it runs.
   */
  public static NameSample forSimulator(Scenario scenario) {
    double share = scenario.workload().tracedShare();
    return share == WorkloadSpec.AUTOMATIC ? ALL : new NameSample(share);
  }

  /** Returns the scenario's sample, or by default one whose trace stays small at any load. */
  public static NameSample forProcesses(Scenario scenario) {
    WorkloadSpec spec = scenario.workload();
    if (spec.tracedShare() != WorkloadSpec.AUTOMATIC) {
      return new NameSample(spec.tracedShare());
    }
    double nodeRate =
        spec.requestRate() == WorkloadSpec.MAX_RATE ? SATURATED_NODE_RATE : spec.requestRate();
    double rate = nodeRate * (1 + spec.fanOut()) * scenario.cluster().nodeCount();
    return rate <= MAX_COMPLETE_RATE ? ALL : new NameSample(SAMPLED_RATE / rate);
  }

  /** Returns the part of this sample whose one-way messages are traced, which matches reduce. */
  public NameSample selectOneWayTargets(WorkloadSpec spec) {
    MatchSpec match = spec.match();
    if (match == null || spec.tracedShare() != WorkloadSpec.AUTOMATIC) {
      return this;
    }
    double tickRate = match.tickRate() * (1 + match.fastShare() * (MatchSpec.FAST_FACTOR - 1));
    return new NameSample(Math.min(share, SAMPLED_RATE / (2 * tickRate * spec.actorCount())));
  }

  public boolean isComplete() {
    return share >= 1;
  }

  public boolean contains(ActorKey key) {
    // The hash is mixed again, because its bits also choose the name's shard.
    return isComplete() || (SeededRandom.mix(key.getHash()) >>> 11) * 0x1.0p-53 < share;
  }
}
