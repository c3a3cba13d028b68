package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.cli.node.KeyCommand;
import io.kinetra.cli.node.Setting;
import io.kinetra.cli.node.Settings;
import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import io.kinetra.node.socket.SeedList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that select a running cluster. Without them it is the one of {@code cluster up}. */
public final class ClusterTarget {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--seeds",
      paramLabel = "LIST",
      description = "Comma-separated addresses or DNS names of some of the cluster's nodes.")
  List<String> seeds = new ArrayList<>();

  @Option(names = "--key-file", paramLabel = "FILE", description = "The cluster's keys.")
  String keyFile = "";

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A node's settings file, which supplies the seeds and the key file.")
  @Nullable Path configFile;

  @Mixin LocalCluster localCluster;

  /** Resolves the seeds and reads the keys. */
  public ClusterClient createClient() {
    Settings settings = readSettings(configFile);
    if (settings.getList(Setting.SEEDS, HostPort::parse).isEmpty()
        && configFile == null
        && Files.exists(localCluster.getConfigFile())) {
      settings = readSettings(localCluster.getConfigFile());
    }
    List<HostPort> hostPorts = settings.getList(Setting.SEEDS, HostPort::parse);
    KeyRing keyRing =
        settings.findPath(Setting.KEY_FILE).map(KeyCommand::readKeyFile).orElse(KeyRing.LOOPBACK);
    return new ClusterClient(
        new AdminClient(keyRing),
        resolveAddresses(hostPorts.isEmpty() ? List.of(HostPort.DEFAULT) : hostPorts));
  }

  /**
   * Returns the members and the seeds of {@code client}, except those of another deployment, which
   * it reports to {@code warnings}.
   */
  public List<NodeAddress> findDeploymentNodes(ClusterClient client, Consumer<String> warnings)
      throws IOException {
    return new DeploymentFilter(client, warnings)
        .findNodes(readSettings(configFile).find(Setting.CLUSTER_NAME, name -> name).orElse(null));
  }

  /**
   * Fails if the settings have a {@code cluster_name}, and the node of {@code status} has another.
   */
  void requireConfiguredName(JsonNode status) throws IOException {
    String actual = status.path("cluster_name").asText();
    String expected =
        readSettings(configFile).find(Setting.CLUSTER_NAME, name -> name).orElse(actual);
    if (!actual.equals(expected)) {
      throw new IOException(
          status.path("address").asText()
              + " has cluster_name='"
              + actual
              + "', not '"
              + expected
              + "'");
    }
  }

  private Settings readSettings(@Nullable Path file) {
    return new Settings()
        .addFile(file)
        .addEnvironment(System.getenv())
        .addOptions(spec.commandLine().getParseResult());
  }

  private static List<NodeAddress> resolveAddresses(List<HostPort> hostPorts) {
    SeedList list = new SeedList(hostPorts, HostPort::resolveAll);
    list.refresh();
    if (list.getAddresses().isEmpty()) {
      throw new BadInputException("no address found for " + hostPorts);
    }
    return list.getAddresses();
  }
}
