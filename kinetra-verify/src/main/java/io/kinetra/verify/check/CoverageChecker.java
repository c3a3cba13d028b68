package io.kinetra.verify.check;

import io.kinetra.scenario.Expectation;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Measurement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Finds the reasons why a run without violations could not test its promises. */
public final class CoverageChecker {
  /** An unexpected outage may take up this share of a run's time, and of its calls. */
  private static final double MAX_OUTAGE_SHARE = 0.5;

  private static final String LOST_DISKS_REASON =
      "the run ended without a quorum, and with lost disks; add a fault of type recover to act as the operator";
  private static final String NO_QUORUM_REASON = "no quorum was well connected when the run ended";
  private static final String OUTAGE_SUFFIX = "; if that is intended, add expect: outage";

  private CoverageChecker() {}

  /** Returns whether {@code reason}, one of a report's inconclusive reasons, is an outage. */
  public static boolean isOutageReason(String reason) {
    return reason.equals(LOST_DISKS_REASON)
        || reason.equals(NO_QUORUM_REASON)
        || reason.endsWith(OUTAGE_SUFFIX);
  }

  static List<String> listInconclusiveReasons(
      CheckContext context, GroundTruth truth, CallChecker calls, long runEndNanos) {
    Measurement measurement = context.getMeasurement();
    long endNanos = measurement.getLoadEndNanos(runEndNanos);
    List<String> reasons = new ArrayList<>();
    if (!measurement.hasStarted(endNanos - 1)) {
      return reasons;
    }
    Set<Expectation> expected = context.getManifest().checks().expectations();
    if (!truth.getSituation(endNanos - 1).hasServingSide() && truth.needsOperator()) {
      reasons.add(LOST_DISKS_REASON);
    } else if (!expected.isEmpty() && !calls.hasSettledAfterFaults()) {
      reasons.add(
          "the scenario has the key expect, so it must end with a connected quorum and 30 s without a change in its faults, to test the recovery");
    } else if (!truth.getSituation(endNanos - 1).hasServingSide()) {
      reasons.add(NO_QUORUM_REASON);
    }
    double outageShare =
        truth.computeMean(
            measurement.getSecondNanos(0),
            endNanos,
            situation -> situation.hasServingSide() ? 0 : 1);
    if (outageShare > MAX_OUTAGE_SHARE && !expected.contains(Expectation.OUTAGE)) {
      reasons.add(
          format(
              "no quorum was well connected for %.0f%% of the run" + OUTAGE_SUFFIX, outageShare));
    }
    if (calls.computeOverloadShare() > CallChecker.OVERLOAD_SHARE
        && !expected.contains(Expectation.OVERLOAD)) {
      reasons.add(
          format(
              "the cluster was overloaded: %.1f%% of the calls failed or were skipped while no fault explained it",
              calls.computeOverloadShare()));
    } else if (calls.computeFailedShare() > MAX_OUTAGE_SHARE && expected.isEmpty()) {
      reasons.add(format("%.0f%% of the calls failed" + OUTAGE_SUFFIX, calls.computeFailedShare()));
    }
    return reasons;
  }

  private static String format(String pattern, double share) {
    return String.format(Locale.ROOT, pattern, 100 * share);
  }
}
