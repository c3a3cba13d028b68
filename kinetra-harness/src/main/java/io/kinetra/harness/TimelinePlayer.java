package io.kinetra.harness;

import io.kinetra.harness.child.ChildCommand;
import io.kinetra.harness.child.NodeReport;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.trace.ProcessEvent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies a timeline's process faults to the local nodes until the scenario has ended. */
final class TimelinePlayer {
  /** Lets the last requests reach their deadline of 2 s. */
  private static final long TAIL_NANOS = 2_500_000_000L;

  private static final long STANDBY_LEAD_NANOS = 5_000_000_000L;
  private static final long TICK_NANOS = 100_000_000;
  private static final long PROGRESS_INTERVAL_NANOS = 10_000_000_000L;

  /** How often CPU time is read, which bounds what a process that exits by itself takes along. */
  private static final long CPU_INTERVAL_NANOS = 1_000_000_000;

  private final long rampNanos;
  private final long durationNanos;
  private final SortedMap<Integer, NodeSlot> slotsByNode = new TreeMap<>();
  private final Deque<TimelineEvent.OnNode> steps = new ArrayDeque<>();
  private final Deque<TimelineEvent.Restart> unpreparedRestarts = new ArrayDeque<>();
  private final BitSet externallyEndedNodes = new BitSet();
  private final RunJournal journal;
  private final RunListener listener;
  private long nextTickNanos;
  private long nextCpuReadingNanos;
  private long nextProgressNanos = PROGRESS_INTERVAL_NANOS;

  /** Creates a player that skips the steps before {@code fromNanos}. */
  TimelinePlayer(
      Scenario scenario,
      FaultTimeline timeline,
      long fromNanos,
      List<NodeSlot> slots,
      RunJournal journal,
      RunListener listener) {
    this.durationNanos = scenario.durationNanos();
    this.rampNanos = scenario.workload().rampNanos();
    this.journal = journal;
    this.listener = listener;
    slots.forEach(slot -> slotsByNode.put(slot.getNode(), slot));
    for (TimelineEvent event : timeline.events()) {
      if (event instanceof TimelineEvent.OnNode step && step.timeNanos() >= fromNanos) {
        steps.add(step);
        if (step instanceof TimelineEvent.Restart restart
            && !restart.isExternal()
            && slotsByNode.containsKey(step.node())) {
          unpreparedRestarts.add(restart);
        } else if (step instanceof TimelineEvent.Crash crash && crash.isExternal()) {
          externallyEndedNodes.set(step.node());
        }
      }
    }
  }

  /**
   * Returns the CPU time of all local node processes from the end of the ramp to that of the
   * duration.
   */
  long play() throws IOException, InterruptedException {
    playUntil(rampNanos);
    long startCpuNanos = readCpuNanos();
    playUntil(durationNanos);
    long cpuNanos = readCpuNanos() - startCpuNanos;
    playUntil(durationNanos + TAIL_NANOS);
    return cpuNanos;
  }

  private void playUntil(long endNanos) throws IOException, InterruptedException {
    while (true) {
      long nowNanos = journal.getScenarioNanos();
      if (!steps.isEmpty() && steps.element().timeNanos() <= Math.min(nowNanos, endNanos)) {
        applyNextStep();
      } else if (nowNanos >= endNanos) {
        journal.recordFaultsUntil(endNanos);
        return;
      } else {
        journal.recordFaultsUntil(nowNanos);
        supervise(nowNanos);
        long wakeNanos =
            Math.min(
                nowNanos + TICK_NANOS / 5,
                steps.isEmpty() ? endNanos : Math.min(endNanos, steps.element().timeNanos()));
        TimeUnit.NANOSECONDS.sleep(wakeNanos - journal.getScenarioNanos());
      }
    }
  }

  private void applyNextStep() throws IOException, InterruptedException {
    killSimultaneousCrashes();
    TimelineEvent.OnNode step = steps.remove();
    NodeSlot slot = slotsByNode.get(step.node());
    ProcessEvent externalEvent = findExternalEvent(step);
    if (externalEvent != null) {
      journal.recordProcessAt(step.timeNanos(), step.node(), externalEvent);
    } else if (slot != null) {
      applyStep(slot, step);
    }
  }

