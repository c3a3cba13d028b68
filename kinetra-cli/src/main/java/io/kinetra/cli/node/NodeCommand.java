package io.kinetra.cli.node;

import io.kinetra.api.Application;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.gateway.Gateway;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.ApplicationLoader;
import io.kinetra.node.FinalStateWriteException;
import io.kinetra.node.GatewayUrls;
import io.kinetra.node.JarCopies;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeBuilder;
import io.kinetra.node.process.ClassArchive;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.socket.CompilerPriority;
import io.kinetra.node.socket.HostPort;
import io.kinetra.node.support.ResourceUnavailableException;
import java.io.IOException;
import java.net.BindException;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one node until it is drained. {@link Settings} reads the options by their names. */
@Command(
    name = "node",
    sortOptions = false,
    description = {
      "Run one node.",
      "SIGTERM and Ctrl-C move its actors away first. Options override KINETRA_* variables, which"
          + " override the file; see docs/reference/configuration.md."
    })
public final class NodeCommand implements Callable<Integer> {
  /** The admin command after which the next drain ends in {@link #RESTART_STATUS}. */
  public static final String PREPARE_RESTART = "prepare-restart";

  /** Takes back {@link #PREPARE_RESTART}. */
  public static final String CANCEL_RESTART = "cancel-restart";

  /** EX_TEMPFAIL, on which a supervisor starts the node again. */
  private static final int RESTART_STATUS = 75;

  /** EX_IOERR: the data directory lacks states that the store may lack too. */
  private static final int WRITE_FAILURE_STATUS = 74;

  @Spec CommandSpec spec;

  @Option(names = "--config", paramLabel = "FILE", description = "YAML file of settings.")
  @Nullable Path configFile;

  @Option(
      names = "--bind",
      paramLabel = "HOST:PORT",
      description =
          "Local address (default 127.0.0.1:7400). Uses TCP on PORT, and from there two UDP ports for each of node.cores.")
  String bind = "";

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Address by which other nodes reach this one (default: --bind).")
  String advertise = "";

  @Option(
      names = "--cluster-name",
      paramLabel = "NAME",
      description = "Nodes with different names never join each other (default: no name).")
  String clusterName = "";

  @Option(
      names = "--seeds",
      paramLabel = "LIST",
      description = "Required. Comma-separated addresses or DNS names of nodes to join.")
  List<String> seeds = new ArrayList<>();

