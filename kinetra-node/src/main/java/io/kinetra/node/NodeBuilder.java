package io.kinetra.node;

import io.kinetra.api.Application;
import io.kinetra.core.LoopObserver;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import io.kinetra.recording.Recorder;
import io.kinetra.recording.RecordingConfig;
import io.kinetra.recording.SystemClock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link KinetraNode}. Only {@link #seeds} is required. */
public final class NodeBuilder {
  HostPort bindAddress = HostPort.DEFAULT;
  @Nullable HostPort advertisedAddress;
  List<HostPort> seeds = List.of();
  boolean isSeedListComplete;
  KeyRing keyRing = KeyRing.LOOPBACK;
  @Nullable Path keyFile;
  @Nullable Path dataDirectory;
  @Nullable Path recordingDirectory;
  LongSupplier wallClock = System::currentTimeMillis;
  String machine = "";
  String zone = "";
  String clusterName = "";
  String gatewayUrl = "";
  List<String> roles = MemberProfile.DEFAULT_ROLES;
  Config config = Config.DEFAULT;
  private final long clockOriginNanos = System.nanoTime() - 1;
  LongSupplier clock = () -> System.nanoTime() - clockOriginNanos;
  private boolean isSystemClock = true;
  final List<Application> applications = new ArrayList<>();

  private final Map<Integer, CoreHooks> hooksByCore = new HashMap<>();

  NodeBuilder() {}

  /**
   * Sets the local {@code host:port}. The node uses UDP and TCP on it, and UDP on the next port.
   * Each further one of {@code node.cores} takes the next two UDP ports.
   */
  public NodeBuilder bind(String hostPort) {
    bindAddress = HostPort.parse(hostPort);
    return this;
  }

  /**
   * Sets the {@code host:port} by which other nodes reach this one; the default is the bound one.
   */
  public NodeBuilder advertise(String hostPort) {
    advertisedAddress = HostPort.parse(hostPort);
    return this;
  }

  /** Sets the advertised addresses or DNS names of the nodes that this one asks for admission. */
  public NodeBuilder seeds(List<String> hostPorts) {
    seeds = hostPorts.stream().map(HostPort::parse).toList();
    return this;
  }

  /**
   * States that the seeds are all the addresses that will ever be members. The cluster then
   * recovers by itself even after the loss of data directories; a false statement can give a name
   * two owners.
   */
  public NodeBuilder completeSeedList(boolean isComplete) {
    isSeedListComplete = isComplete;
    return this;
  }

  /**
   * Sets the cluster's name; nodes with different names never join each other. The default is
   * empty.
   *
   * @throws IllegalArgumentException unless it is up to 63 letters, digits, dots, hyphens and
   *     underscores
   */
  public NodeBuilder clusterName(String name) {
    if (!name.matches("[A-Za-z0-9._-]{0,63}")) {
      throw new IllegalArgumentException(
          "cluster_name='"
              + name
              + "' must be up to 63 ASCII letters, digits, dots, hyphens and underscores");
    }
    clusterName = name;
    return this;
  }

  /** Sets fixed cluster keys. Beyond loopback, this or {@link #keyFile} is required. */
  public NodeBuilder keyRing(KeyRing keys) {
    keyRing = keys;
    keyFile = null;
    return this;
  }

  /** Sets the file of cluster keys, which the node reads again while it runs. */
  public NodeBuilder keyFile(Path file) {
    keyFile = file;
    return this;
  }

  /**
   * Sets the node's own directory. Without one, a restarted node knows only its seeds, and a
   * restart of the majority needs {@link KinetraNode#recover}.
   */
  public NodeBuilder dataDirectory(Path directory) {
    dataDirectory = directory;
    return this;
  }

  /**
   * Sets where the node keeps its recordings. The default is {@code recordings} in the data
   * directory, and a node with neither directory records nothing.
   */
  public NodeBuilder recordingDirectory(Path directory) {
    recordingDirectory = directory;
    return this;
  }

  /** Replaces the source of Unix milliseconds, which only labels the recordings. */
  public NodeBuilder wallClock(LongSupplier epochMillis) {
    wallClock = epochMillis;
    return this;
  }

  /**
   * Sets the label shared by nodes that fail together; the default is the advertised IP address.
   */
  public NodeBuilder machine(String label) {
    machine = label;
    return this;
  }

  /**
   * Advertises the URL at which clients reach this node's gateway, so that other gateways can send
   * clients here. In {@code template}, {@code {host}}, {@code {host_label}} (the host with hyphens
   * for dots), {@code {port}} and {@code {port+N}} stand for the node's advertised address.
   */
  public NodeBuilder gatewayUrl(String template) {
    gatewayUrl = GatewayUrls.checkTemplate(template);
    return this;
  }

  /** Sets the label of the machines that can fail together, such as an availability zone. */
  public NodeBuilder zone(String label) {
    if (label.length() > MemberProfile.MAX_ZONE_LENGTH) {
      throw new IllegalArgumentException(
          "zone has "
              + label.length()
              + " characters; the limit is "
              + MemberProfile.MAX_ZONE_LENGTH);
    }
    zone = label;
    return this;
  }

  /**
   * Sets the roles that the node advertises; the default is {@code host}. A node without that role
   * hosts no actors, and other roles are labels.
   */
  public NodeBuilder roles(List<String> names) {
    roles = List.copyOf(names);
    return this;
  }

  /** Sets the values of {@link NodeConfig#ALL_KEYS}. */
  public NodeBuilder config(Config settings) {
    config = settings;
    return this;
  }

  /** Adds actor kinds and effects; every node of a cluster needs the same ones. */
  public NodeBuilder addApplication(Application application) {
    applications.add(application);
    return this;
  }

  /** Replaces the node's only clock with one that is positive, monotonic and thread-safe. */
  public NodeBuilder clock(LongSupplier nanoTime) {
    clock = nanoTime;
    isSystemClock = false;
    return this;
  }

  /** Returns the hooks of one of {@code node.cores}. The four methods below set the first one's. */
  public CoreHooks getHooks(int coreIndex) {
    return hooksByCore.computeIfAbsent(coreIndex, unused -> new CoreHooks());
  }

  /** Adds a receiver of one loop's events, which include datagrams that fail authentication. */
  public NodeBuilder addEventSink(Channel channel, EventSink sink) {
    getHooks(0).addEventSink(channel, sink);
    return this;
  }

  /** Adds an observer of one loop's inputs and outputs. */
  public NodeBuilder addObserver(Channel channel, LoopObserver observer) {
    getHooks(0).addObserver(channel, observer);
    return this;
  }

  /** Wraps each channel's received datagrams before decryption; their source is only claimed. */
  public NodeBuilder inboundDecorator(BiFunction<Channel, Loop, Loop> decorator) {
    getHooks(0).setInboundDecorator(decorator);
    return this;
  }

  /** Wraps each channel's outgoing datagrams before encryption. */
  public NodeBuilder outboundDecorator(BiFunction<Channel, Transport, Transport> decorator) {
    getHooks(0).setOutboundDecorator(decorator);
    return this;
  }

  /**
   * Binds the ports and starts the node, which then asks its seeds for admission. It never founds a
   * cluster by itself: see {@link KinetraNode#initialize}.
   *
   * @throws IllegalArgumentException if the settings are incomplete or unsafe
   * @throws IOException if a port, the key file or the data directory is unavailable
   */
  public KinetraNode start() throws IOException {
    return new KinetraNode(NodeRuntime.start(this, NodeSettings.resolve(this)));
  }

  /**
   * Returns the recorder of {@code core}, or null if it has nowhere to write or is switched off.
   */
  @Nullable Recorder createRecorder(Core core, Executor writerThread) {
    long maxSize = Math.max(64 << 10, config.get(RecordingConfig.MAX_SIZE) / core.count());
    Path directory =
        recordingDirectory != null || dataDirectory == null
            ? recordingDirectory
            : dataDirectory.resolve("recordings");
    return directory == null || !config.get(RecordingConfig.ENABLED)
        ? null
        : new Recorder(
            CoreRuntime.resolveDirectory(directory, core),
            config.with(RecordingConfig.MAX_SIZE, maxSize + "B"),
            clock,
            wallClock,
            isSystemClock ? SystemClock.identify(clockOriginNanos) : SystemClock.UNKNOWN,
            writerThread);
  }
}
