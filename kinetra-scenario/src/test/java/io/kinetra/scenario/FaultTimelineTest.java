package io.kinetra.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FaultTimelineTest {
  private static final long SECOND = 1_000_000_000L;

  static FaultTimeline resolve(String... faults) {
    return FaultTimeline.resolve(
        ScenarioReader.readText(
            "duration: 100s\ncluster: {nodes: 20, machines: 4}\nfaults: ["
                + String.join(", ", faults)
                + "]"));
  }

  @Test
  void repeatsAnActionUpToItsExclusiveEndAndEndsWithTheLastRestart() {
    assertThat(
            resolve(
                    "{at: 10s, for: 6s, every: 3s, type: crash, nodes: [2], restart_after: 1s, disk: empty}")
                .events())
        .containsExactly(
            new TimelineEvent.Marker(10 * SECOND, 0, true),
            new TimelineEvent.Crash(10 * SECOND, 2, false),
            new TimelineEvent.Restart(11 * SECOND, 2, DiskState.EMPTY, false),
            new TimelineEvent.Crash(13 * SECOND, 2, false),
            new TimelineEvent.Restart(14 * SECOND, 2, DiskState.EMPTY, false),
            new TimelineEvent.Marker(14 * SECOND, 0, false));
  }

  @Test
  void mergesOverlappingPausesAndDropsTheResumeOfACrashedNode() {
    FaultTimeline timeline =
        resolve(
            "{at: 1s, type: pause, nodes: [0, 1], length: 3s}",
            "{at: 2s, type: pause, nodes: [0], length: 4s}",
            "{at: 3s, type: crash, nodes: [1]}",
            "{at: 5s, type: pause, nodes: [1], length: 1s}");
    assertThat(timeline.events())
        .filteredOn(TimelineEvent.OnNode.class::isInstance)
        .containsExactly(
            new TimelineEvent.Pause(SECOND, 0, false), new TimelineEvent.Pause(SECOND, 1, false),
            new TimelineEvent.Crash(3 * SECOND, 1, false),
                new TimelineEvent.Resume(6 * SECOND, 0, false));
  }

  @Test
  void drawsOnlyNodesThatHaveRunForTwoSeconds() {
    long[] eligibleNanos = new long[20];
    List<TimelineEvent.Pause> pauses =
        listEvents(
            resolve("{every: 250ms, type: pause, nodes: {random: 1}, length: 2s}"),
            TimelineEvent.Pause.class);
    for (TimelineEvent.Pause pause : pauses) {
      assertThat(pause.timeNanos()).isGreaterThanOrEqualTo(eligibleNanos[pause.node()]);
      eligibleNanos[pause.node()] = pause.timeNanos() + 4 * SECOND;
    }
    assertThat(pauses).hasSize(400);
    assertThat(eligibleNanos).doesNotContain(0);
  }

  @Test
  void keepsDrawsWhenAnotherFaultIsRemoved() {
    String crashes = "{at: 5s, every: 10s, type: crash, nodes: {random: 2}, restart_after: 1s}";
    assertThat(
            listEvents(
                resolve("{type: loss, from: {random: 3}, rate: 1}", crashes),
                TimelineEvent.Crash.class))
        .hasSize(20)
        .isEqualTo(listEvents(resolve(crashes), TimelineEvent.Crash.class));
  }

  @Test
  void multipliesOverlappingSlowFactors() {
    FaultTimeline timeline =
        resolve(
            "{at: 1s, for: 2s, type: slow, nodes: [0], factor: 2}",
            "{at: 2s, for: 2s, type: slow, nodes: [0], factor: 5}");
    assertThat(listEvents(timeline, TimelineEvent.SetCpuFactor.class))
        .map(TimelineEvent.SetCpuFactor::factor)
        .containsExactly(2.0, 10.0, 5.0, 1.0);
  }

  @Test
  void separatesGroupsOnlyWhileThePartitionLasts() {
    FaultTimeline timeline =
        resolve("{at: 1s, for: 1s, type: partition, groups: [{machines: [0]}, [5, 6]]}");
    assertThat(timeline.isPartitioned(SECOND, 4, 5)).isTrue();
    assertThat(timeline.isPartitioned(SECOND, 6, 0)).isTrue();
    assertThat(timeline.isPartitioned(SECOND, 5, 6)).isFalse();
    assertThat(timeline.isPartitioned(SECOND, 4, 7)).isFalse();
    assertThat(timeline.isPartitioned(2 * SECOND, 4, 5)).isFalse();
  }

  private static <T> List<T> listEvents(FaultTimeline timeline, Class<T> type) {
    return timeline.events().stream().filter(type::isInstance).map(type::cast).toList();
  }
}
