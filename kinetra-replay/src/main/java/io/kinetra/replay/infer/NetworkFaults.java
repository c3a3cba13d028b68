package io.kinetra.replay.infer;

import io.kinetra.scenario.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * What the network did to the recorded datagrams.
 *
 * @param periods partitions, and periods of steady loss or delay, which a person can read
 * @param schedule the same link by link and second by second, which a rerun follows
 * @param averagedTypes the fault types whose schedule would be too long, and so keeps the periods
 */
record NetworkFaults(List<Fault> periods, List<Fault> schedule, List<String> averagedTypes) {
  /** Explains the sharpest evidence first, because each step sets its datagrams aside. */
  static NetworkFaults infer(Observations observations) {
    List<Fault> partitions = PartitionInference.infer(observations);
    NetworkFaults faults =
        new NetworkFaults(
            new ArrayList<>(partitions), new ArrayList<>(partitions), new ArrayList<>());
    for (Symptom symptom : Symptom.values()) {
      List<Fault> periods =
          observations.explainTentatively(() -> inferPeriods(observations, symptom));
      Optional<List<Fault>> schedule = LinkSchedule.refine(observations, symptom, periods);
      faults.periods.addAll(periods);
      faults.schedule.addAll(schedule.orElse(periods));
      if (schedule.isEmpty()) {
        faults.averagedTypes.add(symptom.name().toLowerCase(Locale.ROOT));
      }
    }
    return faults;
  }

  private static List<Fault> inferPeriods(Observations observations, Symptom symptom) {
    List<Fault> periods = new ArrayList<>(NodeFaultInference.infer(observations, symptom));
    periods.addAll(LinkFaultInference.infer(observations, symptom));
    periods.addAll(NetworkFaultInference.infer(observations, symptom));
    return periods;
  }
}
