package io.kinetra.store;

import io.kinetra.api.NodeEnvironment;
import io.kinetra.api.Service;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import javax.sql.DataSource;
import org.slf4j.LoggerFactory;

/** Opens the default store's file for the nodes of this process that use it. */
final class DefaultStore implements Service {
  private final Map<NodeEnvironment, DefaultStoreFile> nodeFiles = new LinkedHashMap<>();

  @Override
  public synchronized void start(NodeEnvironment environment) throws IOException {
    DefaultStoreFile nodeFile =
        new DefaultStoreFile(
            environment,
            Path.of("").toAbsolutePath(),
            Path.of(System.getProperty("java.io.tmpdir")));
    nodeFile.announceFile();
    nodeFiles.put(environment, nodeFile);
  }

  @Override
  public synchronized void stop(NodeEnvironment environment) throws IOException {
    DefaultStoreFile nodeFile = nodeFiles.remove(environment);
    if (nodeFile != null) {
      nodeFile.deleteAnnouncement();
    }
  }

  /** Returns whether a node has joined a cluster, which determines the file. */
  synchronized boolean hasJoined() {
    return nodeFiles.values().stream().anyMatch(nodeFile -> nodeFile.getClusterId() != 0);
  }

  synchronized Set<Path> listEarlierFiles() throws IOException {
    Set<Path> files = new TreeSet<>();
    for (DefaultStoreFile nodeFile : nodeFiles.values()) {
      nodeFile.findEarlierFile().ifPresent(files::add);
    }
    return files;
  }

  synchronized DataSource open(boolean mayCreate) throws IOException {
    for (DefaultStoreFile nodeFile : nodeFiles.values()) {
      if (nodeFile.getClusterId() != 0) {
        Path file = nodeFile.resolveFile();
        LoggerFactory.getLogger(JdbcCheckpointStore.class)
            .info("Checkpoints are stored in {}", file);
        return ConnectionPools.createOpener(ConnectionPools.toUrl(file)).openPool(mayCreate);
      }
    }
    throw new IllegalStateException(
        "the default store belongs to a cluster of real nodes, and no node that uses it has joined"
            + " one; elsewhere use openEmbedded or InMemoryCheckpointStore");
  }
}
