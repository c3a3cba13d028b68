package io.kinetra.node;

import io.kinetra.api.ActorDirectory;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.FinalStatePolicy;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Service;
import io.kinetra.api.Tracer;
import io.kinetra.core.actor.NodeScope;
import io.kinetra.core.actor.Tracing;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.TraceParent;
import io.kinetra.core.config.Timeouts;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.admin.AdminHandler;
import io.kinetra.node.support.DaemonThreads;
import io.kinetra.recording.Recorder;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster node embedded in this JVM. All methods are thread-safe. The futures of actor calls
 * complete on the data loop, so their dependent actions must not block.
 *
 * <pre>{@code
 * KinetraNode node = KinetraNode.builder()
 *     .bind("127.0.0.1:7400").seeds(List.of("127.0.0.1:7400")).addApplication(game).start();
 * node.initialize(); // once per cluster
 * node.awaitReady(Duration.ofSeconds(30));
 * Outcome<Score> outcome = node.ask(MATCH.getRef("final"), new GetScore()).join();
 * }</pre>
 */
public final class KinetraNode implements AutoCloseable {
  private static final long READINESS_POLL_MILLIS = 10;

  private static final Duration MAX_BLOCKED_TIME = Duration.ofSeconds(30);

  /** The data loop and the node's stop each try to set {@code isTaken}, and the first decides. */
  private record PendingCall<T>(
      CompletableFuture<T> future,
      AtomicBoolean isTaken,
      Function<Refusal, T> refusalFactory,
      T resultAfterStop) {
    void completeAfterStop() {
      future.complete(
          isTaken.getAndSet(true) ? resultAfterStop : refusalFactory.apply(Refusal.UNAVAILABLE));
    }
  }

  final NodeRuntime runtime;
  private final Set<PendingCall<?>> pendingCalls = ConcurrentHashMap.newKeySet();

  private final @Nullable Tracer tracer;
  private volatile boolean isDrainRequested;
  private volatile boolean drainsOnShutdown;

  KinetraNode(NodeRuntime runtime) {
    this.runtime = runtime;
    tracer = Tracing.findTracer(runtime.services);
    new LossCommands(this, runtime.catalog).register();
    var unused =
        runtime.termination.whenComplete(
            (result, failure) -> pendingCalls.forEach(PendingCall::completeAfterStop));
  }

  public static NodeBuilder builder() {
    return new NodeBuilder();
  }

  /**
   * Runs {@code task} on the data loop, after this thread's earlier calls, unless the node stops
   * first.
   *
   * @return false if {@code node.task_queue_capacity} is exceeded or the node has stopped
   */
  public boolean execute(Consumer<ActorSystem> task) {
    return execute(0, task);
  }

  /**
   * Like {@link #execute(Consumer)}, on the data loop of any core. Each core is a sender of its
   * own, and only the first, which all other methods use, shares its thread with serial kinds.
   */
  public boolean execute(int coreIndex, Consumer<ActorSystem> task) {
    return runtime.cores.get(coreIndex).data.offerTask(task);
  }

  /** Returns the value of {@code node.cores}. */
  public int getCoreCount() {
    return runtime.cores.size();
  }

  /** Sends a request with the configured {@code actor.request_timeout}. */
  public <M, R> CompletableFuture<Outcome<R>> ask(ActorRef<M, R> target, M message) {
    ActorRef<M, R> bound = EncodedMessage.bindTo(target, message);
    return submitRequest((system, callback) -> system.ask(bound, message, callback));
  }

  /** Sends a request; {@code timeout} begins when the data loop takes it from the queue. */
  public <M, R> CompletableFuture<Outcome<R>> ask(
      ActorRef<M, R> target, M message, Duration timeout) {
    ActorRef<M, R> bound = EncodedMessage.bindTo(target, message);
    return submitRequest((system, callback) -> system.ask(bound, message, timeout, callback));
  }

  /**
   * Sends a request that takes effect once for {@code idempotencyKey}; see {@link
   * ActorSystem#askOnce}.
   */
  public <M, R> CompletableFuture<Outcome<R>> askOnce(
      ActorRef<M, R> target, String idempotencyKey, M message) {
    StreamStamp stamp = StreamStamp.forKey("", idempotencyKey);
    ActorRef<M, R> bound = EncodedMessage.bindTo(target, message);
    return submitRequest(
        (system, callback) -> ((NodeScope) system).sendRequest(bound, message, stamp, callback));
  }

