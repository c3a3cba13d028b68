package io.kinetra.harness;

import io.kinetra.harness.child.ChildCommand;
import io.kinetra.harness.child.NodeReport;
import io.kinetra.harness.child.RunFiles;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.node.support.DaemonThreads;
import io.kinetra.scenario.DiskState;
import io.kinetra.trace.ProcessEvent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The successive processes of one local node. The JVM for a restart is spawned ahead of time and
 * waits unbound, so that a restart can follow a crash by less than a JVM takes to start.
 */
final class NodeSlot {
  /** Spawns a process of a node. */
  @FunctionalInterface
  interface Spawner {
    NodeProcess spawn(int node, int processIndex) throws IOException;
  }

  private final int node;

  /** The nodes from {@link #node} on that share each process. */
  private final int coreCount;

  private final RunFiles files;
  private final Spawner spawner;
  private final RunJournal journal;
  private final Deque<NodeProcess> standbys = new ArrayDeque<>();
  private @Nullable NodeProcess current;
  private @Nullable DiskState deferredRestart;
  private int nextProcessIndex;
  private boolean isLeaving;
  private boolean isPaused;
  private boolean isRestarting;
  private boolean isEndRecorded;
  private long endedCpuNanos;

  NodeSlot(
      int node,
      int coreCount,
      int firstProcessIndex,
      RunFiles files,
      Spawner spawner,
      RunJournal journal) {
    this.node = node;
    this.coreCount = coreCount;
    this.nextProcessIndex = firstProcessIndex;
    this.files = files;
    this.spawner = spawner;
    this.journal = journal;
  }

  int getNode() {
    return node;
  }

  /** Returns the started process, or null between processes. */
  @Nullable NodeProcess getCurrent() {
    return current;
  }

  /** Returns the report of the started process, or else of the one that starts next. */
  NodeReport getReport() {
    NodeProcess process = current != null ? current : standbys.peek();
    return process == null ? NodeReport.INITIAL : process.getReport();
  }

  void spawnStandby() throws IOException {
    standbys.add(spawner.spawn(node, nextProcessIndex++));
  }

  void start() throws IOException {
    if (standbys.isEmpty()) {
      spawnStandby();
    }
    NodeProcess process = standbys.remove();
    current = process;
    recordProcess(ProcessEvent.START);
    isRestarting = journal.isScheduled();
    if (isRestarting) {
      process.send(ChildCommand.SCHEDULE, journal.getStartNanos());
    }
    process.send(ChildCommand.START);
  }

  void send(ChildCommand command, long argument) {
    if (current != null) {
      current.send(command, argument);
    }
  }

  /** Keeps the present data directory for a later restart with a stale disk. */
  void copyDisk() throws IOException {
    FileTrees.copy(files.getDataDirectory(node), files.getStaleCopy(node));
  }

  /**
   * Freezes the process and records its crash. Its witness reports the exit before this process
   * learns of it, so a later record would follow the eviction.
   */
  void prepareWitnessedCrash() throws IOException, InterruptedException {
    if (current != null && !isEndRecorded) {
      current.sendSignal("STOP");
      recordProcess(ProcessEvent.CRASH);
      isEndRecorded = true;
    }
  }

  /** Makes the next crash silent, as a power failure is. */
  void prepareSilentCrash() {
    if (current != null) {
      current.findWitnesses();
    }
  }

  /** Sends SIGKILL; {@link #completeCrash} follows, so that a machine's nodes die together. */
  void beginCrash() {
    if (current != null) {
      current.kill();
    }
  }

  void completeCrash() throws InterruptedException {
    deferredRestart = null;
    if (current != null) {
      retire(current, ProcessEvent.CRASH);
    }
  }

  /**
   * The trace's pause lies within the real one, so that no node is excused for longer than it
   * stood.
   */
  void pause() throws IOException, InterruptedException {
    if (current != null && !isPaused) {
      current.sendSignal("STOP");
      recordProcess(ProcessEvent.PAUSE);
      isPaused = true;
    }
  }

  void resume() throws IOException, InterruptedException {
    if (current != null && isPaused) {
      recordProcess(ProcessEvent.RESUME);
      current.sendSignal("CONT");
      isPaused = false;
    }
  }

  void leave(boolean isForced) {
    isLeaving = current != null;
    send(ChildCommand.DRAIN, isForced ? 1 : 0);
  }

  /** Starts a new process now, or as soon as the present one has ended. */
  void restart(DiskState disk) throws IOException {
    if (current != null) {
      deferredRestart = disk;
      return;
    }
    deferredRestart = null;
    if (disk != DiskState.INTACT) {
      FileTrees.delete(files.getDataDirectory(node));
    }
    if (disk == DiskState.STALE) {
      FileTrees.copy(files.getStaleCopy(node), files.getDataDirectory(node));
    }
    start();
  }

  /**
   * Notices a process that has left or exited.
   *
   * @param isExitExpected whether an external fault may have ended the process
   */
  void poll(boolean isExitExpected) throws IOException, InterruptedException {
    if (current == null) {
      return;
    }
    if (isRestarting && current.getReport().hasReached(NodeReport.Stage.STARTED)) {
      isRestarting = false;
      IntStream.range(node, node + coreCount).forEach(journal::recordSocketsOpen);
    }
    if (isLeaving && current.getReport().hasReached(NodeReport.Stage.STOPPED)) {
      current.kill();
      retire(current, ProcessEvent.STOP);
    } else if (!current.isAlive()) {
      int status = retire(current, ProcessEvent.CRASH);
      // After Ctrl-C it is the launcher that kills the processes.
      if (!isExitExpected && !DaemonThreads.isShuttingDown()) {
        journal.recordFailure(
            node, "exited with status " + status + "; see " + files.getLogFile(node));
      }
    }
    if (current == null && deferredRestart != null) {
      restart(deferredRestart);
    }
  }

  /** Returns whether the JVM that starts next has exited. */
  boolean hasFailedStandby() {
    return standbys.stream().anyMatch(process -> !process.isAlive());
  }

  /** Returns the CPU time of all this node's processes so far. */
  long readCpuNanos() {
    return endedCpuNanos
        + (current == null ? 0 : current.readCpuNanos())
        + standbys.stream().mapToLong(NodeProcess::readCpuNanos).sum();
  }

  /** Asks the process to close its trace and recording; a paused one keeps what is on disk. */
  void beginFinish() {
    if (isPaused) {
      prepareSilentCrash();
      beginCrash();
    } else {
      send(ChildCommand.FINISH, 0);
    }
  }

  boolean isFinished() {
    return current == null
        || !current.isAlive()
        || current.getReport().hasReached(NodeReport.Stage.STOPPED);
  }

  private void recordProcess(ProcessEvent event) {
    IntStream.range(node, node + coreCount).forEach(core -> journal.recordProcess(core, event));
  }

  private int retire(NodeProcess process, ProcessEvent event) throws InterruptedException {
    int status = process.waitForExit();
    if (!isEndRecorded) {
      recordProcess(event);
    }
    isEndRecorded = false;
    endedCpuNanos += process.readCpuNanos();
    current = null;
    isLeaving = false;
    isPaused = false;
    return status;
  }
}
