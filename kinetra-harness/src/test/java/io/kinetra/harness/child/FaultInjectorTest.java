package io.kinetra.harness.child;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.trace.DropReason;
import io.kinetra.trace.NodeAddresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultInjectorTest {
  private static final long MILLISECOND = 1_000_000;
  private static final NodeAddress[] ADDRESSES = {
    NodeAddress.ofIpv4(0, 100), NodeAddress.ofIpv4(0, 101), NodeAddress.ofIpv4(0, 102)
  };
  private static final int DATAGRAM_LENGTH = 972;

  @TempDir Path directory;

  private final List<byte[]> delivered = new ArrayList<>();
  private final List<DropReason> drops = new ArrayList<>();
  private long startNanos;

  /** Returns the injector of node 0, with {@link #startNanos} at scenario time 0. */
  private FaultInjector createInjector(String keys) throws IOException {
    Scenario scenario =
        ScenarioReader.readText("{duration: 10s, cluster: {nodes: 3, machines: 3}, " + keys + "}");
    FaultTimeline timeline = InjectedFaults.select(scenario, FaultTimeline.resolve(scenario));
    NodeClock clock = new NodeClock(timeline, 0, 0, 1);
    clock.schedule(0);
    startNanos = clock.toNodeTime(0);
    SharedBandwidth bandwidth =
        new SharedBandwidth(
            directory.resolve("queues"), scenario.cluster(), scenario.network().queueBytes());
    Loop receiver =
        new Loop() {
          @Override
          public void handleDatagram(
              long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
            delivered.add(Arrays.copyOfRange(buffer, offset, offset + length));
          }

          @Override
          public void poll(long nowNanos) {}

          @Override
          public long getNextDeadlineNanos() {
            return Long.MAX_VALUE;
          }
        };
    return new FaultInjector(
        new FaultInjector.Environment(timeline, 0, new NodeAddresses(ADDRESSES), clock, bandwidth),
        Channel.CONTROL,
        (nowNanos, source, reason) -> drops.add(reason),
        receiver);
  }

  private void receive(FaultInjector injector, long millis, int source, int count) {
    for (int i = 0; i < count; i++) {
      injector.handleDatagram(
          startNanos + millis * MILLISECOND,
          ADDRESSES[source],
          new byte[DATAGRAM_LENGTH],
          0,
          DATAGRAM_LENGTH);
    }
  }

  @Test
  void cutsOnlyTheOtherSideAndOnlyDuringThePartition() throws IOException {
    FaultInjector injector =
        createInjector("faults: [{at: 1s, for: 1s, type: partition, groups: [[0, 1], [2]]}]");

    receive(injector, 999, 2, 1);
    receive(injector, 1_000, 2, 1);
    receive(injector, 1_000, 1, 1);
    receive(injector, 2_000, 2, 1);

    assertThat(delivered).hasSize(3);
    assertThat(drops).containsExactly(DropReason.PARTITION);
  }

  @Test
  void leavesAnExternalFaultToTheOutside() throws IOException {
    receive(createInjector("faults: [{at: 0s, type: loss, rate: 1, external: true}]"), 1, 1, 10);

    assertThat(delivered).hasSize(10);
  }

  @Test
  void delaysDuplicatesAndCorrupts() throws IOException {
    FaultInjector injector =
        createInjector(
            "faults: [{at: 0s, type: delay, latency: 50ms}, {at: 0s, type: duplicate, rate: 1, from: [1]}, {at: 0s, type: corrupt, rate: 1, from: [2]}]");
    receive(injector, 0, 1, 1);
    receive(injector, 1, 2, 1);

    injector.poll(startNanos + 49 * MILLISECOND);
    assertThat(delivered).isEmpty();
    assertThat(injector.getNextDeadlineNanos()).isEqualTo(startNanos + 50 * MILLISECOND);
    injector.poll(startNanos + 51 * MILLISECOND);

    assertThat(delivered)
        .extracting(bytes -> BitSet.valueOf(bytes).cardinality())
        .containsExactly(0, 0, 1);
  }

  @Test
  void sharesAMachinesBandwidthBetweenItsLoops() throws IOException {
    String keys = "network: {queue: 64KiB}, faults: [{at: 0s, type: bandwidth, rate: 8Mbit}]";
    FaultInjector first = createInjector(keys);
    FaultInjector second = createInjector(keys);

    receive(first, 0, 1, 40);
    receive(second, 0, 2, 40);
    second.poll(startNanos + 50 * MILLISECOND);

    assertThat(delivered).as("datagrams of 1 ms each behind 40 others").hasSize(10);
    assertThat(drops).hasSize(15).containsOnly(DropReason.QUEUE_FULL);
  }

  @Test
  void appliesAnExplicitMtu() throws IOException {
    receive(createInjector("network: {mtu: 1000}"), 1, 1, 1);
    receive(createInjector("network: {mtu: 999}"), 1, 1, 1);

    assertThat(delivered).hasSize(1);
    assertThat(drops).hasSize(1);
  }
}
