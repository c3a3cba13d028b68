package io.kinetra.replay.merge;

import io.kinetra.recording.SystemClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Gives the processes that read one kernel clock one conversion to the common time, so that the
 * order of their events is exact.
 *
 * @param clocks by process index
 * @param leaders by process index, the longest recorded process with the same kernel clock
 */
record SharedClocks(List<ProcessClock> clocks, List<Integer> leaders) {
  /** Copies of one virtual machine have one boot id, and clocks that differ by more than this. */
  private static final long MAX_DISAGREEMENT_NANOS = CausalClocks.MAX_POSTPONEMENT_NANOS;

  /** Converts {@code estimates}, which {@link ClockSolver} has made for each process alone. */
  static SharedClocks unify(List<ProcessSurvey> surveys, List<ProcessClock> estimates) {
    List<ProcessClock> clocks = new ArrayList<>(estimates);
    List<Integer> leaders = new ArrayList<>(IntStream.range(0, surveys.size()).boxed().toList());
    Map<Long, ProcessSurvey> leadersByBootId = new HashMap<>();
    // The longest recording has the best estimate of the drift.
    for (ProcessSurvey survey :
        surveys.stream()
            .sorted(Comparator.comparingLong(each -> each.firstNanos - each.lastNanos))
            .toList()) {
      SystemClock system = getSystemClock(survey);
      if (system.bootId() == 0) {
        continue;
      }
      ProcessSurvey leader = leadersByBootId.computeIfAbsent(system.bootId(), unused -> survey);
      ProcessClock base = estimates.get(leader.process.index());
      long aheadNanos = getSystemClock(leader).originNanos() - system.originNanos();
      ProcessClock shared =
          new ProcessClock(
              base.anchorNanos() + aheadNanos, base.offsetNanos() - aheadNanos, base.drift());
      int index = survey.process.index();
      long differenceNanos =
          shared.toRunTime(survey.firstNanos) - estimates.get(index).toRunTime(survey.firstNanos);
      if (Math.abs(differenceNanos) <= MAX_DISAGREEMENT_NANOS) {
        clocks.set(index, shared);
        leaders.set(index, leader.process.index());
      }
    }
    return new SharedClocks(clocks, leaders);
  }

  /** Returns for each node the first one whose processes all read the same clock as all its own. */
  List<Integer> listClockIndexes(List<List<ProcessSurvey>> surveysByNode) {
    Map<Integer, Integer> firstNodesByLeader = new HashMap<>();
    List<Integer> indexes = new ArrayList<>();
    for (List<ProcessSurvey> surveys : surveysByNode) {
      int node = indexes.size();
      List<Integer> own =
          surveys.stream().map(survey -> leaders.get(survey.process.index())).distinct().toList();
      indexes.add(
          own.size() == 1 ? firstNodesByLeader.computeIfAbsent(own.get(0), unused -> node) : node);
    }
    return indexes;
  }

  private static SystemClock getSystemClock(ProcessSurvey survey) {
    return survey.process.getHeader().process().systemClock();
  }
}
