package io.kinetra.harness.child;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.NetworkFault;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Selects the network conditions that the node processes of a socket run apply themselves. */
public final class InjectedFaults {
  /** The IPv4 and UDP headers, which count towards the MTU and the bandwidth. */
  static final int PACKET_OVERHEAD_BYTES = 28;

  private InjectedFaults() {}

  /**
   * Returns {@code timeline} without its external network faults, and with a permanent condition
   * for each {@code network} key that the scenario sets. The real network supplies the other keys.
   */
  public static FaultTimeline select(Scenario scenario, FaultTimeline timeline) {
    Stream<NetworkFault> base =
        describeNetwork(scenario.network()).stream()
            .map(
                effect ->
                    NetworkFault.resolve(
                        new Fault(0, Fault.UNBOUNDED, 0, effect),
                        scenario.cluster(),
                        scenario.seed()));
    Stream<NetworkFault> injected =
        timeline.networkFaults().stream().filter(fault -> !fault.getFault().isExternal());
    return new FaultTimeline(
        timeline.cluster(), timeline.events(), Stream.concat(base, injected).toList());
  }

  /** Returns whether {@code timeline} ever limits the bandwidth. */
  public static boolean hasBandwidthLimit(FaultTimeline timeline) {
    return timeline.networkFaults().stream()
        .anyMatch(fault -> fault.getFault().effect() instanceof FaultEffect.Bandwidth);
  }

  /** Returns the largest one-way delay that is added because of the {@code network} keys. */
  public static long getBaseDelayNanos(NetworkSpec network) {
    FaultEffect.Delay delay = describeDelay(network);
    return delay.latencyNanos() + delay.jitterNanos();
  }

  private static FaultEffect.Delay describeDelay(NetworkSpec network) {
    List<String> keys = network.explicitKeys();
    return new FaultEffect.Delay(
        keys.contains("latency") ? network.latencyNanos() : 0,
        keys.contains("jitter") ? network.jitterNanos() : 0,
        Selection.ALL,
        Selection.ALL);
  }

  private static List<FaultEffect> describeNetwork(NetworkSpec network) {
    List<FaultEffect> effects = new ArrayList<>();
    if (getBaseDelayNanos(network) > 0) {
      effects.add(describeDelay(network));
    }
    if (network.lossRate() > 0) {
      effects.add(new FaultEffect.Loss(network.lossRate(), 1, 0, Selection.ALL, Selection.ALL));
    }
    if (network.explicitKeys().contains("bandwidth")) {
      effects.add(new FaultEffect.Bandwidth(network.bitsPerSecond()));
    }
    if (network.explicitKeys().contains("mtu")) {
      effects.add(
          new FaultEffect.Loss(
              1, 1, network.mtuBytes() - PACKET_OVERHEAD_BYTES + 1, Selection.ALL, Selection.ALL));
    }
    return effects;
  }
}