  /** Signals the crashes at the head of the queue together, before waiting for any of them. */
  private void killSimultaneousCrashes() throws IOException, InterruptedException {
    long timeNanos = steps.element().timeNanos();
    List<NodeSlot> victims = new ArrayList<>();
    for (TimelineEvent.OnNode step : steps) {
      if (!(step instanceof TimelineEvent.Crash crash) || step.timeNanos() != timeNanos) {
        break;
      }
      NodeSlot slot = slotsByNode.get(step.node());
      if (slot != null && !crash.isExternal()) {
        victims.add(slot);
        if (crash.isWitnessed()) {
          slot.prepareWitnessedCrash();
        } else {
          slot.prepareSilentCrash();
        }
      }
    }
    victims.forEach(NodeSlot::beginCrash);
  }

  /** Every host records these, because the host of the node may be the one that is gone. */
  private static @Nullable ProcessEvent findExternalEvent(TimelineEvent step) {
    if (step instanceof TimelineEvent.Crash crash && crash.isExternal()) {
      return ProcessEvent.CRASH;
    } else if (step instanceof TimelineEvent.Pause pause && pause.isExternal()) {
      return ProcessEvent.PAUSE;
    }
    return step instanceof TimelineEvent.Resume resume && resume.isExternal()
        ? ProcessEvent.RESUME
        : null;
  }

  /** The node processes apply clock and CPU steps themselves. */
  private static void applyStep(NodeSlot slot, TimelineEvent step)
      throws IOException, InterruptedException {
    if (step instanceof TimelineEvent.Crash) {
      slot.completeCrash();
    } else if (step instanceof TimelineEvent.Pause) {
      slot.pause();
    } else if (step instanceof TimelineEvent.Resume) {
      slot.resume();
    } else if (step instanceof TimelineEvent.Leave leave) {
      slot.leave(leave.isForced());
    } else if (step instanceof TimelineEvent.Restart restart) {
      slot.restart(restart.disk());
    } else if (step instanceof TimelineEvent.Recover recover) {
      slot.send(
          recover.isFirst() ? ChildCommand.RECOVER_OR_INITIALIZE : ChildCommand.RECOVER,
          recover.tokenFloor());
    }
  }

  private void supervise(long nowNanos) throws IOException, InterruptedException {
    if (!unpreparedRestarts.isEmpty()
        && unpreparedRestarts.element().timeNanos() - STANDBY_LEAD_NANOS <= nowNanos) {
      Objects.requireNonNull(slotsByNode.get(unpreparedRestarts.remove().node())).spawnStandby();
    }
    SortedMap<Integer, NodeReport> reportsByNode = new TreeMap<>();
    for (NodeSlot slot : slotsByNode.values()) {
      slot.poll(externallyEndedNodes.get(slot.getNode()));
      NodeProcess process = slot.getCurrent();
      if (process != null) {
        reportsByNode.put(slot.getNode(), process.getReport());
        for (String note = process.pollNote(); note != null; note = process.pollNote()) {
          listener.onNote(nowNanos, slot.getNode(), note);
        }
      }
    }
    if (nowNanos >= nextCpuReadingNanos) {
      nextCpuReadingNanos = nowNanos + CPU_INTERVAL_NANOS;
      readCpuNanos();
    }
    if (nowNanos >= nextTickNanos) {
      nextTickNanos = nowNanos + TICK_NANOS;
      listener.onTick(nowNanos, reportsByNode);
    }
    if (nowNanos >= nextProgressNanos && nowNanos < durationNanos) {
      nextProgressNanos = (nowNanos / PROGRESS_INTERVAL_NANOS + 1) * PROGRESS_INTERVAL_NANOS;
      listener.onProgress(describeProgress(nowNanos, reportsByNode.values()));
    }
  }

  private String describeProgress(long nowNanos, Collection<NodeReport> reports) {
    NodeReport latest =
        reports.stream()
            .max(Comparator.comparingInt(NodeReport::viewNumber))
            .orElse(NodeReport.INITIAL);
    return String.format(
        Locale.ROOT,
        "%.0f of %.0f s: view %d has %d members; here %d processes, %d leased, %d actors, %d messages handled",
        nowNanos / 1e9,
        durationNanos / 1e9,
        latest.viewNumber(),
        latest.memberCount(),
        reports.size(),
        reports.stream().filter(NodeReport::isLeased).count(),
        reports.stream().mapToLong(NodeReport::actorCount).sum(),
        reports.stream().mapToLong(NodeReport::handledCount).sum());
  }

  private long readCpuNanos() {
    return slotsByNode.values().stream().mapToLong(NodeSlot::readCpuNanos).sum();
  }
}
