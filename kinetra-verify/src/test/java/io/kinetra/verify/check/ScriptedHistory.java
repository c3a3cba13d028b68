package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.ViewOrigin;
import io.kinetra.core.event.ViewRules;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.trace.CheckSettings;
import io.kinetra.trace.EventType;
import io.kinetra.trace.FaultRecorder;
import io.kinetra.trace.Impairment;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.NodeTrace;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunManifest;
import io.kinetra.trace.RunPhase;
import io.kinetra.trace.StateChange;
import io.kinetra.trace.TraceWriter;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.report.Report;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A scripted history for tests. It begins with five nodes that have formed view 1 at time 0; each
 * holds a lease until {@link #expireLease} or the end. Times are seconds, in any order.
 */
public final class ScriptedHistory {
  public static final int NODE_COUNT = 5;
  public static final long NAME_ID = 7;
  public static final long CLUSTER_ID = 77;

  private static final NodeAddresses ADDRESSES =
      new NodeAddresses(
          IntStream.range(0, NODE_COUNT)
              .mapToObj(ScriptedHistory::getAddress)
              .toArray(NodeAddress[]::new));

  private record Step(double seconds, int node, Consumer<TraceWriter> action) {}

  private final List<Step> steps = new ArrayList<>();
  private final double[] leaseExpiries = new double[NODE_COUNT];
  private final int[] generations = new int[NODE_COUNT];
  private final Map<Long, Long> handledCounts = new TreeMap<>();
  private RunManifest manifest =
      RunManifest.of("scripted", RunManifest.SIMULATOR, 1, NODE_COUNT, NODE_COUNT, true);
  private View view = View.EMPTY;
  private boolean hasViewOrigins = true;

  public ScriptedHistory() {
    Arrays.fill(leaseExpiries, 1e4);
    for (int node = 0; node < NODE_COUNT; node++) {
      process(0, node, ProcessEvent.START);
    }
    changeView(0, List.of(0, 1, 2, 3, 4), List.of(0, 1, 2, 3, 4));
    for (int node = 0; node < NODE_COUNT; node++) {
      int index = node;
      atNode(0, node, trace -> trace.onLease(0, 1, toNanos(leaseExpiries[index])));
    }
    add(
        0.001,
        NodeAddresses.NO_NODE,
        writer -> writer.recordPhase(toNanos(0.001), RunPhase.MEASUREMENT_START));
  }

  public static long toNanos(double seconds) {
    return Math.round(seconds * 1e9);
  }

  public static NodeAddress getAddress(int node) {
    return NodeAddress.ofIpv4(0x0A000001 + node, 7400);
  }

  public ScriptedHistory useAvailablePolicy() {
    manifest = RunManifest.of("scripted", RunManifest.SIMULATOR, 1, NODE_COUNT, NODE_COUNT, false);
    return this;
  }

  /**
   * Declares that the session actors run, which report the steps of their state and use no store.
   */
  public ScriptedHistory useWorkload() {
    manifest =
        manifest.withChecks(
            new CheckSettings(true, Set.of(), 0, 1, 0, 0, true, true, List.of(), 0, false, false));
    return this;
  }

  /** Like {@link #useWorkload}, with replicated sessions. */
  public ScriptedHistory useReplicatedWorkload(boolean mayFill) {
    CheckSettings settings =
        new CheckSettings(true, Set.of(), 0, 1, 0, 0, false, true, List.of(), 0, true, mayFill);
    manifest = manifest.withChecks(settings);
    return this;
  }

  public ScriptedHistory setWireVersion(double seconds, int wireVersion) {
    return setRules(seconds, new ViewRules(wireVersion, new BitSet(), new BitSet(), toNanos(2)));
  }

  public ScriptedHistory setMaxPause(double seconds, double maxPauseSeconds) {
    return setRules(
        seconds, new ViewRules(6, new BitSet(), new BitSet(), toNanos(maxPauseSeconds)));
  }

  /** Repeats the present view with {@code rules}, which hold until the next view. */
  private ScriptedHistory setRules(double seconds, ViewRules rules) {
    IntArrayList none = new IntArrayList();
    Records.ViewChange change =
        new Records.ViewChange(
            view.getId(),
            view.getNumber(),
            view.getMemberCount(),
            false,
            view.getId(),
            none,
            none,
            none,
            ViewOrigin.UNKNOWN,
            false,
            rules);
    for (int node : view.listSlots(slot -> true)) {
      atNode(seconds, node, trace -> trace.recordView(toNanos(seconds), change));
    }
    return this;
  }

  public ScriptedHistory useSockets(double clockErrorSeconds) {
    return useSockets(clockErrorSeconds, NODE_COUNT);
  }

  public ScriptedHistory useSockets(double clockErrorSeconds, int machineCount) {
    manifest =
        RunManifest.of("scripted", RunManifest.SOCKETS, 1, NODE_COUNT, machineCount, true)
            .withHost(0, 0, toNanos(clockErrorSeconds));
    return this;
  }

  public ScriptedHistory useReplay() {
    manifest = RunManifest.of("scripted", RunManifest.REPLAY, 1, NODE_COUNT, NODE_COUNT, true);
    return this;
  }

  /** The nodes of each of the {@code machineCount} machines have recorded one boot id. */
  public ScriptedHistory useReplay(double clockErrorSeconds, int machineCount) {
    manifest =
        RunManifest.of("scripted", RunManifest.REPLAY, 1, NODE_COUNT, machineCount, true)
            .withHost(0, 0, toNanos(clockErrorSeconds));
    ClusterSpec machines = new ClusterSpec(NODE_COUNT, machineCount);
    manifest =
        manifest.withChecks(
            manifest
                .checks()
                .withClockIndexes(
                    IntStream.range(0, NODE_COUNT).mapToObj(machines::getMachine).toList()));
    return this;
  }

  /** Leaves out each view's cluster id and ancestors, as release 0.3.0 does. */
  public ScriptedHistory omitViewOrigins() {
    hasViewOrigins = false;
    return this;
  }

  /** Installs {@code next} of the cluster {@code clusterId}, whose parent is the first ancestor. */
  public ScriptedHistory installView(
      double seconds, int node, View previous, View next, long clusterId, View... ancestors) {
    ViewOrigin origin =
        new ViewOrigin(
            clusterId,
            Stream.of(ancestors)
                .filter(ancestor -> ancestor.getNumber() > 0)
                .map(View::getId)
                .toList());
    return atNode(
        seconds,
        node,
        trace ->
            trace.onView(
                toNanos(seconds), previous, next, hasViewOrigins ? origin : ViewOrigin.UNKNOWN));
  }

  public ScriptedHistory add(double seconds, int node, Consumer<TraceWriter> action) {
    steps.add(new Step(seconds, node, action));
    return this;
  }

  /** Removes the events of {@code node} so far; {@code NO_NODE} removes the start of the load. */
  public ScriptedHistory removeEvents(int node) {
    steps.removeIf(step -> step.node() == node);
    return this;
  }

  public ScriptedHistory atNode(double seconds, int node, Consumer<NodeTrace> action) {
    return add(
        seconds,
        node,
        writer ->
            action.accept(new NodeTrace(writer, node, Channel.DATA, ADDRESSES, time -> time)));
  }

  public ScriptedHistory process(double seconds, int node, ProcessEvent event) {
    return add(seconds, node, writer -> writer.recordProcess(toNanos(seconds), node, event));
  }

  public ScriptedHistory pause(double seconds, double endSeconds, int node) {
    return process(seconds, node, ProcessEvent.PAUSE)
        .process(endSeconds, node, ProcessEvent.RESUME);
  }

  public ScriptedHistory impair(double seconds, double endSeconds, Impairment impairment) {
    int id = steps.size();
    add(
        seconds,
        NodeAddresses.NO_NODE,
        writer -> writer.recordCondition(toNanos(seconds), id, List.of(impairment)));
    return add(
        endSeconds,
        NodeAddresses.NO_NODE,
        writer -> writer.recordCondition(toNanos(endSeconds), id, List.of()));
  }

  /** Separates the first {@code leftCount} nodes from the others. */
  public ScriptedHistory partition(double seconds, double endSeconds, int leftCount) {
    return impair(
        seconds,
        endSeconds,
        Impairment.of(Impairment.Kind.CUT, range(0, leftCount), range(leftCount, NODE_COUNT), 1));
  }

  public ScriptedHistory lose(double seconds, double endSeconds, double rate) {
    return impair(
        seconds,
        endSeconds,
        Impairment.of(Impairment.Kind.LOSS, range(0, NODE_COUNT), range(0, NODE_COUNT), rate));
  }

  /** Adds a {@code slow_handler} fault, whose actor starts on {@code host} 0.1 s later. */
  public ScriptedHistory addSlowHandler(
      double seconds, double endSeconds, int host, double handlerSeconds) {
    String kind = WorkloadNames.SLOW_KIND_PREFIX + "serial";
    ActorKey key = ActorKey.of(kind, "slow");
    atNode(
        seconds + 0.1,
        host,
        trace -> trace.onActor(toNanos(seconds + 0.1), kind, key, 9, 1, ActorEvent.STARTED, null));
    return impair(
        seconds,
        endSeconds,
        Impairment.of(
            Impairment.Kind.SLOW_HANDLER,
            range(0, NODE_COUNT),
            new BitSet(),
            handlerSeconds * 1e9));
  }

  public ScriptedHistory expireLease(double seconds, int node) {
    leaseExpiries[node] = seconds;
    return this;
  }

  public ScriptedHistory renewLease(double seconds, int node) {
    return atNode(seconds, node, trace -> trace.onLease(toNanos(seconds), 1, toNanos(1e4)));
  }

  /** Installs the next view at {@code observers}; calls must be made in time order. */
  public ScriptedHistory changeView(
      double seconds, List<Integer> members, List<Integer> observers) {
    View previous = view;
    int number = previous.getNumber() + 1;
    List<Member> entries = new ArrayList<>();
    for (int node : members) {
      generations[node] = previous.isOccupied(node) ? generations[node] : number;
      entries.add(
          new Member(
              node, getAddress(node), generations[node], node, false, MemberProfile.EMPTY_HOST));
    }
    View next = new View(number, 1_000 + number, NODE_COUNT, entries);
    view = next;
    for (int observer : observers) {
      View known = previous.isOccupied(observer) ? previous : View.EMPTY;
      installView(seconds, observer, known, next, CLUSTER_ID, previous);
      for (int node = 0; node < NODE_COUNT; node++) {
        if (known.getGeneration(node) != next.getGeneration(node)) {
          MemberStatus status = next.isOccupied(node) ? MemberStatus.ALIVE : MemberStatus.DEAD;
          member(seconds, observer, node, generations[node], 0, status, MemberCause.VIEW);
        }
      }
    }
    return this;
  }

  /** Founds a view of {@code node} alone, as a recovery does. */
  public ScriptedHistory recover(double seconds, int node) {
    int number = view.getNumber() + 4_096;
    Member founder =
        new Member(node, getAddress(node), number, node, false, MemberProfile.EMPTY_HOST);
    View next = new View(number, 1_000 + number, NODE_COUNT, List.of(founder));
    view = next;
    return installView(seconds, node, View.EMPTY, next, CLUSTER_ID);
  }

  public View getView() {
    return view;
  }

  /** Removes node 4 from the view of the others. */
  public ScriptedHistory evictLastNode(double seconds) {
    return changeView(seconds, List.of(0, 1, 2, 3), List.of(0, 1, 2, 3));
  }

  public ScriptedHistory member(
      double seconds,
      int observer,
      int member,
      int generation,
      int refutation,
      MemberStatus status,
      MemberCause cause) {
    return atNode(
        seconds,
        observer,
        trace ->
            trace.onMember(
                toNanos(seconds),
                getAddress(member),
                generation,
                refutation,
                status,
                cause,
                NodeAddress.NONE));
  }

  public ScriptedHistory markDead(double seconds, int observer, int member) {
    return member(
        seconds, observer, member, 1, 0, MemberStatus.DEAD, MemberCause.SUSPICION_TIMEOUT);
  }

  public ScriptedHistory actor(double seconds, int node, long fencingToken, ActorEvent event) {
    return actor(
        seconds,
        node,
        ActorKey.of(WorkloadNames.KIND_NAME, WorkloadNames.format(NAME_ID)),
        fencingToken,
        event);
  }

  public ScriptedHistory actor(
      double seconds, int node, ActorKey key, long fencingToken, ActorEvent event) {
    int generation = generations[node];
    return atNode(
        seconds,
        node,
        trace ->
            trace.onActor(toNanos(seconds), "kind", key, fencingToken, generation, event, null));
  }

  public ScriptedHistory stopActor(double seconds, int node, long fencingToken, StopReason reason) {
    ActorKey key = ActorKey.of(WorkloadNames.KIND_NAME, WorkloadNames.format(NAME_ID));
    return atNode(
        seconds,
        node,
        trace ->
            trace.onActor(
                toNanos(seconds), "kind", key, fencingToken, 1, ActorEvent.STOPPED, reason));
  }

  /** Ends a step that took 10 ms. */
  public ScriptedHistory changeState(
      double seconds, int node, long fencingToken, StateChange.Step step, long version) {
    return atNode(
        seconds,
        node,
        trace ->
            trace.recordState(
                toNanos(seconds), step, fencingToken, version, toNanos(seconds - 0.01)));
  }

  /** Handles a message of node 0; calls for one activation must be made in time order. */
  public ScriptedHistory handle(double seconds, int host, long fencingToken, long sequence) {
    long counter = handledCounts.merge(fencingToken, 1L, Long::sum);
    return atNode(
        seconds,
        host,
        trace -> trace.recordHandled(toNanos(seconds), 0, sequence, fencingToken, counter));
  }

  /** Ends a request of node 0. */
  public ScriptedHistory endRequest(
      double startSeconds, double seconds, long sequence, Outcome<?> outcome, long counter) {
    long startNanos = toNanos(startSeconds);
    return atNode(
        seconds,
        0,
        trace ->
            trace.recordRequest(
                toNanos(seconds), sequence, NAME_ID, startNanos, startNanos, outcome, counter));
  }

  public ScriptedHistory reply(
      double seconds, int host, long fencingToken, long sequence, long counter) {
    return endRequest(
        seconds - 0.01,
        seconds,
        sequence,
        new Outcome.Ok<>("", getAddress(host).toString(), fencingToken),
        counter);
  }

  public ScriptedHistory refuse(double seconds, long sequence, Refusal refusal) {
    return endRequest(seconds, seconds, sequence, new Outcome.Refused<>(refusal), 0);
  }

  /** Ends a request of node 0, in whose view {@code primary} has the name's shard. */
  public ScriptedHistory endRequestThroughPrimary(
      double startSeconds, double seconds, long sequence, Outcome<?> outcome, int primary) {
    return endRequestThroughReplicas(startSeconds, seconds, sequence, outcome, List.of(primary));
  }

  /** Ends a request of node 0, whose view has only {@code replicas}. */
  public ScriptedHistory endRequestThroughReplicas(
      double startSeconds,
      double seconds,
      long sequence,
      Outcome<?> outcome,
      List<Integer> replicas) {
    View routing =
        new View(
            1,
            2_000,
            NODE_COUNT,
            replicas.stream()
                .map(
                    node ->
                        new Member(
                            node, getAddress(node), 1, node, false, MemberProfile.EMPTY_HOST))
                .toList());
    long startNanos = toNanos(startSeconds);
    return atNode(
        seconds,
        0,
        trace -> {
          trace.getRecentViews().onView(0, View.EMPTY, routing);
          trace.recordRequest(
              toNanos(seconds), sequence, NAME_ID, startNanos, startNanos, outcome, 1);
        });
  }

  /** Restarts {@code node} with {@code disk}, 1 s after its crash. */
  public ScriptedHistory restart(double crashSeconds, int node, DiskState disk) {
    double seconds = crashSeconds + 1;
    TimelineEvent.Restart restart = new TimelineEvent.Restart(0, node, disk, false);
    process(crashSeconds, node, ProcessEvent.CRASH).process(seconds, node, ProcessEvent.START);
    return add(
        seconds,
        NodeAddresses.NO_NODE,
        writer -> FaultRecorder.recordStep(writer, toNanos(seconds), restart));
  }

  /** Adds an untraced sample of node 0, which it reports 3 s after {@code second} began. */
  public ScriptedHistory addLoadSample(int second, String counterName, long count) {
    LoadSample sample =
        new LoadSample(second, new TreeMap<>(Map.of(counterName, count)), new TreeMap<>());
    return atNode(
        second + 3, 0, trace -> trace.recordSample(EventType.LOAD, toNanos(second + 3), sample));
  }

  /** Ends a lookup of node 0. */
  public ScriptedHistory endLookup(double startSeconds, double seconds, Outcome<Owner> outcome) {
    return atNode(
        seconds,
        0,
        trace -> trace.recordLookup(toNanos(seconds), NAME_ID, toNanos(startSeconds), outcome));
  }

  public ScriptedHistory findOwner(
      double startSeconds, double seconds, int host, long fencingToken) {
    String address = getAddress(host).toString();
    return endLookup(
        startSeconds,
        seconds,
        new Outcome.Ok<>(new Owner(address, 1, 0, fencingToken), address, fencingToken));
  }

  /** Delivers a datagram of the first generation to node 0. */
  public ScriptedHistory deliver(double seconds, int from, int refutation) {
    WireWriter header = new WireWriter();
    DatagramHeader.write(header, 1, 1, refutation);
    return add(
        seconds,
        0,
        writer ->
            writer.recordDelivered(
                toNanos(seconds),
                Channel.DATA,
                from,
                0,
                header.getBuffer(),
                0,
                header.getLength()));
  }

  public Report check(double endSeconds) {
    return check(endSeconds, 1, null);
  }

  public Report check(double endSeconds, int threadCount, @Nullable Path outputDirectory) {
    steps.sort(Comparator.comparingDouble(Step::seconds));
    try (TraceSession session = new TraceSession(manifest, 2, threadCount, outputDirectory)) {
      for (Step step : steps) {
        if (step.seconds() < endSeconds) {
          session.completeEpoch(toNanos(step.seconds()));
          step.action()
              .accept(
                  step.node() < 0
                      ? session.getGlobalWriter()
                      : session.getPartitionWriter(step.node() % 2));
        }
      }
      return session.finish(toNanos(endSeconds), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Asserts that the history has no violation, and returns its report. */
  public Report assertAccepted(double endSeconds) {
    Report report = check(endSeconds);
    assertThat(report.violations()).isEmpty();
    return report;
  }

  /** Asserts that the history violates {@code invariant} with a message that has the given text. */
  public Report assertRejected(double endSeconds, String invariant, String messagePart) {
    Report report = check(endSeconds);
    assertThat(report.violations())
        .anySatisfy(
            violation ->
                assertThat(violation.invariant() + " " + violation.message())
                    .startsWith(invariant)
                    .contains(messagePart));
    return report;
  }

  /**
   * Asserts that a violation is still reported after {@code irrelevantChange}.
   *
   * @throws IllegalStateException if it is not reported before the change, so that a wrong history
   *     cannot pass for an expected failure
   */
  public void assertRejectedDespite(
      double endSeconds, String invariant, String messagePart, Runnable irrelevantChange) {
    try {
      assertRejected(endSeconds, invariant, messagePart);
    } catch (AssertionError e) {
      throw new IllegalStateException("the control does not violate invariant=" + invariant, e);
    }
    irrelevantChange.run();
    assertRejected(endSeconds, invariant, "");
  }

  public static BitSet range(int first, int limit) {
    BitSet nodes = new BitSet();
    nodes.set(first, limit);
    return nodes;
  }
}
