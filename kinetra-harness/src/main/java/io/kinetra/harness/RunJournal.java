package io.kinetra.harness;

import io.kinetra.harness.hosts.Coordination;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.Scenario;
import io.kinetra.trace.DurableStream;
import io.kinetra.trace.FaultRecorder;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The run's own trace stream, with the process and fault events, and its list of failures. */
final class RunJournal implements Closeable {
  private final Coordination coordination;
  private final RunListener listener;
  private final DurableStream stream;
  private final List<String> failures = new ArrayList<>();
  private @Nullable FaultRecorder faults;

  RunJournal(RunDirectory directory, int hostIndex, Coordination coordination, RunListener listener)
      throws IOException {
    this.coordination = coordination;
    this.listener = listener;
    this.stream = new DurableStream(directory, "host-" + hostIndex);
  }

  void schedule(Scenario scenario, FaultTimeline timeline) {
    faults = new FaultRecorder(stream.getWriter(), scenario, timeline, getStartNanos());
  }

  boolean isScheduled() {
    return faults != null;
  }

  /** Returns the run time of scenario time 0. */
  long getStartNanos() {
    return coordination.getStartNanos();
  }

  long getScenarioNanos() {
    return coordination.getRunNanos() - getStartNanos();
  }

  /** Writes the fault events up to {@code scenarioNanos}. */
  void recordFaultsUntil(long scenarioNanos) {
    if (faults != null) {
      faults.recordUntil(getStartNanos() + scenarioNanos);
    }
  }

  /** Records what this host has just done to a process, or seen of it. */
  void recordProcess(int node, ProcessEvent event) {
    recordProcessAt(getScenarioNanos(), node, event);
    if (isScheduled()) {
      listener.onProcess(getScenarioNanos(), node, event);
    }
  }

  void recordProcessAt(long scenarioNanos, int node, ProcessEvent event) {
    recordFaultsUntil(scenarioNanos);
    stream.getWriter().recordProcess(getStartNanos() + scenarioNanos, node, event);
  }

  void recordSocketsOpen(int node) {
    long scenarioNanos = getScenarioNanos();
    recordFaultsUntil(scenarioNanos);
    stream.getWriter().recordNote(getStartNanos() + scenarioNanos, node, Records.SOCKETS_OPEN_NOTE);
  }

  /** Records something that the scenario did not ask for, which makes the run fail. */
  void recordFailure(int node, String description) {
    String message = "node " + node + " " + description;
    failures.add(message);
    stream.getWriter().recordNote(coordination.getRunNanos(), node, description);
    listener.onProgress(message);
  }

  List<String> getFailures() {
    return List.copyOf(failures);
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }
}
