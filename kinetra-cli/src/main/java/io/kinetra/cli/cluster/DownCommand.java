package io.kinetra.cli.cluster;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.core.config.Config;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.process.JvmLauncher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code kinetra cluster down}. */
@Command(name = "down", description = "Stop the cluster that `cluster up` started.")
final class DownCommand implements Callable<Integer> {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  /** The last message of a node that fails, and the text of the exception on the next line. */
  private static final Pattern FAILED_STOP =
      Pattern.compile("ERROR KinetraNode - Node \\S+ has .*\\R(?:\\S+: )?(.*)");

  @Spec CommandSpec spec;
  @Mixin LocalCluster cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ProcessHandle> processes = cluster.findProcesses();
    Duration timeout = readDrainTimeout().plus(STOP_TIMEOUT);
    long[] logLengths = new long[cluster.listDataDirectories().size()];
    Arrays.setAll(logLengths, index -> cluster.getLogFile(index).toFile().length());
    processes.forEach(ProcessHandle::destroy);
    for (ProcessHandle process : processes) {
      JvmLauncher.sendSignal(process.pid(), "CONT"); // It may be frozen.
    }
    if (!cluster.waitForExit(processes, timeout)) {
      processes.forEach(ProcessHandle::destroyForcibly);
      throw new IOException(
          cluster.waitForExit(processes, STOP_TIMEOUT)
              ? "killed the nodes that still ran after " + timeout.toSeconds() + " s"
              : "processes " + cluster.findProcesses() + " are still running");
    }
    checkLogs(logLengths);
    spec.commandLine()
        .getOut()
        .println(
            processes.isEmpty()
                ? "No cluster is running in " + cluster.getDirectory()
                : "Stopped " + processes.size() + " nodes");
    return ExitStatus.SUCCESS;
  }

  private Duration readDrainTimeout() {
    Config config;
    try {
      config = cluster.readSettings().getConfig();
    } catch (BadInputException e) {
      config = Config.DEFAULT; // A damaged file must not keep the nodes running.
    }
    return Duration.ofNanos(config.get(NodeConfig.DRAIN_TIMEOUT));
  }

  /**
   * Throws if a node has logged a failed stop after its offset. Only a parent can read an exit
   * status.
   */
  private void checkLogs(long[] offsets) throws IOException {
    for (int index = 0; index < offsets.length; index++) {
      Path file = cluster.getLogFile(index);
      if (file.toFile().length() > offsets[index]) {
        try (InputStream log = Files.newInputStream(file)) {
          log.skipNBytes(offsets[index]);
          Matcher failure =
              FAILED_STOP.matcher(new String(log.readAllBytes(), StandardCharsets.UTF_8));
          if (failure.find()) {
            throw new IOException(
                "all nodes have stopped, but the drain of node "
                    + index
                    + " failed: "
                    + failure.group(1)
                    + "; see "
                    + file);
          }
        }
      }
    }
  }
}
