package io.kinetra.cli.replay;

import io.kinetra.cli.cluster.ClusterClient;
import io.kinetra.cli.cluster.ClusterTarget;
import io.kinetra.cli.run.RecordCommand;
import io.kinetra.cli.support.Durations;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.admin.FileTransfer;
import io.kinetra.recording.CollectedFiles;
import io.kinetra.recording.Recorder;
import io.kinetra.recording.SegmentQuery;
import io.kinetra.trace.Period;
import io.kinetra.trace.WallClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra recordings}. */
@Command(
    name = "recordings",
    description =
        "Collect the recordings of a running cluster, or produce those of a simulated one.",
    subcommands = {RecordingsCommand.Collect.class, RecordCommand.class})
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
    @Nullable String since;

    @Option(
        names = "--from",
        paramLabel = "TIME",
        description =
            "In place of --since: a time such as 2027-01-08T14:02:00Z, or a duration from the start of each node's recordings.")
    @Nullable String from;

    @Option(
        names = "--to",
        paramLabel = "TIME",
        description = "The end, in the same forms. Default: now.")
    @Nullable String to;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "DIR",
        description = "Receives one directory for each node.")
    Path outputDirectory = Path.of("");

    @Override
    public Integer call() throws IOException {
      // Refuses bad options before any node is asked.
      createQuery();
      ClusterClient cluster = target.createClient();
      // An evicted node is no member, and often has the most to tell.
      List<NodeAddress> addresses =
          target.findDeploymentNodes(cluster, spec.commandLine().getErr()::println);
      List<Boolean> results =
          ClusterClient.callInParallel(
              addresses, MAX_CONNECTION_COUNT, address -> tryCollect(cluster.admin(), address));
      int collectedCount = Collections.frequency(results, true);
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

    /** Turns clock times into ages, which mean the same on a node whose wall clock is wrong. */
    private SegmentQuery createQuery() {
      if (since != null && from != null) {
        throw new BadInputException("--since and --from exclude each other");
      }
      WallClock now = new WallClock(Instant.now(), 0);
      if (from != null && to != null && Period.isClockTime(from) == Period.isClockTime(to)) {
        new Period(from, to).resolveFrom(now);
      }
      boolean isUnlimited = since == null && to != null;
      long sinceNanos =
          Durations.parseOption("--since", Objects.requireNonNullElse(since, "2h")).toNanos();
      return new SegmentQuery(
          from != null
              ? parseLimit("--from", from, now)
              : new SegmentQuery.Limit(isUnlimited ? 0 : -sinceNanos, !isUnlimited),
          to != null ? parseLimit("--to", to, now) : new SegmentQuery.Limit(0, true));
    }

    private static SegmentQuery.Limit parseLimit(String name, String text, WallClock now) {
      return new SegmentQuery.Limit(Period.parseTime(name, text, now), Period.isClockTime(text));
    }

    private boolean tryCollect(AdminClient admin, NodeAddress address) {
      try {
        int fileCount =
            CollectedFiles.addFiles(
                outputDirectory.resolve(address.toString().replace(':', '-')),
                directory ->
                    FileTransfer.fetch(
                        admin, address, Recorder.ADMIN_COMMAND, createQuery().format(), directory));
        if (fileCount == 0) {
          spec.commandLine()
              .getErr()
              .println("missing: " + address + " has no recording of this period");
        }
        return fileCount > 0;
      } catch (IOException e) {
        spec.commandLine().getErr().println("missing: " + e.getMessage());
        return false;
      }
    }
  }
}
