package io.kinetra.store;

import io.kinetra.api.NodeEnvironment;
import io.kinetra.api.Service;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.DataSource;
import org.slf4j.LoggerFactory;

/** Opens the default store's file for the nodes of this process that use it. */
final class DefaultStore implements Service {
  private final List<DefaultStoreFile> nodeFiles = new CopyOnWriteArrayList<>();

  @Override
  public void start(NodeEnvironment environment) throws IOException {
    nodeFiles.add(
        new DefaultStoreFile(
            environment,
            Path.of("").toAbsolutePath(),
            Path.of(System.getProperty("java.io.tmpdir"))));
  }

  DataSource open(boolean mayCreate) throws IOException {
    for (DefaultStoreFile nodeFile : nodeFiles) {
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
