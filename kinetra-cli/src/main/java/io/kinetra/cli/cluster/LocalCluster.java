package io.kinetra.cli.cluster;

import io.kinetra.node.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/**
 * The directory of the cluster that {@code cluster up} starts: {@code node.yaml}, {@code
 * cluster.key}, and for each node {@code node-N/} and {@code node-N.log}.
 */
final class LocalCluster {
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
}
