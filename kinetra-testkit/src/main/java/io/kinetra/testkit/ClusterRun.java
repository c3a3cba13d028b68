package io.kinetra.testkit;

import io.kinetra.api.Application;
import io.kinetra.sim.ClusterListener;
import io.kinetra.sim.EventLog;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.UnreadableStateException;
import io.kinetra.verify.check.CoverageChecker;
import io.kinetra.verify.report.Report;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One cluster of a test, and what remains of it for a comparison. */
final class ClusterRun implements ClusterListener {
  private final Path directory;
  private final boolean isCompared;
  private final CallLog calls = new CallLog(this::getNowNanos);
  private @Nullable SimulatedCluster cluster;
  private String traceDigest = "";
  private boolean isOutageAllowed;

  ClusterRun(Path directory, boolean isCompared) {
    this.directory = directory;
    this.isCompared = isCompared;
  }

  @Override
  public void onCreated(SimulatedCluster created) {
    if (cluster != null) {
      throw new IllegalStateException("a builder starts one cluster; call buildCluster for each");
    }
    cluster = created;
  }

  @Override
  public Application decorateApplication(int node, Application application) {
    return isCompared ? new LoggedApplication(application, node, calls) : application;
  }

  void allowOutage() {
    isOutageAllowed = true;
  }

  boolean hasCluster(SimulatedCluster other) {
    return other.equals(cluster);
  }

  Path getDirectory() {
    return directory;
  }

  List<CallLog.Call> getCalls() {
    return calls.getCalls();
  }

  String getTraceDigest() {
    return traceDigest;
  }

  /** Ends the cluster; returns what is wrong with its run, or null. */
  @Nullable String finish(boolean areApplicationFailuresAllowed) {
    if (cluster == null) {
      return null;
    }
    Report report = cluster.finish();
    // A durable kind answers an unreadable state with START_FAILED, which a rollback test expects.
    List<EventLog.ApplicationFailure> failures =
        cluster.getEvents().getApplicationFailures().stream()
            .filter(failure -> !(failure.failure() instanceof UnreadableStateException))
            .toList();
    traceDigest = report.traceDigest();
    cluster = null;
    if (!report.violations().isEmpty()) {
      return "violated invariants " + report.violations();
    }
    if (!failures.isEmpty() && !areApplicationFailuresAllowed) {
      return describe(failures.get(0));
    }
    if (!report.inconclusiveReasons().stream().allMatch(CoverageChecker::isOutageReason)) {
      return "was inconclusive: " + report.inconclusiveReasons();
    }
    return isOutageAllowed || report.inconclusiveReasons().isEmpty()
        ? null
        : "was inconclusive: "
            + report.inconclusiveReasons()
            + ". If the test intends that, call SimulationRun.allowOutage(cluster).";
  }

  private long getNowNanos() {
    return cluster == null ? 0 : cluster.getNowNanos();
  }

  private static String describe(EventLog.ApplicationFailure failure) {
    StringWriter stackTrace = new StringWriter();
    failure.failure().printStackTrace(new PrintWriter(stackTrace));
    return failure.subject()
        + " on node="
        + failure.node()
        + " at time_ns="
        + failure.timeNanos()
        + " threw "
        + stackTrace
        + "If that is expected, call SimulationRun.allowApplicationFailures().";
  }
}
