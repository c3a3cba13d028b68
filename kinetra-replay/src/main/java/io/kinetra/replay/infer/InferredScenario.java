package io.kinetra.replay.infer;

import io.kinetra.core.CoreConfigKeys;
import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.merge.ProcessSurvey;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioWriter;
import io.kinetra.scenario.WorkloadSpec;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The scenario that the recordings show.
 *
 * @param scenario with periods of steady loss or delay; it labels the replay's trace
 * @param rerun with the loss and delay of each link in each second; it is written to the file
 * @param originNanos the replay's time at scenario time 0
 * @param caveats what {@code rerun} assumes where the recordings are silent
 */
public record InferredScenario(
    Scenario scenario, Scenario rerun, long originNanos, List<String> caveats) {

  /** The requests per second and node for recordings that did not count them. */
  private static final double PLACEHOLDER_RATE = 50;

  public static InferredScenario infer(ClusterHistory history) {
    long originNanos = Formation.findEndNanos(history);
    long durationNanos = Faults.roundLength(history.endNanos() - originNanos);
    List<Fault> processFaults = ProcessFaultInference.infer(history, originNanos);
    NetworkFaults network =
        NetworkFaults.infer(Observations.collect(history, originNanos, Long.MAX_VALUE));
    List<String> caveats = ProcessFaultInference.listCaveats(history, originNanos);
    for (String type : network.averagedTypes()) {
      caveats.add(
          "the scenario averages the "
              + type
              + " over periods, since each link's would take over "
              + LinkSchedule.MAX_FAULT_COUNT
              + " faults; choose a shorter period with --from and --to");
    }
    Scenario scenario =
        new Scenario(
            "recorded",
            1,
            durationNanos,
            new ClusterSpec(history.addresses().size(), history.getMachineCount())
                .withSeeds(ProcessFaultInference.inferSeeds(history, originNanos)),
            NetworkSpec.DEFAULT,
            history.processes().get(0).process().readConfig(CoreConfigKeys.ALL),
            inferWorkload(history, caveats),
            mergeFaults(processFaults, network.periods(), durationNanos));
    return new InferredScenario(
        scenario,
        new ClusterInference(history, originNanos, caveats)
            .applyTo(
                scenario.withFaults(
                    mergeFaults(
                        RecoveryRepetition.repeatRecoveries(processFaults, scenario.faults()),
                        network.schedule(),
                        durationNanos))),
        originNanos,
        caveats);
  }

  private static List<Fault> mergeFaults(
      List<Fault> first, List<Fault> second, long durationNanos) {
    return Stream.concat(first.stream(), second.stream())
        .filter(fault -> fault.atNanos() < durationNanos)
        .sorted(Comparator.comparingLong(Fault::atNanos))
        .toList();
  }

  private static WorkloadSpec inferWorkload(ClusterHistory history, List<String> caveats) {
    long actorCount = 0;
    long requestCount = 0;
    long countedNanos = 0;
    for (ProcessHistory process : history.processes()) {
      List<ProcessHistory> siblings = history.processesByNode().get(process.node());
      boolean isLast = process.equals(siblings.get(siblings.size() - 1));
      actorCount += isLast && process.endNanos() == ProcessSurvey.NEVER ? process.actorCount() : 0;
      requestCount += process.requestCount();
      countedNanos += process.countedNanos();
    }
    if (countedNanos == 0) {
      caveats.add(
          "the scenario's request rate is a placeholder, since the recordings did not count requests");
    }
    double rate =
        countedNanos == 0
            ? PLACEHOLDER_RATE
            : Math.round(1e11 * requestCount / countedNanos) / 100.0;
    // Requests need a name to go to.
    return WorkloadSpec.NONE.toBuilder()
        .setActorCount((int) Math.max(1, actorCount))
        .setRequestRate(rate)
        .build();
  }

  /** Returns the scenario file, with comments on what is inferred and which node is which. */
  public String toYaml(ClusterHistory history) {
    String nodes =
        IntStream.range(0, history.addresses().size())
            .mapToObj(
                node ->
                    "# node "
                        + node
                        + " = "
                        + history.addresses().get(node).toString()
                        + (history.processesByNode().get(node).isEmpty()
                                && !history.unrecordedEnds().containsKey(node)
                            ? " (no recording, so its faults are unknown)"
                            : "")
                        + "\n")
            .collect(Collectors.joining());
    return String.format(
            Locale.ROOT,
            """
            # Inferred from recordings; time 0 is %s, or %.3f s of their replay.
            # The faults, the number of actors and the mean request rate are measured.
            """,
            history.wallClock().format(originNanos),
            originNanos / 1e9)
        + caveats.stream().map(caveat -> "# But " + caveat + ".\n").collect(Collectors.joining())
        + ScenarioWriter.write(rerun)
        + nodes;
  }
}
