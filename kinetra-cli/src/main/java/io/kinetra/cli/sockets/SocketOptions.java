package io.kinetra.cli.sockets;

import io.kinetra.cli.node.KeyCommand;
import io.kinetra.cli.support.Durations;
import io.kinetra.config.BadInputException;
import io.kinetra.harness.SocketRun;
import io.kinetra.harness.SocketSettings;
import io.kinetra.harness.child.DatagramDetail;
import io.kinetra.harness.hosts.HostList;
import io.kinetra.node.socket.HostPort;
import io.kinetra.scenario.Scenario;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of {@code run} that apply only to {@code --transport sockets}. */
public final class SocketOptions {
  @Spec CommandSpec spec;

  @Option(
      names = "--hosts",
      paramLabel = "LIST",
      split = ",",
      description =
          "Sockets: the addresses or names of all machines, each of which starts this run.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--host-index",
      paramLabel = "N",
      description = "Sockets: this machine's index in --hosts.")
  @Nullable Integer hostIndex;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Sockets: the first of hosts + 2 * nodes ports (default with --hosts: 7400).")
  @Nullable Integer basePort;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description = "Sockets: the cluster key; --hosts requires it (default: a generated key).")
  @Nullable Path keyFile;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "Sockets: scenario time 0 on host 0's wall clock, in Unix seconds or ISO 8601.")
  @Nullable String startTime;

  @Option(
      names = "--gather-to",
      paramLabel = "N",
      description =
          "Sockets: the index of the host that fetches all output and checks the whole run.")
  int gatherHost = SocketSettings.NO_GATHERING;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Sockets: where the nodes write their data and recordings (default: --output).")
  @Nullable Path dataRoot;

  @Option(
      names = "--startup-timeout",
      paramLabel = "DURATION",
      description = "Sockets: the limit on each step before the load starts (default: 5m).")
  String startupTimeout = "5m";

  @Option(
      names = "--trace-datagrams",
      paramLabel = "none|control|all",
      description = "Sockets: the datagrams that the trace keeps (default: control).")
  DatagramDetail datagramDetail = DatagramDetail.CONTROL;

  @Option(
      names = "--node-jvm-option",
      paramLabel = "OPTION",
      description = "Sockets: an option for each node's JVM, such as -Xmx256m. May be repeated.")
  List<String> jvmOptions = new ArrayList<>();

  /** Throws {@link BadInputException} if any of these options is given, as for the simulator. */
  public void requireUnused(CommandLine.ParseResult parseResult) {
    for (CommandLine.Model.OptionSpec option : spec.options()) {
      if (parseResult.hasMatchedOption(option.longestName())) {
        throw new BadInputException(option.longestName() + " needs --transport sockets");
      }
    }
  }

  /** Runs this host's part of {@code scenario}; the caller checks the result's directories. */
  public SocketRun.Result run(
      Scenario scenario,
      Path outputDirectory,
      List<Path> applicationJars,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    if (keyFile != null) {
      KeyCommand.readKeyFile(keyFile);
    }
    SocketSettings settings =
        new SocketSettings(
            outputDirectory,
            dataRoot,
            resolveHosts(),
            keyFile,
            parseStartTime(),
            gatherHost,
            Durations.parseOption("--startup-timeout", startupTimeout),
            datagramDetail,
            applicationJars.stream().map(Path::toAbsolutePath).toList(),
            jvmOptions,
            null);
    SocketRun.Result result = new SocketRun(scenario, settings, progress::accept).execute();
    if (result.hostCount() < hosts.size()) {
      progress.accept(
          "this verdict covers "
              + result.hostCount()
              + " of "
              + hosts.size()
              + " hosts; pass the output of all hosts to 'kinetra check', or their report.json to 'kinetra check --reports'");
    }
    return result;
  }

  private @Nullable HostList resolveHosts() {
    if (hosts.isEmpty() != (hostIndex == null)) {
      throw new BadInputException("--hosts and --host-index must be given together");
    } else if (hostIndex != null) {
      return HostList.resolve(
          hosts, hostIndex, Objects.requireNonNullElse(basePort, HostPort.DEFAULT.port()));
    }
    return basePort == null ? null : HostList.resolve(List.of("127.0.0.1"), 0, basePort);
  }

  private @Nullable Instant parseStartTime() {
    if (startTime == null) {
      return null;
    }
    try {
      return startTime.matches("\\d{1,11}(\\.\\d{1,9})?")
          ? Instant.ofEpochMilli(new BigDecimal(startTime).movePointRight(3).longValue())
          : Instant.parse(startTime);
    } catch (DateTimeParseException e) {
      throw new BadInputException(
          "--start-at '"
              + startTime
              + "' must be Unix seconds or a time such as 2030-01-31T12:00:00Z",
          e);
    }
  }
}