  /** Sends a one-way message; the result is false only if it is certainly not handled. */
  public <M> CompletableFuture<Boolean> tell(ActorRef<M, ?> target, M message) {
    ActorRef<M, ?> bound = EncodedMessage.bindTo(target, message);
    return submitCall(
        (system, callback) -> callback.accept(system.tell(bound, message)),
        refusal -> false,
        /* resultAfterStop= */ true);
  }

  /** Registers the name and starts its actor on the primary of the name's shard. */
  public CompletableFuture<Outcome<Owner>> create(ActorRef<?, ?> target) {
    return create(target, Placement.PRIMARY);
  }

  /** Registers the name and starts its actor; see {@link ActorSystem#create}. */
  public CompletableFuture<Outcome<Owner>> create(ActorRef<?, ?> target, Placement placement) {
    return submitRequest((system, callback) -> system.create(target, placement, callback));
  }

  /** Finds the name's current owner without starting an actor. */
  public CompletableFuture<Outcome<Owner>> lookup(ActorRef<?, ?> target) {
    return submitRequest((system, callback) -> system.lookup(target, callback));
  }

  private <T> CompletableFuture<Outcome<T>> submitRequest(
      BiConsumer<ActorSystem, Consumer<Outcome<T>>> request) {
    return submitCall(request, Outcome.Refused::new, new Outcome.Unknown<>("node stopped"));
  }

  private <T> CompletableFuture<T> submitCall(
      BiConsumer<ActorSystem, Consumer<T>> call,
      Function<Refusal, T> refusalFactory,
      T resultAfterStop) {
    CompletableFuture<T> future = new CompletableFuture<>();
    PendingCall<T> pendingCall =
        new PendingCall<>(future, new AtomicBoolean(), refusalFactory, resultAfterStop);
    Consumer<T> callback =
        result -> {
          pendingCalls.remove(pendingCall);
          future.complete(result);
        };
    pendingCalls.add(pendingCall);
    TraceParent trace = tracer == null ? null : tracer.findCurrentParent();
    BiConsumer<ActorSystem, Consumer<T>> traced =
        trace == null
            ? call
            : (system, next) -> Tracing.runInTrace(system, trace, () -> call.accept(system, next));
    boolean isQueued =
        execute(
            system -> {
              try {
                if (!pendingCall.isTaken().getAndSet(true)) {
                  traced.accept(system, callback);
                }
              } catch (RuntimeException e) {
                pendingCalls.remove(pendingCall);
                future.completeExceptionally(e);
              }
            });
    if (!isQueued) {
      callback.accept(
          refusalFactory.apply(
              runtime.stopRequest.isDone() ? Refusal.UNAVAILABLE : Refusal.OVERLOADED));
    }
    return future;
  }

  /** Returns what lists the cluster's running and stored actors. */
  public ActorDirectory getActorDirectory() {
    return new NodeDirectory(runtime);
  }

  /** Returns the advertised address. */
  public NodeAddress getAddress() {
    return runtime.settings.identity().address();
  }

  /** Returns the time on the clock of both loops. */
  public long getNanoTime() {
    return runtime.clock.getAsLong();
  }

  /** Returns the timeouts under the {@code cluster.max_pause} of this node's latest view. */
  public Timeouts getTimeouts() {
    return runtime.firstCore.clusterState.view().getPauseSetting().deriveTimeouts(runtime.config);
  }

  /**
   * Returns whether each core of this node is a leased member that is not draining, and no longer
   * waits for the leases of an earlier cluster.
   */
  public boolean isReady() {
    return runtime.isReady();
  }

  /** Returns the services of this node's applications. */
  public List<Service> getServices() {
    return runtime.services;
  }

