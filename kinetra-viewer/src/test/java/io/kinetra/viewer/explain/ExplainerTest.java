package io.kinetra.viewer.explain;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.trace.EventType;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.NodeTrace;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunDirectory;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.check.TraceSession;
import io.kinetra.verify.history.TraceIndex;
import io.kinetra.viewer.SimulatedRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExplainerTest {
  private static final String SPLIT =
      "config: {ownership.policy: available}\nfaults: [{at: 5s, for: 20s, type: partition, groups: [[0, 1, 2], [3, 4]]}]";

  @TempDir Path directory;

  @Test
  void explainsTheSuccessorOfAFrozenHost() throws IOException {
    TraceIndex index =
        SimulatedRun.run(directory, "faults: [{at: 5s, type: pause, nodes: [3], length: 20s}]");
    ActorHistory history = findActorOfNode3(index);
    Chain chain = ActorExplainer.explain(index, ActorStory.read(index, history.name())).get(0);
    assertThat(chain.title()).contains("on node 3: it lost the name; the next owner was node");
    assertThat(chain.steps().stream().map(Step::text).collect(Collectors.joining("\n")))
        .containsSubsequence(
            "node 3 is paused",
            "gets no answer",
            "suspect",
            "without node 3",
            "the successor",
            "node 3 runs again",
            "is told that it lost")
        .containsSubsequence("the lease of node 3 expires", "the successor");
    // A view may remove the node before any suspicion of it has expired.
    assertThat(chain.has(Step.Kind.VERDICT))
        .isEqualTo(
            index.readAccusations(3).stream()
                .anyMatch(event -> !Records.MemberChange.read(event).isLive()));
    assertThat(history.overlaps()).isEmpty();
    // The activation stops running at its lease's expiry, long before its frozen host can say so.
    assertThat(history.activations().get(0).running().get(0).endNanos())
        .isLessThan(history.activations().get(1).lifetime().startNanos());
  }

  @Test
  void marksAnEndByCrashAsInferred() throws IOException {
    TraceIndex index = SimulatedRun.run(directory, "faults: [{at: 5s, type: crash, nodes: [3]}]");
    assertThat(explainActor(index, findActorOfNode3(index).name()))
        .containsSubsequence(
            "node 3 crashes",
            "ends with the process of node 3 [inferred]",
            "dropped (no_process)",
            "the successor")
        .doesNotContain("waits for a quorum");
  }

  @Test
  void omitsTheLeaseOfAnEarlierProcess() throws IOException {
    TraceIndex index =
        SimulatedRun.run(
            directory, "faults: [{at: 5s, type: crash, nodes: [3], restart_after: 100ms}]");
    long crashNanos = HostHistory.read(index, 3).findProcessEnd(1_000_000_000L).getTimeNanos();
    Interval nextProcess = new Interval(crashNanos + 100_000_000L, Long.MAX_VALUE);

    assertThat(explainNode(index, 3)).contains("the last lease of the crashed process");
    assertThat(
            Chain.format(NodeExplainer.explain(index, index.readOverview(), 3, nextProcess), null))
        .contains("node 3 joins")
        .doesNotContain("the last lease of the crashed process");
  }

  @Test
  void saysThatItsTotalsLackTheMessagesOfMatches() throws IOException {
    TraceIndex index = SimulatedRun.run(directory, "");

    assertThat(explainActor(index, findActorOfNode3(index).name()))
        .containsPattern("Callers of .* one-way messages.* of a match .* are not traced");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: crash, nodes: [0, 1, 2] | down or paused: nodes 0-2",
        "type: crash, nodes: [2, 3, 4] | down or paused: nodes 2-4",
        "for: 20s, type: partition, groups: [[0, 1], [2, 3], [4]] | too few reach each other"
      })
  void namesALostQuorum(String fault, String expectedCause) throws IOException {
    TraceIndex index =
        SimulatedRun.run(directory, "expect: outage\nfaults: [{at: 5s, " + fault + "}]");

    assertThat(explainActor(index, findActorOfNode3(index).name()))
        .containsSubsequence("waits for a quorum", expectedCause);
  }

  @Test
  void findsTheOverlapsThatTheCheckerCounted() throws IOException {
    TraceIndex index = SimulatedRun.run(directory, SPLIT);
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
    assertThat(explainNode(index, 3))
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
    assertThat(explainActor(index, "42"))
        .contains("(kind match)", "(kind player)")
        .doesNotContain("successor", "overlap");
    assertThat(explainActor(index, "match/42"))
        .contains("(kind match)")
        .doesNotContain("(kind player)");
  }

  @Test
  void escapesControlCharactersInNames() {
    assertThat(Chain.format(List.of(new Chain("a\nb\u001b[2J", List.of())), null))
        .isEqualTo("a\\x0ab\\x1b[2J\n");
  }

  @Test
  void tellsWhatBecameOfEveryRequestForAName() throws IOException {
    TraceIndex index = SimulatedRun.run(directory, SPLIT);
    List<ActorStory> stories =
        readActors(index).map(history -> ActorStory.read(index, history.name())).toList();

    JsonNode requests = index.getReport().path("requests");
    assertThat(
            stories.stream()
                .flatMap(story -> story.events().stream())
                .filter(event -> event.getType() == EventType.REQUEST))
        .hasSize(
            requests.path("ok").asInt()
                + requests.path("refused").asInt()
                + requests.path("unknown").asInt());
    assertThat(explainActor(index, "session/" + findActorOfNode3(index).name()))
        .contains(
            "Callers of", "answered by activation 1 on node 3", "answered by activation 2 on node")
        .containsPattern("\\d+ requests? (refused|unknown).*, from nodes? [012]");
  }

  @Test
  void neverCallsALosingDuplicateTheNextOwner() throws IOException {
    TraceIndex index = SimulatedRun.run(directory, SPLIT);
    List<ActorHistory> histories =
        readActors(index)
            .filter(
                history ->
                    history.activations().size() == 2
                        && history.activations().get(1).ending().equals("lost"))
            .toList();

    assertThat(histories).isNotEmpty();
    for (ActorHistory history : histories) {
      assertThat(explainActor(index, history.name()))
          .doesNotContain("next owner", "successor")
          .contains(
              "it was a duplicate, and the name stayed with node "
                  + history.activations().get(0).host());
    }
  }

  @Test
  void showsACrashThatFollowsEarlierSuspicions() throws IOException {
    TraceIndex index =
        SimulatedRun.run(
            directory,
            "faults: [{at: 1s, for: 39s, type: partition, groups: [[0, 1, 2], [3, 4]]}, {at: 30s, type: crash, nodes: [3]}]");

    assertThat(explainNode(index, 3))
        .containsSubsequence(
            "marks node 3", "suspect", "node 3 crashes", "node 4 marks node 3", "suspect")
        .containsPattern("process +node 3 starts");
  }

  @Test
  void showsTheProbesThatOneWayLossDropped() throws IOException {
    TraceIndex index =
        SimulatedRun.run(directory, "faults: [{at: 5s, for: 10s, type: loss, rate: 1, to: [3]}]");

    assertThat(explainNode(index, 3))
        .containsPattern("probe +node \\d sends .*ping.* gets no answer: .*dropped \\(loss\\)");
  }

  /** Each set of faults makes healthy nodes suspect each other. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: loss, rate: 0.7 | meanwhile it gets answers to",
        "type: loss, rate: 1, from: [3] | answer dropped (loss)",
        "type: delay, from: [3], latency: 3s | answer lost or not processed in time"
      })
  void givesEachUnansweredRequestOneFate(String fault, String expectedText) throws IOException {
    TraceIndex index = SimulatedRun.run(directory, "faults: [{at: 2s, for: 36s, " + fault + "}]");
    List<String> texts =
        IntStream.range(0, 5)
            .boxed()
            .flatMap(node -> NodeExplainer.explain(index, node).stream())
            .flatMap(chain -> chain.steps().stream())
            .filter(step -> step.kind() == Step.Kind.PROBE)
            .map(Step::text)
            .toList();

    assertThat(texts).anyMatch(text -> text.contains(expectedText));
    for (String text : texts) {
      Matcher parts =
          Pattern.compile("sends (\\d+) .*? \\((.*?)\\) and gets no answer: ([^;]*)").matcher(text);
      assertThat(parts.find()).as(text).isTrue();
      assertThat(parts.group(2)).doesNotContain("ack", "gossip", "stall_report", "notice");
      assertThat(List.of(sumTally(parts.group(2)), sumTally(parts.group(3))))
          .as(text)
          .containsOnly(Integer.parseInt(parts.group(1)));
    }
  }

  @Test
  void callsNoRequestUnansweredWithoutAFault() throws IOException {
    TraceIndex index = SimulatedRun.run(directory, "");
    Interval window = new Interval(5_000_000_000L, 30_000_000_000L);

    for (int accused = 1; accused < 5; accused++) {
      assertThat(ProbeEvidence.find(index, 0, accused, window)).isEmpty();
      assertThat(ProbeEvidence.find(index, accused, 0, window)).isEmpty();
    }
  }

  private static int sumTally(String tally) {
    return Stream.of(tally.split(", "))
        .mapToInt(part -> part.contains(" × ") ? Integer.parseInt(part.split(" ")[0]) : 1)
        .sum();
  }

  private static String explainActor(TraceIndex index, String name) {
    return Chain.format(ActorExplainer.explain(index, ActorStory.read(index, name)), null);
  }

  private static String explainNode(TraceIndex index, int node) {
    return Chain.format(NodeExplainer.explain(index, node), null);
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
        .filter(event -> event.getType() == EventType.ACTOR)
        .map(event -> Records.ActorChange.read(event).name().format())
        .distinct()
        .map(name -> ActorHistory.read(index, name));
  }
}
