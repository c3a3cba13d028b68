package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.IssuerKeys;
import io.kinetra.node.security.KeyFileWatcher;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a gateway listens.
 *
 * @param clientAddress serves the whole API, or null for none
 * @param monitoringAddress serves only health and metrics, in plain HTTP, or null for none
 */
public record Endpoints(
    @Nullable InetSocketAddress clientAddress,
    @Nullable InetSocketAddress monitoringAddress,
    @Nullable TlsFiles tlsFiles,
    @Nullable KeyFileWatcher tokenKeys,
    @Nullable IssuerKeys issuerKeys) {}
