package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.node.AdminCommands;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code kinetra cluster set-max-pause}. */
@Command(
    name = "set-max-pause",
    description = {
      "Change cluster.max_pause, and with it every failure timeout, on a running cluster.",
      "A recovery keeps the value, unless the nodes set that key."
    })
final class MaxPauseCommand implements Callable<Integer> {
  /** Longer than a node repeats the request. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Spec CommandSpec spec;
  @Mixin ClusterTarget target;

  @Parameters(
      paramLabel = "DURATION",
      description = "The longest pause that evicts nobody, from 250ms to 2s.")
  String value = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    long millis;
    try {
      millis = TimeUnit.NANOSECONDS.toMillis(TimeoutConfig.MAX_PAUSE.parser().apply(value));
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "DURATION: " + e.getMessage(), e);
    }
    ClusterClient client = target.createClient();
    ClusterClient.Contact contact = client.findContact();
    ClusterReport.requireOneCluster(client, contact);
    target.requireConfiguredName(contact.status());
    if (!ClusterClient.isLeased(contact.status())) {
      throw new IOException("the cluster is not serving; see `kinetra cluster status`");
    }
    if (contact.status().path("wire_version").asInt() < WireVersions.V6) {
      throw new IOException(
          "cluster.max_pause needs wire version 6; run `kinetra cluster upgrade`");
    }
    client.admin().call(contact.address(), AdminCommands.SET_MAX_PAUSE, millis + "ms");
    JsonNode status =
        client.waitUntil(contact.address(), current -> getMillis(current) == millis, TIMEOUT);
    if (getMillis(status) != millis) {
      throw new IOException(
          ("cluster.max_pause is still " + getMillis(status) + "ms after " + TIMEOUT.toSeconds())
              + " s; the change needs a leader that the contacted node reaches");
    }
    spec.commandLine().getOut().println("cluster.max_pause is " + millis + "ms");
    return ExitStatus.SUCCESS;
  }

  private static long getMillis(JsonNode status) {
    return status.path("max_pause_millis").asLong();
  }
}
