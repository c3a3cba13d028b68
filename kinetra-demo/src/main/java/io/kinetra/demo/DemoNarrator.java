package io.kinetra.demo;

import io.kinetra.core.event.MemberStatus;
import io.kinetra.harness.RunListener;
import io.kinetra.harness.child.NodeReport;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.ProcessEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns the run's events and the nodes' notes into the demo's story and its live state. */
final class DemoNarrator implements RunListener {
  private static final long RATE_INTERVAL_NANOS = 1_000_000_000;

  private static final class NodeState {
    ProcessEvent process = ProcessEvent.START;
    MemberStatus status = MemberStatus.ALIVE;
    boolean isMember = true;
    long lastHandledCount;
    long messageRate;
  }

  private static final class MatchState {
    int host = NodeAddresses.NO_NODE;
    long fencingToken;
    long tick;
    long lastAnswerNanos;
    boolean isAnswering;
  }

  private final DemoScreen screen;
  private final List<NodeState> nodes =
      Stream.generate(NodeState::new).limit(Demo.MATCH_NAMES.size()).toList();
  private final List<MatchState> matches =
      Stream.generate(MatchState::new).limit(Demo.MATCH_NAMES.size()).toList();
  private boolean hasFaultStarted;

  /** The matches whose node was killed or frozen, and those that have had a successor. */
  private final Set<String> interruptedNames = new TreeSet<>();

  private final Set<String> continuedNames = new TreeSet<>();
  private final List<String> failures = new ArrayList<>();
  private long lastRateNanos;

  DemoNarrator(DemoScreen screen) {
    this.screen = screen;
  }

  /** Returns what the players saw go wrong, once the run has ended. */
  List<String> findFailures() {
    Stream<String> silent =
        IntStream.range(0, matches.size())
            .filter(index -> !matches.get(index).isAnswering)
            .mapToObj(
                index -> "match " + Demo.MATCH_NAMES.get(index) + " did not answer at the end");
    Stream<String> unmoved =
        interruptedNames.stream()
            .filter(name -> !continuedNames.contains(name))
            .map(name -> "match " + name + " did not go on after its node had failed");
    return Stream.of(failures.stream(), silent, unmoved).flatMap(Function.identity()).toList();
  }

  @Override
  public void onProgress(String message) {
    if (lastRateNanos == 0 && !message.startsWith("scenario time")) {
      screen.printSetupStep(message);
    }
  }

  @Override
  public void onProcess(long scenarioNanos, int node, ProcessEvent event) {
    nodes.get(node).process = event;
    hasFaultStarted = true;
    for (int index = 0; index < matches.size(); index++) {
      if (matches.get(index).host == node
          && (event == ProcessEvent.CRASH || event == ProcessEvent.PAUSE)) {
        interruptedNames.add(Demo.MATCH_NAMES.get(index));
        continuedNames.remove(Demo.MATCH_NAMES.get(index));
      }
    }
    screen.printEvent(
        scenarioNanos,
        event == ProcessEvent.START || event == ProcessEvent.RESUME ? Tone.ACTION : Tone.FAULT,
        switch (event) {
          case CRASH, STOP -> "kill -9 node " + node;
          case PAUSE -> "kill -STOP node " + node + ": frozen, with all its matches in memory";
          case RESUME -> "kill -CONT node " + node + ": it wakes up, unaware of what it missed";
          case START -> "start a new process for node " + node;
        });
  }

  @Override
  public void onNote(long scenarioNanos, int node, String text) {
    String[] fields = text.split(" ", -1);
    switch (DemoNote.valueOf(fields[0])) {
      case FRAME ->
          handleFrame(
              scenarioNanos,
              fields[1],
              Integer.parseInt(fields[2]),
              Long.parseLong(fields[3]),
              Long.parseLong(fields[4]),
              Long.parseLong(fields[5]));
      case UNANSWERED -> handleSilence(scenarioNanos, fields[1]);
      case MEMBER ->
          handleMember(scenarioNanos, Integer.parseInt(fields[1]), MemberStatus.valueOf(fields[2]));
      case VIEW ->
          handleView(
              scenarioNanos, fields[1], Integer.parseInt(fields[2]), Integer.parseInt(fields[3]));
      case SUSPENDED ->
          screen.printEvent(
              scenarioNanos,
              Tone.WARNING,
              "node " + node + " has no lease, so it suspends match " + fields[1]);
      case LOST ->
          screen.printEvent(
              scenarioNanos,
              Tone.SUCCESS,
              "the old match "
                  + fields[1]
                  + " on node "
                  + node
                  + " is told that it lost, and stops");
    }
  }

