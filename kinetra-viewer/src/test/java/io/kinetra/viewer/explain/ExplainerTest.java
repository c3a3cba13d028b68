package io.kinetra.viewer.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.check.TraceSession;
import io.kinetra.verify.history.TraceIndex;
import io.kinetra.verify.trace.NodeAddresses;
import io.kinetra.verify.trace.NodeTrace;
import io.kinetra.verify.trace.ProcessEvent;
import io.kinetra.verify.trace.Records;
import io.kinetra.verify.trace.RunDirectory;
import io.kinetra.verify.trace.RunManifest;
import io.kinetra.viewer.SimulatedRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExplainerTest {
  @TempDir Path directory;

  @Test
  void explainsTheSuccessorOfAFrozenHost() throws IOException {
    TraceIndex index =
        SimulatedRun.run(directory, "faults: [{at: 5s, type: pause, nodes: [3], length: 20s}]");
    ActorHistory history = findActorOfNode3(index);
    Chain chain = ActorExplainer.explain(index, history).get(0);
    assertThat(chain.title()).contains("on node 3: it lost the name; the next owner was node");
    assertThat(chain.steps().stream().map(Step::text).collect(Collectors.joining("\n")))
        .containsSubsequence(
            "node 3 is paused",
            "gets no answer",
            "suspect",
            "dead",
            "without node 3",
            "the successor",
            "node 3 runs again",
            "is told that it lost")
        .containsSubsequence("the lease of node 3 expires", "the successor");
    assertThat(history.overlaps()).isEmpty();
    // The activation stops running at its lease's expiry, long before its frozen host can say so.
    assertThat(history.activations().get(0).running().get(0).endNanos())
        .isLessThan(history.activations().get(1).lifetime().startNanos());
  }

  @Test
  void marksAnEndByCrashAsInferred() throws IOException {
    TraceIndex index = SimulatedRun.run(directory, "faults: [{at: 5s, type: crash, nodes: [3]}]");
    assertThat(Chain.format(ActorExplainer.explain(index, findActorOfNode3(index))))
        .containsSubsequence(
            "node 3 crashes",
            "ends with the process of node 3 [inferred]",
            "dropped (no_process)",
            "the successor");
  }

  @Test
  void findsTheOverlapsThatTheCheckerCounted() throws IOException {
    TraceIndex index =
        SimulatedRun.run(
            directory,
            "config: {ownership.policy: available}\nfaults: [{at: 5s, for: 20s, type: partition, groups: [[0, 1, 2], [3, 4]]}]");
    long overlapCount =
        readActors(index)
            .mapToLong(
                history ->
                    history.overlaps().stream()
                        .map(overlap -> List.of(overlap.firstIndex(), overlap.secondIndex()))
                        .distinct()
                        .count())
            .sum();
    assertThat(overlapCount)
        .isPositive()
        .isEqualTo(index.getReport().path("overlap_count").asLong());
    assertThat(Chain.format(NodeExplainer.explain(index, 3)))
        .contains("a partition between nodes 0-2 and nodes 3-4", "dropped (partition)");
  }

  @Test
  void rebuildsAMissingIndexWithTheSameContent() throws IOException {
    TraceIndex written =
        SimulatedRun.run(
            directory, "faults: [{at: 5s, type: crash, nodes: [3], restart_after: 9s}]");
    List<Chain> expected = NodeExplainer.explain(written, 3);
    Files.delete(new RunDirectory(directory).getHistoryPath());
    assertThat(NodeExplainer.explain(RunChecker.openIndex(List.of(directory), () -> {}), 3))
        .isNotEmpty()
        .isEqualTo(expected);
  }

  @Test
  void keepsActorsOfDifferentKindsApart() throws IOException {
    RunManifest manifest = RunManifest.of("kinds", RunManifest.SIMULATOR, 1, 1, 1, true);
    try (TraceSession session = new TraceSession(manifest, 1, 1, directory)) {
      session.getPartitionWriter(0).recordProcess(0, 0, ProcessEvent.START);
      NodeTrace trace =
          new NodeTrace(
              session.getPartitionWriter(0),
              0,
              Channel.DATA,
              new NodeAddresses(new NodeAddress[] {NodeAddress.ofIpv4(0, 1)}),
              time -> time);
      trace.onLease(1, 1, 100);
      trace.onActor(2, "match", ActorKey.of("match", "42"), 1, 1, ActorEvent.STARTED, null);
      trace.onActor(3, "player", ActorKey.of("player", "42"), 2, 1, ActorEvent.STARTED, null);
      assertThat(session.finish(10, 0).violations()).isEmpty();
    }
    TraceIndex index = RunChecker.openIndex(List.of(directory), () -> {});
    assertThat(Chain.format(ActorExplainer.explain(index, ActorHistory.read(index, "42"))))
        .contains("(kind match)", "(kind player)")
        .doesNotContain("successor", "overlap");
  }

  @Test
  void escapesControlCharactersInNames() {
    assertThat(Chain.format(List.of(new Chain("a\nb\u001b[2J", List.of()))))
        .isEqualTo("a\\x0ab\\x1b[2J\n");
  }

  private static ActorHistory findActorOfNode3(TraceIndex index) {
    return readActors(index)
        .filter(history -> history.activations().get(0).host() == 3)
        .findFirst()
        .orElseThrow();
  }

  private static Stream<ActorHistory> readActors(TraceIndex index) {
    return IntStream.range(0, index.getBucketCount())
        .mapToObj(index::readBucket)
        .flatMap(List::stream)
        .map(event -> Records.ActorChange.read(event).name().format())
        .distinct()
        .map(name -> ActorHistory.read(index, name));
  }
}
