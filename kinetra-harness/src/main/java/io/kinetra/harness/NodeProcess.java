package io.kinetra.harness;

import io.kinetra.harness.child.ChildCommand;
import io.kinetra.harness.child.NodeMain;
import io.kinetra.harness.child.NodePlan;
import io.kinetra.harness.child.NodeReport;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.support.DaemonThreads;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The handle of one child JVM: its commands, its reports and its CPU time. */
final class NodeProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);

  private final Process process;
  private final ExecutorService commandWriter =
      DaemonThreads.createPool("node-input", 1, new LinkedBlockingQueue<>());
  private final Queue<String> notes = new ConcurrentLinkedQueue<>();
  private volatile NodeReport report = NodeReport.INITIAL;
  private long cpuNanos;
  private List<ProcessHandle> witnesses = List.of();
  private boolean isKilled;

  NodeProcess(JvmLauncher launcher, List<String> jvmOptions, NodePlan plan) throws IOException {
    process =
        launcher.start(NodeMain.class, jvmOptions, List.of(), plan.files().getLogFile(plan.node()));
    DaemonThreads.createFactory("node-output").newThread(this::readUntilExit).start();
    writeLine(plan.encode());
  }

  long getId() {
    return process.pid();
  }

  NodeReport getReport() {
    return report;
  }

  @Nullable String pollNote() {
    return notes.poll();
  }

  void send(ChildCommand command) {
    send(command, 0);
  }

  void send(ChildCommand command, long argument) {
    writeLine(command + " " + argument);
  }

  void sendSignal(String signalName) throws IOException, InterruptedException {
    if (process.isAlive()) {
      JvmLauncher.sendSignal(process.pid(), signalName);
    }
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Returns the user and kernel time so far, or the last reading if the process is gone. */
  long readCpuNanos() {
    if (process.isAlive()) {
      process.info().totalCpuDuration().ifPresent(duration -> cpuNanos = duration.toNanos());
    }
    return cpuNanos;
  }

  /** Makes the next {@link #kill} silent. The search reads all processes, and so can be slow. */
  void findWitnesses() {
    if (!isKilled) {
      witnesses = process.toHandle().children().toList();
    }
  }

  /** Sends SIGKILL without waiting. */
  void kill() {
    if (!isKilled) {
      isKilled = true;
      readCpuNanos();
      witnesses.forEach(ProcessHandle::destroyForcibly);
      process.toHandle().destroyForcibly();
    }
  }

  /** Returns the exit status. */
  int waitForExit() throws InterruptedException {
    return process.waitFor();
  }

  /** Never blocks, although the pipe of a starting or paused process may be full. */
  private void writeLine(String line) {
    commandWriter.execute(
        () -> {
          try {
            process.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
            process.getOutputStream().flush();
          } catch (IOException e) {
            LOGGER.debug("Process {} has exited, which its slot notices", process.pid(), e);
          }
        });
  }

  private void readUntilExit() {
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.startsWith(NodeReport.PREFIX)) {
          report = NodeReport.parse(line);
        } else if (line.startsWith(NodeReport.NOTE_PREFIX)) {
          notes.add(line.substring(NodeReport.NOTE_PREFIX.length()));
        } else {
          LOGGER.info("Process {}: {}", process.pid(), line);
        }
      }
    } catch (IOException e) {
      LOGGER.debug("The output of process {} has ended", process.pid(), e);
    }
  }
}
