package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.model.NodeAddress;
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

  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final long POLL_INTERVAL_MILLIS = 200;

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
    for (int attempt = 1; !trySetMaxPause(client, contact.address(), millis); attempt++) {
      if (attempt == MAX_ATTEMPT_COUNT) {
        throw new IOException(
            "cluster.max_pause may not have changed: the node that had the command lost its lease or stopped answering in each of "
                + MAX_ATTEMPT_COUNT
                + " attempts; see `kinetra cluster status`");
      }
      contact = waitForLeasedContact(client);
    }
    spec.commandLine().getOut().println("cluster.max_pause is " + millis + "ms");
    return ExitStatus.SUCCESS;
  }

  /** Returns false if the node at {@code address} loses its lease or stops answering first. */
  private static boolean trySetMaxPause(ClusterClient client, NodeAddress address, long millis)
      throws IOException, InterruptedException {
    try {
      client.admin().call(address, AdminCommands.SET_MAX_PAUSE, millis + "ms");
    } catch (IOException e) {
      if (ClusterClient.isLeased(client.queryNode(address, ""))) {
        throw e;
      }
      return false;
    }
    JsonNode status =
        client.waitUntil(
            address,
            current -> getMillis(current) == millis || !ClusterClient.isLeased(current),
            TIMEOUT);
    if (getMillis(status) != millis && ClusterClient.isLeased(status)) {
      throw new IOException(
          ("cluster.max_pause is still " + getMillis(status) + "ms after " + TIMEOUT.toSeconds())
              + " s; the change needs a leader that the contacted node reaches");
    }
    return getMillis(status) == millis;
  }

  private static ClusterClient.Contact waitForLeasedContact(ClusterClient client)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    ClusterClient.Contact contact = client.findContact();
    while (!ClusterClient.isLeased(contact.status())) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new IOException(
            ("cluster.max_pause may not have changed: no seed has had a lease for "
                    + TIMEOUT.toSeconds())
                + " s; see `kinetra cluster status`");
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
      contact = client.findContact();
    }
    return contact;
  }

  private static long getMillis(JsonNode status) {
    return status.path("max_pause_millis").asLong();
  }
}
