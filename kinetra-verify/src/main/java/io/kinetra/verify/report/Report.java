package io.kinetra.verify.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The verdict and figures of one run; docs/reference/reports.md defines each. A maximum is 0 if
 * nothing happened that it measures.
 *
 * @param inconclusiveReasons why the run could not test its promises
 * @param violations the earliest violations of each invariant, in time order
 * @param violationCount the number of violations, listed or not
 * @param violationCounts that number for each invariant or part of one
 * @param firstOverlaps the earliest overlaps, which violate S1 only under the exclusive policy
 * @param ownerSample what a merge compares between machines; only a {@link ReportFile} includes it
 * @param warnings the limits of this check, such as missing events
 * @param repliesPerCpuSecond null unless the CPU time is known for the interval of the figures
 * @param load the source of the load's figures, which only a {@link ReportFile} includes
 * @param ledger what merged reports need to check S6 and S10, also only in a {@link ReportFile}
 */
public record Report(
    String name,
    String transport,
    long seed,
    Verdict verdict,
    List<String> inconclusiveReasons,
    List<Violation> violations,
    long violationCount,
    Map<String, Long> violationCounts,
    String traceDigest,
    @JsonProperty("duration_s") double durationSeconds,
    @JsonProperty("wall_s") double wallSeconds,
    @JsonProperty("cpu_s") double cpuSeconds,
    @JsonProperty("replies_per_cpu_s") @Nullable Long repliesPerCpuSecond,
    long messageCount,
    Requests requests,
    OneWayMessages oneWayMessages,
    @JsonProperty("latency_ms") Latency latency,
    @Nullable Double remoteMessageShare,
    @JsonProperty("tick_lateness_ms") @Nullable Lateness tickLateness,
    @Nullable Double loadMaxOverMean,
    Placement placement,
    @JsonProperty("detection_max_s") double detectionMaxSeconds,
    @JsonProperty("failover_max_s") double failoverMaxSeconds,
    FaultFigures faults,
    @JsonProperty("convergence_max_s") double convergenceMaxSeconds,
    long falseDeathCount,
    long overlapCount,
    List<Overlap> firstOverlaps,
    OwnerSample ownerSample,
    Map<String, Long> refusals,
    Lookups lookups,
    Membership membership,
    Actors actors,
    Coverage coverage,
    long eventCount,
    List<String> warnings,
    LoadFigures load,
    List<LedgerRow> ledger) {

  static final ObjectMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** A stored report of release 0.1.0 lacks these fields. */
  public Report {
    oneWayMessages = Objects.requireNonNullElse(oneWayMessages, OneWayMessages.NONE);
    violationCounts = Objects.requireNonNullElse(violationCounts, new TreeMap<>());
    ledger = Objects.requireNonNullElse(ledger, List.of());
    faults = Objects.requireNonNullElse(faults, FaultFigures.NONE);
    ownerSample = Objects.requireNonNullElse(ownerSample, OwnerSample.NONE);
  }

  /** Percentiles in milliseconds, which are infinite if too many inputs never arrived. */
  public record Lateness(
      @JsonSerialize(using = InfinitySerializer.class) double p50,
      @JsonSerialize(using = InfinitySerializer.class) double p99,
      @JsonSerialize(using = InfinitySerializer.class) double p999) {}

  /** Where messages came from and how actors moved. A ratio is null if its divisor is 0. */
  public record Placement(
      @Nullable Double matchHandledShare,
      @Nullable Double sameNodeShare,
      @Nullable Double loadMinOverMean,
      @Nullable Double messagesMinOverMean,
      @Nullable Double messagesMaxOverMean,
      Map<String, Long> moves,
      @JsonProperty("moves_per_s") @Nullable Double movesPerSecond,
      @Nullable Double movesPerNewActor,
      @JsonProperty("move_pause_ms") Latency movePause) {}

  /**
   * The ends of the requests that were scheduled during the measured interval.
   *
   * @param skipped those that were never sent, because their node had stalled
   */
  public record Requests(
      long ok, long refused, long unknown, long refusedByRestartingCaller, long skipped) {}

  /** Milliseconds from the scheduled send time to the reply. */
  public record Latency(double p50, double p99, double p999, double max) {}

  /** The ends of the lookups that began during the measured interval. */
  public record Lookups(long owner, long notFound, long unavailable) {}

  /**
   * Probe round trips in milliseconds.
   *
   * @param idleP99 before the first fault
   * @param worstWindowP99 in the worst five-second window
   */
  public record ProbeRoundTrip(double p50, double p99, double idleP99, double worstWindowP99) {}

  /**
   * The control channel's payload bytes sent per second during the measured interval.
   *
   * @param relayCount the nodes that sent more than three times the median
   */
  public record ControlTraffic(
      double ordinaryMean, double ordinaryMax, int relayCount, double relayMean, double relayMax) {}

  /**
   * The figures of the control plane.
   *
   * @param formationSeconds from the last process start until all nodes first agreed; null if never
   * @param isConverged whether the nodes agreed at the end, or P5 did not apply there
   */
  public record Membership(
      @JsonProperty("formation_s") @Nullable Double formationSeconds,
      @JsonProperty("is_converged") boolean isConverged,
      int viewCount,
      long evictionCount,
      long healthyEvictionCount,
      @JsonProperty("probe_round_trip_ms") ProbeRoundTrip probeRoundTrip,
      @JsonProperty("control_bytes_per_s") ControlTraffic controlTraffic) {}

  /**
   * The transitions of activations.
   *
   * @param lostTakenCount the lost activations whose name had another owner
   * @param lostUntakenCount the lost activations whose name nobody had taken
   */
  public record Actors(
      long startedCount,
      long suspendedCount,
      long resumedCount,
      long lostTakenCount,
      long lostUntakenCount) {}

  /**
   * How much the conditional promises applied, which shows whether a clean verdict is vacuous.
   *
   * @param detectionCount the pairs of a crash and an observer that P2 covered
   * @param settledSeconds the time during which P5 required agreement
   * @param healthyShare the share of node time during the measured interval that S2 covered
   * @param quorumShare the share of the measured interval with a well-connected quorum, under S7
   * @param settledCallCount the calls that P5 required to be answered
   * @param restoreCount the restores that S5 compared with an earlier activation's save
   * @param moveCount the moves of an actor's state that were compared with its origin, under S6
   * @param tracedShare the share of names that have an event for each message
   * @param checkedNodeCount the nodes on the machines whose output was checked
   */
  public record Coverage(
      long detectionCount,
      @JsonProperty("settled_s") double settledSeconds,
      double healthyShare,
      double quorumShare,
      long settledCallCount,
      long restoreCount,
      long moveCount,
      double tracedShare,
      int nodeCount,
      int checkedNodeCount) {}

  public static @Nullable Long computeRepliesPerCpuSecond(Requests requests, double cpuSeconds) {
    return cpuSeconds > 0 ? Math.round(requests.ok() / cpuSeconds) : null;
  }

  /** Returns the report as one line of JSON. */
  public String toJson() {
    return toJson(new TreeMap<>());
  }

  /** Returns the report as one line of JSON, with {@code extraFields} at its end. */
  public String toJson(Map<String, ?> extraFields) {
    ObjectNode tree = MAPPER.valueToTree(this);
    tree.remove(List.of("load", "ledger", "owner_sample"));
    extraFields.forEach((key, value) -> tree.set(key, MAPPER.valueToTree(value)));
    return tree.toString();
  }

  /** Returns the report as lines for a terminal. */
  public String toText() {
    return ReportText.format(this);
  }
}
