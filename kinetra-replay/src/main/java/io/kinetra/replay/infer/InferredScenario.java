package io.kinetra.replay.infer;

import io.kinetra.core.CoreConfigKeys;
import io.kinetra.core.config.Config;
import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.merge.ProcessSurvey;
import io.kinetra.verify.scenario.ClusterSpec;
import io.kinetra.verify.scenario.Fault;
import io.kinetra.verify.scenario.NetworkSpec;
import io.kinetra.verify.scenario.Scenario;
import io.kinetra.verify.scenario.ScenarioWriter;
import io.kinetra.verify.scenario.WorkloadSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The scenario that the recordings show.
 *
 * @param originNanos the replay's time at scenario time 0
 */
public record InferredScenario(Scenario scenario, long originNanos) {
  /** A node whose first lease comes later than this was added to a running cluster. */
  private static final long FORMATION_NANOS = 60 * Observations.SECOND;

  private static final int MIN_ACTOR_COUNT = 100;
  private static final double REQUEST_RATE = 50;
  private static final double LOOKUP_RATE = 1;
  private static final double ZIPF_EXPONENT = 0.8;

  public static InferredScenario infer(ClusterHistory history) {
    long originNanos =
        history.processesByNode().stream()
            .filter(processes -> !processes.isEmpty())
            .mapToLong(processes -> processes.get(0).firstLeaseNanos())
            .filter(nanos -> nanos <= FORMATION_NANOS)
            .max()
            .orElse(0);
    long durationNanos = Faults.roundLength(history.endNanos() - originNanos);
    List<Fault> faults =
        Stream.of(
                ProcessFaultInference.infer(history, originNanos),
                inferNetworkFaults(Observations.collect(history, originNanos)))
            .flatMap(List::stream)
            .filter(fault -> fault.atNanos() < durationNanos)
            .sorted(Comparator.comparingLong(Fault::atNanos))
            .toList();
    long actorCount =
        history.processes().stream()
            .filter(process -> process.endNanos() == ProcessSurvey.NEVER)
            .mapToLong(ProcessHistory::actorCount)
            .sum();
    WorkloadSpec workload =
        new WorkloadSpec(
            (int) Math.max(MIN_ACTOR_COUNT, actorCount),
            0,
            REQUEST_RATE,
            LOOKUP_RATE,
            ZIPF_EXPONENT,
            WorkloadSpec.NONE.payloadBytes(),
            0,
            0);
    Config config = history.processes().get(0).process().readConfig(CoreConfigKeys.ALL);
    ClusterSpec cluster = new ClusterSpec(history.addresses().size(), history.getMachineCount());
    return new InferredScenario(
        new Scenario(
            "recorded", 1, durationNanos, cluster, NetworkSpec.DEFAULT, config, workload, faults),
        originNanos);
  }

  /** Explains the sharpest evidence first, because each step sets its datagrams aside. */
  static List<Fault> inferNetworkFaults(Observations observations) {
    List<Fault> faults = new ArrayList<>(PartitionInference.infer(observations));
    for (Symptom symptom : Symptom.values()) {
      faults.addAll(NodeFaultInference.infer(observations, symptom));
      faults.addAll(NetworkFaultInference.infer(observations, symptom));
    }
    return faults;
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
                            ? " (no recording, so its faults are unknown)"
                            : "")
                        + "\n")
            .collect(Collectors.joining());
    return String.format(
            Locale.ROOT,
            """
            # Inferred from recordings; time 0 is %.3f s of their replay. The faults are measured.
            # The request rates are placeholders, because recordings hold no actor traffic.
            """,
            originNanos / 1e9)
        + ScenarioWriter.write(scenario)
        + nodes;
  }
}
