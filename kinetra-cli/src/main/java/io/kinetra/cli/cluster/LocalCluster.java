package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.cli.node.Setting;
import io.kinetra.cli.node.Settings;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.config.PrivateFiles;
import io.kinetra.core.model.Core;
import io.kinetra.gateway.GatewayConfig;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.socket.HostPort;
import io.kinetra.node.storage.DataDirectory;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import picocli.CommandLine.Option;

/**
 * The directory of the cluster that {@code cluster up} starts: {@code node.yaml}, {@code
 * cluster.key}, {@code store.url}, and for each node {@code node-N/}, {@code node-N.app/} and
 * {@code node-N.log}.
 */
final class LocalCluster {
  private static final String MAIN_CLASS = "io.kinetra.cli.KinetraCommand";
  static final int GATEWAY_PORT_OFFSET = 2;

  private static final long POLL_INTERVAL_MILLIS = 20;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      defaultValue = "${env:KINETRA_CLUSTER_DIR:-${env:HOME:-${sys:user.home}}/.kinetra/cluster}",
      description =
          "Directory of the local cluster (default: KINETRA_CLUSTER_DIR or ~/.kinetra/cluster).")
  Path directory = Path.of("");

  Path getDirectory() {
    return directory.toAbsolutePath();
  }

  Path getConfigFile() {
    return getDirectory().resolve("node.yaml");
  }

  Path getKeyFile() {
    return getDirectory().resolve("cluster.key");
  }

  Path getDataDirectory(int index) {
    return getDirectory().resolve("node-" + index);
  }

  Path getLogFile(int index) {
    return getDirectory().resolve("node-" + index + ".log");
  }

  /** Returns the data directories of this and of earlier, larger clusters. */
  List<Path> listDataDirectories() {
    List<Path> directories = new ArrayList<>();
    for (int index = 0;
        Files.exists(getLogFile(index)) || Files.exists(getDataDirectory(index));
        index++) {
      directories.add(getDataDirectory(index));
    }
    return directories;
  }

  /** Finds the nodes by their file locks, so that a reused process id is never mistaken for one. */
  List<ProcessHandle> findProcesses() throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (Path dataDirectory : listDataDirectories()) {
      DataDirectory.findOwner(dataDirectory).ifPresent(processes::add);
    }
    return processes;
  }

  Settings readSettings() {
    return new Settings().addFile(Files.exists(getConfigFile()) ? getConfigFile() : null);
  }

  void writeSettings(Map<String, Object> content) throws IOException {
    PrivateFiles.replace(
        getConfigFile(),
        new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsBytes(content));
  }

  /** Returns each node's {@code host:port}; the list is empty if no cluster has been started. */
  List<String> readAddresses() {
    return readSettings().getList(Setting.SEEDS, seed -> seed);
  }

  private int readCoreCount() {
    return readSettings().getConfig().get(NodeConfig.CORES);
  }

  /** Throws if the ports of adjacent nodes would overlap with the present settings. */
  void checkPortRanges() {
    int coreCount = readCoreCount();
    int[] ports =
        readAddresses().stream()
            .mapToInt(address -> HostPort.parse(address).port())
            .sorted()
            .toArray();
    for (int index = 1; index < ports.length; index++) {
      if (ports[index] - ports[index - 1] < FreePorts.getPortCount(coreCount)) {
        throw new BadInputException(
            "node.cores="
                + coreCount
                + " needs more ports than lie between these nodes; run `kinetra cluster down`, and then `kinetra cluster up` with that setting");
      }
    }
  }

  /** Returns the index of {@code node}, which is an index or a {@code host:port}. */
  int findIndex(String node) {
    List<String> addresses = readAddresses();
    int index = node.matches("\\d{1,3}") ? Integer.parseInt(node) : findOwner(addresses, node);
    if (addresses.isEmpty()) {
      throw new BadInputException("no cluster has been started in " + getDirectory());
    } else if (index < 0 || index >= addresses.size()) {
      throw new BadInputException(
          "node '"
              + node
              + "' must be an index from 0 to "
              + (addresses.size() - 1)
              + " or one of "
              + addresses);
    }
    return index;
  }

  /** Returns the index of the process whose core has {@code coreAddress}, or -1. */
  private int findOwner(List<String> addresses, String coreAddress) {
    int coreCount = readCoreCount();
    for (int index = 0; index < addresses.size(); index++) {
      HostPort first = HostPort.parse(addresses.get(index));
      for (int core = 0; core < coreCount; core++) {
        if (coreAddress.equals(first.host() + ":" + (first.port() + core * Core.PORT_COUNT))) {
          return index;
        }
      }
    }
    return -1;
  }

  Optional<ProcessHandle> findProcess(int index) throws IOException {
    return DataDirectory.findOwner(getDataDirectory(index));
  }

  /** Waits until the process of a node that is stopping has released its ports and files. */
  void waitForExit(int index, ProcessHandle process) throws IOException, InterruptedException {
    if (!waitForExit(List.of(process), Duration.ofMinutes(1))) {
      throw new IOException("node " + index + " still runs as process " + process.pid());
    }
  }

  /** Returns false if one of {@code processes} still runs after {@code timeout}. */
  boolean waitForExit(List<ProcessHandle> processes, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    // A zombie counts as alive but has no command, and loses it before its last thread frees the
    // lock.
    while (processes.stream()
            .anyMatch(process -> process.isAlive() && process.info().command().isPresent())
        || !Collections.disjoint(findProcesses(), processes)) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return true;
  }

  /** {@code keepsJars} reuses the copies from which the node's last process ran. */
  Process startNode(JvmLauncher launcher, int index, boolean keepsJars) throws IOException {
    HostPort address = HostPort.parse(readAddresses().get(index));
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "node",
                "--config=" + getConfigFile(),
                "--bind=" + address,
                "--data-directory=" + getDataDirectory(index),
                "--gateway-bind="
                    + new HostPort(address.host(), address.port() + GATEWAY_PORT_OFFSET),
                "--machine=local-" + index));
    // Not in the settings file, which 0.2.0 must be able to read after a rollback.
    String developmentKey = "config." + GatewayConfig.DEVELOPMENT_MODE.name();
    if (!readSettings().toMap().containsKey(developmentKey)) {
      arguments.add("--set=" + developmentKey + "=true");
    }
    copyJars(index, keepsJars).forEach(jar -> arguments.add("--app=" + jar));
    return launcher.startDetached(
        MAIN_CLASS,
        JvmLauncher.chooseCoreOptions(readCoreCount()),
        arguments,
        getStoreVariables(),
        getLogFile(index));
  }

  /** The cluster remembers its store, so that no node starts with another one than its peers. */
  private Map<String, String> getStoreVariables() throws IOException {
    String newUrl = System.getenv().getOrDefault(JdbcCheckpointStore.URL_VARIABLE, "").strip();
    String url = getStoreUrlFile().updateUrl(findProcesses().isEmpty() ? newUrl : "");
    return url.isEmpty() ? Map.of() : Map.of(JdbcCheckpointStore.URL_VARIABLE, url);
  }

  StoreUrlFile getStoreUrlFile() {
    return new StoreUrlFile(getDirectory().resolve("store.url"));
  }

  /**
   * A build overwrites a jar in place, which breaks a running node that has not loaded all of it.
   */
  private List<Path> copyJars(int index, boolean keepsJars) throws IOException {
    Path copyDirectory = getDirectory().resolve("node-" + index + ".app");
    if (!keepsJars) {
      FileTrees.delete(copyDirectory);
    }
    List<Path> paths = new ArrayList<>();
    for (Path jar : readSettings().getPaths(Setting.APP)) {
      if (Files.isRegularFile(jar) && !refersToSiblings(jar)) {
        PrivateFiles.createDirectories(copyDirectory);
        Path copy = copyDirectory.resolve(paths.size() + "-" + jar.getFileName());
        paths.add(Files.exists(copy) ? copy : Files.copy(jar, copy));
      } else {
        paths.add(jar);
      }
    }
    return paths;
  }

  private static boolean refersToSiblings(Path jar) {
    try (JarFile file = new JarFile(jar.toFile())) {
      Manifest manifest = file.getManifest();
      return manifest != null
          && manifest.getMainAttributes().containsKey(Attributes.Name.CLASS_PATH);
    } catch (IOException e) {
      throw new BadInputException("app " + jar + " is not a jar: " + e.getMessage(), e);
    }
  }

  /** Throws, with the end of the node's log, if {@code process} has exited. */
  void checkRunning(int index, Process process) throws IOException {
    if (!process.isAlive()) {
      // An indented line is a frame of a stack trace.
      List<String> lines =
          Files.readAllLines(getLogFile(index)).stream()
              .filter(line -> !line.startsWith("\t"))
              .toList();
      String message =
          "node "
              + index
              + " exited with status "
              + process.exitValue()
              + "; "
              + getLogFile(index)
              + " ends with: "
              + (lines.isEmpty() ? "" : lines.get(lines.size() - 1));
      if (process.exitValue() == ExitStatus.BAD_INPUT) {
        throw new BadInputException(message);
      }
      throw new IOException(message);
    }
  }
}