  private void handleFrame(
      long scenarioNanos, String name, int host, long fencingToken, long tick, long startTick) {
    MatchState match = matches.get(Demo.MATCH_NAMES.indexOf(name));
    boolean isSuccessor = match.host != NodeAddresses.NO_NODE && fencingToken != match.fencingToken;
    long continuedTick = isSuccessor ? startTick : tick;
    if (continuedTick < match.tick) {
      failures.add("match " + name + " went back from tick " + match.tick + " to " + continuedTick);
    }
    if (isSuccessor) {
      continuedNames.add(name);
      screen.printEvent(
          scenarioNanos,
          startTick < match.tick ? Tone.FAULT : Tone.SUCCESS,
          String.format(
              Locale.ROOT,
              "match %s goes on from tick %d on node %d after %.1f s; players last saw %d",
              name,
              startTick,
              host,
              (scenarioNanos - match.lastAnswerNanos) / 1e9,
              match.tick));
    }
    match.host = host;
    match.fencingToken = fencingToken;

    match.tick = tick;

    match.lastAnswerNanos = scenarioNanos;
    match.isAnswering = true;
  }

  private void handleSilence(long scenarioNanos, String name) {
    MatchState match = matches.get(Demo.MATCH_NAMES.indexOf(name));
    // A request that timed out may be older than the latest answer.
    if (match.isAnswering && scenarioNanos - match.lastAnswerNanos > RATE_INTERVAL_NANOS) {
      match.isAnswering = false;
      screen.printEvent(
          scenarioNanos, Tone.WARNING, "match " + name + " stands still at tick " + match.tick);
    }
  }

  private void handleMember(long scenarioNanos, int node, MemberStatus status) {
    NodeState state = nodes.get(node);
    if (status != state.status && (status == MemberStatus.SUSPECT || status == MemberStatus.DEAD)) {
      screen.printEvent(
          scenarioNanos,
          Tone.WARNING,
          "node "
              + node
              + (status == MemberStatus.SUSPECT
                  ? " misses its probes and is suspected"
                  : " is marked dead"));
    }
    state.status = status;
  }

  private void handleView(long scenarioNanos, String viewNumber, int node, int generation) {
    nodes.get(node).isMember = generation != 0;
    if (hasFaultStarted) {
      screen.printEvent(
          scenarioNanos,
          generation == 0 ? Tone.WARNING : Tone.SUCCESS,
          "view "
              + viewNumber
              + (generation == 0
                  ? " evicts node " + node + "; its names are free once its lease expires"
                  : " admits node " + node + " as a new generation"));
    }
  }

  @Override
  public void onTick(long scenarioNanos, SortedMap<Integer, NodeReport> reportsByNode) {
    if (scenarioNanos > Demo.SCENARIO.durationNanos()) {
      return;
    }
    boolean isRateDue = scenarioNanos - lastRateNanos >= RATE_INTERVAL_NANOS;
    List<DemoScreen.NodeRow> rows = new ArrayList<>();
    for (int node = 0; node < nodes.size(); node++) {
      NodeState state = nodes.get(node);
      NodeReport report = reportsByNode.getOrDefault(node, NodeReport.INITIAL);
      if (isRateDue) {
        state.messageRate =
            Math.max(0, report.handledCount() - state.lastHandledCount)
                * RATE_INTERVAL_NANOS
                / (scenarioNanos - lastRateNanos);
        state.lastHandledCount = report.handledCount();
      }
      rows.add(describeNode(node, state, report));
    }
    lastRateNanos = isRateDue ? scenarioNanos : lastRateNanos;
    screen.showState(scenarioNanos, rows);
  }

  private DemoScreen.NodeRow describeNode(int node, NodeState state, NodeReport report) {
    String process =
        switch (state.process) {
          case CRASH, STOP -> "killed";
          case PAUSE -> "frozen";
          case START, RESUME -> "running";
        };
    String membership = state.isMember ? state.status.name().toLowerCase(Locale.ROOT) : "evicted";
    boolean isRunning = state.process == ProcessEvent.START || state.process == ProcessEvent.RESUME;
    Tone tone =
        !isRunning
            ? Tone.FAULT
            : state.isMember && state.status == MemberStatus.ALIVE && report.isLeased()
                ? Tone.SUCCESS
                : Tone.WARNING;
    String featured =
        IntStream.range(0, matches.size())
            .filter(index -> matches.get(index).host == node)
            .mapToObj(
                index ->
                    Demo.MATCH_NAMES.get(index)
                        + ":"
                        + (matches.get(index).isAnswering
                            ? String.valueOf(matches.get(index).tick)
                            : "?"))
            .collect(Collectors.joining(" "));
    return new DemoScreen.NodeRow(
        tone, process, membership, report.actorCount(), state.messageRate, featured);
  }
}
