package io.kinetra.cli.cluster;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.node.process.JvmLauncher;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code kinetra cluster down}. */
@Command(name = "down", description = "Stop the cluster that `cluster up` started.")
final class DownCommand implements Callable<Integer> {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  @Spec CommandSpec spec;
  @Mixin LocalCluster cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ProcessHandle> processes = cluster.findProcesses();
    processes.forEach(ProcessHandle::destroy);
    for (ProcessHandle process : processes) {
      JvmLauncher.sendSignal(process.pid(), "CONT"); // It may be frozen.
    }
    if (!cluster.waitForExit(processes, STOP_TIMEOUT)) {
      spec.commandLine()
          .getErr()
          .println("Killing the nodes that still run after " + STOP_TIMEOUT.toSeconds() + " s");
      processes.forEach(ProcessHandle::destroyForcibly);
      if (!cluster.waitForExit(processes, STOP_TIMEOUT)) {
        throw new IOException("processes " + cluster.findProcesses() + " are still running");
      }
    }
    spec.commandLine()
        .getOut()
        .println(
            processes.isEmpty()
                ? "No cluster is running in " + cluster.getDirectory()
                : "Stopped " + processes.size() + " nodes");
    return ExitStatus.SUCCESS;
  }
}
