package io.kinetra.cli.replay;

import io.kinetra.cli.Durations;
import io.kinetra.cli.ExitStatus;
import io.kinetra.cli.cluster.ClusterClient;
import io.kinetra.cli.cluster.ClusterTarget;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.DaemonThreads;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.admin.FileTransfer;
import io.kinetra.node.recording.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra recordings}. */
@Command(
    name = "recordings",
    description = "Work with the recordings of a running cluster.",
    subcommands = RecordingsCommand.Collect.class)
public final class RecordingsCommand {
  /** {@code kinetra recordings collect}. */
  @Command(name = "collect", description = "Gather the recordings of every member and every seed.")
  static final class Collect implements Callable<Integer> {
    private static final int MAX_CONNECTION_COUNT = 32;

    @Spec CommandSpec spec;
    @Mixin ClusterTarget target;

    @Option(
        names = "--since",
        paramLabel = "DURATION",
        description = "How far back to collect, in whole segments (default: 2h).")
    String since = "2h";

    @Option(
        names = "--output",
        required = true,
        paramLabel = "DIR",
        description = "Receives one directory for each node.")
    Path outputDirectory = Path.of("");

    @Override
    public Integer call() throws IOException {
      String ageNanos = Long.toString(Durations.parseOption("--since", since).toNanos());
      ClusterClient cluster = target.createClient();
      // An evicted node is no member, and often has the most to tell.
      List<NodeAddress> addresses =
          Stream.concat(cluster.findMembers().stream(), cluster.seeds().stream())
              .distinct()
              .toList();
      ExecutorService pool =
          Executors.newFixedThreadPool(
              MAX_CONNECTION_COUNT, DaemonThreads.createFactory("collect"));
      List<CompletableFuture<Boolean>> results =
          addresses.stream()
              .map(
                  address ->
                      CompletableFuture.supplyAsync(
                          () -> tryCollect(cluster.admin(), address, ageNanos), pool))
              .toList();
      pool.shutdown();
      long collectedCount = results.stream().filter(CompletableFuture::join).count();
      spec.commandLine()
          .getOut()
          .println(
              "Collected the recordings of "
                  + collectedCount
                  + " of "
                  + addresses.size()
                  + " nodes in "
                  + outputDirectory);
      return collectedCount > 0 ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private boolean tryCollect(AdminClient admin, NodeAddress address, String ageNanos) {
      try {
        FileTransfer.fetch(
            admin,
            address,
            Recorder.ADMIN_COMMAND,
            ageNanos,
            outputDirectory.resolve(address.toString().replace(':', '-')));
        return true;
      } catch (IOException e) {
        spec.commandLine().getErr().println("missing: " + e.getMessage());
        return false;
      }
    }
  }
}