  /** Returns why this node's services or most of its actors do not work, although it is ready. */
  public List<String> findServiceProblems() {
    return Stream.concat(
            runtime.listServiceProblems().stream(),
            Stream.ofNullable(runtime.failures.findProblem(runtime.clock.getAsLong())))
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Notes in the recording that the activation with {@code fencingToken} has answered {@code
   * player}. The gateway calls it for every answer, and so may a server of your own, from any
   * thread.
   */
  public void noteCaller(ActorRef<?, ?> actor, long fencingToken, String player) {
    Recorder recorder = runtime.firstCore.recorder;
    if (recorder != null && fencingToken != 0) {
      recorder.noteCaller(actor, fencingToken, player);
    }
  }

  /** Returns whether this node holds a lease, so that none of its view's actors has a successor. */
  public boolean isLeased() {
    return runtime.isLeased();
  }

  /**
   * Returns false if the node has stopped or its data loop has been blocked for 30 seconds. A node
   * that only lacks a quorum is live, because a restart would cost its suspended actors.
   */
  public boolean isLive() {
    return !runtime.stopRequest.isDone()
        && runtime.cores.stream()
            .allMatch(core -> core.watchdog.getBlockedNanos() < MAX_BLOCKED_TIME.toNanos());
  }

  /** Returns the active wire version of this node's view, or 0 without one. It does not block. */
  public int getWireVersion() {
    ClusterState state = runtime.firstCore.clusterState;
    return state.view().getNumber() == 0 ? 0 : state.view().getWireVersion();
  }

  /** Returns the first core's view and lease, for Kinetra's own modules. It does not block. */
  public ClusterState getClusterState() {
    return runtime.firstCore.clusterState;
  }

  /** Returns the gateways that the members of the current view advertise. */
  public GatewayUrls getGatewayUrls() {
    ClusterState state = runtime.firstCore.clusterState;
    return new GatewayUrls(state.view(), state.isMember() ? state.selfSlot() : -1);
  }

  /** Serves {@code command} on the admin endpoint, to those who have the cluster key. */
  public void addAdminCommand(String command, AdminHandler handler) {
    runtime.adminServer.addCommand(command, handler);
  }

  /**
   * Runs {@code task} when a drain is requested, once {@link #isReady} is false. The node still
   * sends messages until the task's result is complete, or for one second. The task must not block.
   */
  public void runBeforeDrain(Supplier<CompletableFuture<?>> task) {
    runtime.drainTasks.add(task);
  }

  /** Closes {@code resource} after the loops have stopped and before {@link #getTermination}. */
  public void closeOnStop(Closeable resource) {
    runtime.resources.register(resource);
  }

  /** Blocks until {@link #isReady}; throws if the timeout passes or the node stops first. */
  public void awaitReady(Duration timeout) throws InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    while (!isReady()) {
      if (System.nanoTime() - startNanos > timeout.toNanos() || runtime.stopRequest.isDone()) {
        throw new TimeoutException(
            "the node did not become ready within timeout="
                + timeout
                + "; a new cluster needs initialize() on one node, and one whose majority is lost for good needs recover()");
      }
      Thread.sleep(READINESS_POLL_MILLIS);
    }
  }

  /** Queries both loops; the future fails if the control loop has stopped. */
  public CompletableFuture<NodeStatus> requestStatus() {
    return StatusCollector.requestStatus(runtime, /* listsMembers= */ true);
  }

  /** Blocks for {@link #requestStatus}, so it is not for actors. */
  public NodeStatus getStatus() {
    return requestStatus().join();
  }

  /**
   * Founds a cluster, unless this node, its data directory or one of its seeds knows one or hears
   * from its nodes. It returns at once, and takes effect when this node has run for 1.4 s (with DNS
   * seeds, 37 s) and every seed has answered.
   *
   * @throws IllegalStateException while a seed's DNS name has no address
   */
  public void initialize() {
    initialize(0);
  }

  /** Like {@link #initialize()}, with fencing tokens above {@code tokenFloor}. */
  public void initialize(long tokenFloor) {
    runtime.initialize(tokenFloor);
  }