  @Option(
      names = "--seeds-complete",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "BOOLEAN",
      description =
          "The seeds are all addresses that will ever be members; recovery then needs no data directories.")
  String seedsComplete = "";

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description = "Cluster keys; required beyond loopback.")
  String keyFile = "";

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "The node's own directory (default .kinetra/node-PORT).")
  String dataDirectory = "";

  @Option(
      names = "--machine",
      paramLabel = "LABEL",
      description = "Label of the nodes that fail together (default: the advertised IP address).")
  String machine = "";

  @Option(
      names = "--zone",
      paramLabel = "LABEL",
      description = "Label of the machines that can fail together.")
  String zone = "";

  @Option(
      names = "--roles",
      paramLabel = "LIST",
      description = "Comma-separated roles (default host). A node without host runs no actors.")
  List<String> roles = new ArrayList<>();

  @Option(
      names = "--gateway-bind",
      paramLabel = "HOST:PORT",
      description =
          "Serve clients, health checks and metrics here. Beyond loopback it needs TLS and tokens.")
  String gatewayBind = "";

  @Option(
      names = "--monitoring-bind",
      paramLabel = "HOST:PORT",
      description = "Serve only health checks and metrics here, without TLS and tokens.")
  String monitoringBind = "";

  @Mixin ApplicationOptions applicationOptions;

  @Override
  public Integer call() throws IOException {
    CompilerPriority.lowerForStart();
    ClassArchive.scheduleCreation();
    JvmLauncher.haltOnUncaughtOutOfMemory();
    Settings settings =
        new Settings()
            .addFile(configFile)
            .addEnvironment(System.getenv())
            .addOptions(spec.commandLine().getParseResult());
    CompletableFuture<KinetraNode> startedNode = new CompletableFuture<>();
    try (KinetraNode node = startNode(settings, startedNode)) {
      AtomicInteger statusAfterDrain = addRestartCommands(node);
      startedNode.complete(node);
      return node.getTermination()
          .handle(
              (result, failure) -> failure == null ? statusAfterDrain.get() : toExitStatus(failure))
          .join();
    }
  }

  /** {@code failure} is the wrapper in which a dependent future gets that of the node. */
  private static int toExitStatus(Throwable failure) {
    return failure.getCause() instanceof FinalStateWriteException
        ? WRITE_FAILURE_STATUS
        : ExitStatus.FAILURE;
  }

  /** Returns the exit status of the latest drain. A preparation counts for one that follows it. */
  private static AtomicInteger addRestartCommands(KinetraNode node) {
    AtomicInteger statusAfterDrain = new AtomicInteger(ExitStatus.SUCCESS);
    AtomicLong expiryNanos = new AtomicLong(System.nanoTime());
    node.addAdminCommand(
        PREPARE_RESTART,
        (argument, response) -> {
          expiryNanos.set(System.nanoTime() + AdminCommands.RESERVATION_TIMEOUT.toNanos());
          statusAfterDrain.set(RESTART_STATUS); // The restart may join a running drain.
        });
    node.addAdminCommand(
        CANCEL_RESTART,
        (argument, response) -> {
          expiryNanos.set(System.nanoTime());
          statusAfterDrain.set(ExitStatus.SUCCESS);
        });
    node.runBeforeDrain(
        () -> {
          long nowNanos = System.nanoTime();
          boolean isPrepared = nowNanos - expiryNanos.getAndSet(nowNanos) < 0;
          statusAfterDrain.set(isPrepared ? RESTART_STATUS : ExitStatus.SUCCESS);
          return CompletableFuture.completedFuture(null);
        });
    return statusAfterDrain;
  }

  /** From the opening of the data directory on, a stop signal waits for {@code startedNode}. */
  private static KinetraNode startNode(
      Settings settings, CompletableFuture<KinetraNode> startedNode) throws IOException {
    try {
      JarCopies jars =
          new JarCopies(
              settings.getPaths(Setting.APP), getDataDirectory(settings).resolve("jar-copies"));
      List<Application> applications = ApplicationLoader.loadApplications(jars.getPaths());
      NodeBuilder builder = configureNode(settings);
      applications.forEach(builder::addApplication);
      Gateway.Builder gateway = configureGateway(settings, applications);
      // The start deletes final_view, which only a stop or a failed start writes back.
      boolean hasHandler =
          StopSignals.tryInstallHandler(
              () -> {
                var unused = startedNode.thenCompose(KinetraNode::forceDrain);
              });
      KinetraNode node = startBoth(builder, gateway);
      if (!hasHandler) {
        node.drainOnShutdown();
      }
      jars.deleteUnusedCopies();
      return node;
    } catch (ResourceUnavailableException | BindException | UnknownHostException e) {
      // A supervisor does not restart a node after bad input, and these failures can pass.
      throw new IOException(e.getMessage(), e);
    } catch (FileSystemException e) {
      String message =
          "cannot use "
              + e.getFile()
              + ": "
              + Objects.requireNonNullElse(e.getReason(), e.getClass().getSimpleName());
      if (isDiskFailure(e)) {
        throw new IOException(message, e);
      }
      throw new BadInputException(message, e);
    } catch (IllegalArgumentException | IOException e) {
      throw new BadInputException(String.valueOf(e.getMessage()), e);
    }
  }

  /**
   * The gateway's settings are checked first, so that a bad one never makes a node join and vanish.
   */
  private static KinetraNode startBoth(NodeBuilder builder, Gateway.@Nullable Builder gateway)
      throws IOException {
    if (gateway == null) {
      return builder.start();
    }
    gateway.validate();
    KinetraNode node = builder.start();
    try {
      gateway.start(node);
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /** Returns null if the node serves neither clients nor monitoring. */
  private static Gateway.@Nullable Builder configureGateway(
      Settings settings, List<Application> applications) {
    Optional<HostPort> clientAddress = settings.find(Setting.GATEWAY_BIND, HostPort::parse);
    Optional<HostPort> monitoringAddress = settings.find(Setting.MONITORING_BIND, HostPort::parse);
    if (clientAddress.isEmpty() && monitoringAddress.isEmpty()) {
      return null;
    }
    Gateway.Builder builder = Gateway.builder().config(settings.getConfig());
    clientAddress.map(HostPort::toString).ifPresent(builder::bind);
    monitoringAddress.map(HostPort::toString).ifPresent(builder::bindMonitoring);
    applications.forEach(builder::addApplication);
    settings.findPath(Setting.GATEWAY_TOKEN_KEY_FILE).ifPresent(builder::tokenKeyFile);
    Optional<URI> jwksUrl = settings.find(Setting.GATEWAY_TOKEN_JWKS_URL, URI::create);
    Optional<String> issuer = settings.find(Setting.GATEWAY_TOKEN_ISSUER, text -> text);
    if (jwksUrl.isPresent() != issuer.isPresent()) {
      throw new BadInputException(
          "gateway.token_jwks_url and gateway.token_issuer must be set together");
    }
    jwksUrl.ifPresent(url -> builder.tokenIssuer(issuer.orElseThrow(), url));
    Optional<Path> certificateFile = settings.findPath(Setting.GATEWAY_TLS_CERTIFICATE_FILE);
    Optional<Path> tlsKeyFile = settings.findPath(Setting.GATEWAY_TLS_KEY_FILE);
    if (certificateFile.isPresent() != tlsKeyFile.isPresent()) {
      throw new BadInputException(
          "gateway.tls_certificate_file and gateway.tls_key_file must be set together");
    }
    certificateFile.ifPresent(file -> builder.tls(file, tlsKeyFile.orElseThrow()));
    if (settings.findPath(Setting.KEY_FILE).isPresent()) {
      builder.validateForKeyedNode();
    }
    return builder;
  }

  private static HostPort getBindAddress(Settings settings) {
    return settings.find(Setting.BIND, HostPort::parse).orElse(HostPort.DEFAULT);
  }

  private static Path getDataDirectory(Settings settings) {
    return settings
        .findPath(Setting.DATA_DIRECTORY)
        .orElse(Path.of(".kinetra", "node-" + getBindAddress(settings).port()));
  }

  private static NodeBuilder configureNode(Settings settings) {
    NodeBuilder builder =
        KinetraNode.builder()
            .bind(getBindAddress(settings).toString())
            .seeds(settings.getList(Setting.SEEDS, text -> HostPort.parse(text).toString()))
            .completeSeedList(settings.isEnabled(Setting.SEEDS_COMPLETE))
            .dataDirectory(getDataDirectory(settings))
            .machine(settings.find(Setting.MACHINE, label -> label).orElse(""))
            .zone(settings.find(Setting.ZONE, label -> label).orElse(""))
            .config(settings.getConfig());
    settings
        .find(Setting.ADVERTISE, HostPort::parse)
        .ifPresent(address -> builder.advertise(address.toString()));
    var unused = settings.find(Setting.CLUSTER_NAME, builder::clusterName);
    settings.findPath(Setting.KEY_FILE).ifPresent(builder::keyFile);
    if (settings.find(Setting.GATEWAY_BIND, HostPort::parse).isPresent()) {
      settings
          .find(Setting.GATEWAY_PUBLIC_URL, GatewayUrls::checkTemplate)
          .ifPresent(builder::gatewayUrl);
    }
    List<String> roles = settings.getList(Setting.ROLES, String::valueOf);
    if (!roles.isEmpty()) {
      builder.roles(roles);
    }
    return builder;
  }

  /**
   * Returns whether {@code failure} is the disk's, such as a lack of space, rather than the path's.
   * Each fault of a path has its own subclass, except that of a path through a regular file.
   */
  static boolean isDiskFailure(FileSystemException failure) {
    return failure.getClass() == FileSystemException.class
        && failure.getFile() != null
        && Stream.iterate(Path.of(failure.getFile()).getParent(), Objects::nonNull, Path::getParent)
            .noneMatch(Files::isRegularFile);
  }
}
