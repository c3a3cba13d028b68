package io.kinetra.gateway;

import io.kinetra.api.Application;
import io.kinetra.core.config.Config;
import io.kinetra.events.Revocations;
import io.kinetra.gateway.auth.IssuerKeys;
import io.kinetra.gateway.server.Endpoints;
import io.kinetra.gateway.server.GatewayServer;
import io.kinetra.gateway.server.GatewayWarmUp;
import io.kinetra.gateway.server.TlsFiles;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.security.KeyFileWatcher;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Serves clients on behalf of one node, and closes when that node stops.
 *
 * <pre>{@code
 * Gateway.builder().bind("127.0.0.1:7402").addApplication(game).start(node);
 * }</pre>
 */
public final class Gateway implements Closeable {
  private static final HostPort DEFAULT_ADDRESS = HostPort.parse("127.0.0.1:7402");

  private final GatewayServer server;

  private Gateway(GatewayServer server) {
    this.server = server;
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Tells WebSocket clients to reconnect elsewhere, and closes all connections. */
  @Override
  public void close() {
    server.close();
  }

  /**
   * The settings of a gateway. Beyond loopback, {@link #tls} and {@link #tokenKeyFile} or {@link
   * #tokenIssuer} are required.
   */
  public static final class Builder {
    private final Routes routes = new Routes();
    private @Nullable HostPort bindAddress;
    private @Nullable HostPort monitoringAddress;
    private Config config = Config.DEFAULT;
    private @Nullable TlsFiles tlsFiles;
    private @Nullable Path tokenKeyFile;
    private @Nullable IssuerKeys issuerKeys;

    private Builder() {}

    /**
     * Sets the {@code host:port} for clients. The default is 127.0.0.1:7402, or none if {@link
     * #bindMonitoring} is called.
     */
    public Builder bind(String hostPort) {
      bindAddress = HostPort.parse(hostPort);
      return this;
    }

    /** Serves only health checks and metrics on {@code hostPort}, without TLS and tokens. */
    public Builder bindMonitoring(String hostPort) {
      monitoringAddress = HostPort.parse(hostPort);
      return this;
    }

    /** Serves HTTPS with a PEM certificate chain and a PEM key; renewed files are picked up. */
    public Builder tls(Path certificateFile, Path keyFile) {
      tlsFiles = new TlsFiles(certificateFile, keyFile);
      return this;
    }

    /**
     * Requires tokens that are signed with a key of {@code file}, which is read again regularly.
     */
    public Builder tokenKeyFile(Path file) {
      tokenKeyFile = file;
      return this;
    }

    /**
     * Requires tokens, and accepts those whose claim {@code iss} is {@code issuer} and that a key
     * of the set at {@code jwksUrl} has signed.
     *
     * @throws IllegalArgumentException if {@code jwksUrl} is neither HTTPS nor on loopback
     */
    public Builder tokenIssuer(String issuer, URI jwksUrl) {
      return setIssuerKeys(new IssuerKeys(jwksUrl, issuer, System::nanoTime));
    }

    Builder setIssuerKeys(IssuerKeys keys) {
      issuerKeys = keys;
      return this;
    }

    /** Sets the values of {@link GatewayConfig#KEYS}. */
    public Builder config(Config settings) {
      config = settings;
      return this;
    }

    /** Adds the routes of {@code application} if it is a {@link GatewayApplication}. */
    public Builder addApplication(Application application) {
      if (application instanceof GatewayApplication gatewayApplication) {
        gatewayApplication.configureRoutes(routes);
      }
      return this;
    }

    /**
     * Throws what {@link #start} would throw for an unsafe address or an unusable file, and loads
     * the gateway's libraries. Calling it before the node starts keeps that time out of the node's
     * membership.
     */
    public void validate() throws IOException {
      if (bindAddress != null
          && !bindAddress.resolve().isLoopback()
          && (tlsFiles == null || (tokenKeyFile == null && issuerKeys == null))) {
        throw new IllegalArgumentException(
            "gateway.bind="
                + bindAddress
                + " is beyond loopback, so"
                + " gateway.tls_certificate_file, gateway.tls_key_file and gateway.token_key_file are required; gateway.token_jwks_url can replace the last");
      }
      GatewayWarmUp.run(
          tlsFiles == null ? null : tlsFiles.loadContext(),
          tokenKeyFile != null || issuerKeys != null);
      if (issuerKeys != null) {
        issuerKeys.reloadIfDue();
      }
      if (tokenKeyFile != null) {
        KeyRing.read(tokenKeyFile);
      }
    }

    /**
     * Throws what {@link #start} would throw for a node with a cluster key of its own. A reverse
     * proxy need not reveal itself, so such a node serves clients without tokens only on request.
     */
    public void validateForKeyedNode() {
      if ((bindAddress != null || monitoringAddress == null)
          && tokenKeyFile == null
          && issuerKeys == null
          && !config.get(GatewayConfig.DEVELOPMENT_MODE)
          && !config.get(GatewayConfig.ALLOW_ANONYMOUS_ADMIN)) {
        throw new IllegalArgumentException(
            "a gateway on a node with a cluster key needs gateway.token_key_file or gateway.token_jwks_url,"
                + " or every client can act as any player; for local development set config.gateway.development_mode=true");
      }
    }

    /**
     * Binds the port and serves clients through {@code node}.
     *
     * @throws IllegalArgumentException if the settings are unsafe or a key file is invalid
     */
    public Gateway start(KinetraNode node) throws IOException {
      validate();
      if (!node.getStatus().keys().equals(KeyRing.LOOPBACK.getFingerprints())) {
        validateForKeyedNode();
      }
      HostPort clientAddress =
          bindAddress == null && monitoringAddress == null ? DEFAULT_ADDRESS : bindAddress;
      KeyFileWatcher tokenKeys = tokenKeyFile == null ? null : new KeyFileWatcher(tokenKeyFile);
      if (tokenKeys != null
          && tokenKeys.get().getFingerprints().stream()
              .anyMatch(node.getStatus().keys()::contains)) {
        throw new IllegalArgumentException(
            "gateway.token_key_file="
                + tokenKeyFile
                + " must not hold a cluster key, or whoever signs tokens could join the cluster");
      }
      Gateway gateway =
          new Gateway(
              new GatewayServer(
                  node,
                  routes.build(Revocations.isConfigured(node.getServices())),
                  GatewayConfig.readLimits(config),
                  new Endpoints(
                      resolveAddress(clientAddress),
                      resolveAddress(monitoringAddress),
                      tlsFiles,
                      tokenKeys,
                      issuerKeys)));
      node.closeOnStop(gateway);
      return gateway;
    }

    private static @Nullable InetSocketAddress resolveAddress(@Nullable HostPort hostPort)
        throws IOException {
      return hostPort == null ? null : HostPort.toSocketAddress(hostPort.resolve());
    }
  }
}