  /**
   * Makes the cluster use the database that this node reaches, if the node refuses it: a promoted
   * standby, a copy, or the store of another cluster. Saves that it lacks are lost, and any other
   * server or cluster of that store is fenced. It blocks, and needs a node that has joined.
   *
   * @throws IOException if the store does not answer, or has another id than the cluster's, or if
   *     this node has replicated states from its last stop, which need a {@link FinalStatePolicy}.
   *     Those of other nodes are reported as lost, and kept as the newest states
   */
  public void acceptStore() throws IOException {
    runtime.firstCore.storeEpochs.acceptStore(null);
  }

  /** Like {@link #acceptStore()}, and applies {@code policy} to the states of all nodes. */
  public void acceptStore(FinalStatePolicy policy) throws IOException {
    runtime.firstCore.storeEpochs.acceptStore(Objects.requireNonNull(policy, "policy"));
  }

  /**
   * Returns the {@code host:port} of each member that a cluster without a quorum waits for. It
   * blocks, so it is not for actors.
   */
  public List<String> listMissingMembers() {
    return runtime.requestMissingMembers().join().addresses().stream()
        .map(NodeAddress::toString)
        .toList();
  }

  /**
   * States that {@code deadMembers} are down for good, and continues without them. Nothing happens
   * while any other member is missing. If they still run, names get two owners.
   *
   * @param tokenFloor a value that later fencing tokens exceed, or 0
   */
  public void recover(List<String> deadMembers, long tokenFloor) {
    runtime.recover(deadMembers.stream().map(NodeAddress::parse).toList(), tokenFloor);
  }

  /** Declares every member that does not answer now dead, which the caller must know to be true. */
  public void recover() {
    recover(0);
  }

  /** Like {@link #recover()}, with fencing tokens above {@code tokenFloor}. */
  public void recover(long tokenFloor) {
    runtime.submitCommand(new ControlCommand.RaiseTokenFloor(tokenFloor));
    var unused =
        runtime
            .firstCore
            .control
            .requestMissingMembers()
            .thenAccept(missing -> runtime.recover(missing.addresses(), tokenFloor));
  }

  /**
   * Moves this node's actors to other nodes, leaves and stops. The result completes like {@link
   * #getTermination}, or fails with a {@link DrainFailedException} if an actor cannot move. That
   * actor and the node then keep running.
   */
  public CompletableFuture<@Nullable Void> drain() {
    isDrainRequested = true;
    return runtime.startDrain(/* isForced= */ false, runtime.termination);
  }

  /**
   * Like {@link #drain}, but ends the actors that cannot move, and the node by {@code
   * node.drain_timeout}. The result fails if that has lost anything.
   */
  public CompletableFuture<@Nullable Void> forceDrain() {
    isDrainRequested = true;
    return runtime.startDrain(/* isForced= */ true, runtime.termination);
  }

  /** Makes the JVM's shutdown, as after SIGTERM, wait for a {@link #forceDrain}. */
  public void drainOnShutdown() {
    drainsOnShutdown = true;
    Thread hook = new Thread(this::close, "kinetra-shutdown");
    Runtime.getRuntime().addShutdownHook(hook);
    var unused =
        runtime.termination.whenComplete(
            (result, failure) -> DaemonThreads.removeShutdownHook(hook));
  }

  /**
   * Returns a future that completes when the node has released its ports and files. It fails if a
   * loop failed, or a drain lost something or exceeded {@code node.drain_timeout}.
   */
  public CompletableFuture<@Nullable Void> getTermination() {
    return runtime.termination.copy();
  }

  /**
   * Waits for a {@link #forceDrain} if a drain has been requested, or {@link #drainOnShutdown}
   * makes one due. Otherwise it is {@link #abort}.
   */
  @Override
  public void close() {
    // Shutdown hooks run concurrently, so a container's hook may arrive before this node's own.
    if (isDrainRequested
        || runtime.drainMonitor.isDraining()
        || (drainsOnShutdown && DaemonThreads.isShuttingDown())) {
      var unused = forceDrain();
    } else {
      runtime.stopRequest.complete(null);
    }
    awaitTermination();
  }

  /** Stops at once, even during a drain, which the other nodes treat as a crash. */
  public void abort() {
    runtime.stopRequest.complete(null);
    awaitTermination();
  }

  private void awaitTermination() {
    if (!runtime.isLoopThread()) {
      runtime.termination.handle((result, failure) -> true).join();
    }
  }
}
