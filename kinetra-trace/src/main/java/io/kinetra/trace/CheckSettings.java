package io.kinetra.trace;

import io.kinetra.core.data.DataConfig;
import io.kinetra.scenario.Expectation;
import io.kinetra.scenario.MatchSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.WorkloadSpec;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the checkers need to know of a run's scenario.
 *
 * @param hasWorkload whether the session actors run, and report the steps of their state
 * @param expectations the states that the scenario causes on purpose
 * @param rampNanos the first part of the load, which the figures leave out
 * @param tracedShare the share of the workload's names that have an event for each message
 * @param firstLocalNode the first of the nodes that this directory's machine runs
 * @param localNodeCount their number, or 0 if the run has only one directory
 * @param hasStorelessSessions whether it is known that no session actor uses the store
 * @param hasStorelessRelays whether it is known that no relay uses the store
 * @param clockIndexes in a replay, equal for the nodes whose times come from one clock; otherwise,
 *     and before release 0.4.0, empty
 * @param zoneCount the zones among which the machines are divided in order, or 0
 * @param isReplicated whether the session actors are replicated
 * @param mayFillHolders whether the replicated states can reach {@code replication.max_copy_size}
 */
public record CheckSettings(
    boolean hasWorkload,
    Set<Expectation> expectations,
    long rampNanos,
    double tracedShare,
    int firstLocalNode,
    int localNodeCount,
    boolean hasStorelessSessions,
    boolean hasStorelessRelays,
    List<Integer> clockIndexes,
    int zoneCount,
    boolean isReplicated,
    boolean mayFillHolders) {
  /** A node lowers {@code replication.max_copy_size} to an eighth of its heap, here of 256 MiB. */
  private static final long MIN_DEFAULT_COPY_BYTES = 32 << 20;

  /** A bound on the copies of the topics and of the actors with numbered inputs. */
  private static final long INPUT_COPY_BYTES = 1 << 20;

  private static final long COPY_OVERHEAD_BYTES = 1 << 10;

  /** The settings of a run without a scenario. */
  public static final CheckSettings DEFAULT =
      new CheckSettings(
          false, Collections.emptySet(), 0, 1, 0, 0, false, false, List.of(), 0, false, false);

  public CheckSettings {
    expectations = Collections.unmodifiableSet(new TreeSet<>(expectations));
    clockIndexes = Objects.requireNonNullElse(clockIndexes, List.of());
  }

  public static CheckSettings of(Scenario scenario, NameSample sample) {
    WorkloadSpec workload = scenario.workload();
    return new CheckSettings(
        workload.actorCount() > 0,
        scenario.expectations(),
        workload.rampNanos(),
        sample.share(),
        0,
        0,
        !workload.hasDurableSessions(),
        workload.relay() == null || !workload.relay().isDurable(),
        List.of(),
        scenario.cluster().zoneCount(),
        workload.isReplicated(),
        mayFillHolders(scenario));
  }

  /** One holder may have two versions of every state. */
  private static boolean mayFillHolders(Scenario scenario) {
    MatchSpec match = scenario.workload().match();
    long stateBytes =
        COPY_OVERHEAD_BYTES + (match == null ? 0 : match.stateBytes() + match.growthBytes());
    return INPUT_COPY_BYTES + 2 * stateBytes * scenario.workload().actorCount()
        >= Math.min(MIN_DEFAULT_COPY_BYTES, scenario.config().get(DataConfig.MAX_COPY_SIZE));
  }

  public CheckSettings withLocalNodes(int first, int count) {
    return new CheckSettings(
        hasWorkload,
        expectations,
        rampNanos,
        tracedShare,
        first,
        count,
        hasStorelessSessions,
        hasStorelessRelays,
        clockIndexes,
        zoneCount,
        isReplicated,
        mayFillHolders);
  }

  public CheckSettings withClockIndexes(List<Integer> newIndexes) {
    return new CheckSettings(
        hasWorkload,
        expectations,
        rampNanos,
        tracedShare,
        firstLocalNode,
        localNodeCount,
        hasStorelessSessions,
        hasStorelessRelays,
        newIndexes,
        zoneCount,
        isReplicated,
        mayFillHolders);
  }

  /** Returns whether any target of the workload's one-way messages may use the store. */
  public boolean mayUseStore() {
    return !hasStorelessSessions || !hasStorelessRelays;
  }

  /** Returns whether the target with {@code nameId}, which is negative for a relay, may use it. */
  public boolean mayUseStore(long nameId) {
    return nameId >= 0 ? !hasStorelessSessions : !hasStorelessRelays;
  }
}
