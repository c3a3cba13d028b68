package io.kinetra.api;

import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Service} knows of its node.
 *
 * @param isLoopback whether the node advertises a loopback address, so that its whole cluster is on
 *     this machine
 * @param clusterId gives 0 until the node has joined a cluster
 * @param storeId gives the {@link FencedStore#getStoreId} that the members use, or 0 until they
 *     know it
 * @param isFromFirstRelease whether release 0.1.0 was the last to use {@code dataDirectory}
 * @param address the node's advertised {@code host:port}
 * @param seeds the {@code host:port} of each seed whose address is known at the start
 * @param actorDirectory null outside a node
 */
public record NodeEnvironment(
    @Nullable Path dataDirectory,
    boolean isLoopback,
    LongSupplier clusterId,
    LongSupplier storeId,
    boolean isFromFirstRelease,
    String address,
    List<String> seeds,
    @Nullable ActorDirectory actorDirectory) {
  public NodeEnvironment(
      @Nullable Path dataDirectory,
      boolean isLoopback,
      LongSupplier clusterId,
      LongSupplier storeId,
      boolean isFromFirstRelease) {
    this(dataDirectory, isLoopback, clusterId, storeId, isFromFirstRelease, "", List.of(), null);
  }

  public NodeEnvironment(@Nullable Path dataDirectory, boolean isLoopback, LongSupplier clusterId) {
    this(dataDirectory, isLoopback, clusterId, () -> 0, false);
  }
}
