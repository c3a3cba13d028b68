package io.kinetra.api;

import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Service} knows of its node.
 *
 * @param isLoopback whether the node advertises a loopback address, so that its whole cluster is on
 *     this machine
 * @param clusterId gives 0 until the node has joined a cluster
 */
public record NodeEnvironment(
    @Nullable Path dataDirectory, boolean isLoopback, LongSupplier clusterId) {}
