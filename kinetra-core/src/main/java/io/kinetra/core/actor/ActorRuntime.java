package io.kinetra.core.actor;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Predecessor;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.registry.RegistrationPrefetcher;
import io.kinetra.core.data.registry.TokenFloor;
import io.kinetra.core.data.registry.TransferQueue;
import io.kinetra.core.data.routing.Responder;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.migration.ActorHost;
import io.kinetra.core.migration.Arrivals;
import io.kinetra.core.migration.Departures;
import io.kinetra.core.migration.Drain;
import io.kinetra.core.migration.HostSelector;
import io.kinetra.core.migration.MovableActor;
import io.kinetra.core.migration.PendingStart;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.random.SeededRandom;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The actors of one node, and the parts that serve them. It runs them only while it is leased. */
public final class ActorRuntime implements ActorHost {
  private static final long RANDOM_STREAM_LABEL = 0xAC7025;
  private static final long MAX_DURATION_NANOS = 1L << 60;

  final DataPlane plane;
  final ApplicationCatalog catalog;
  final Router router;
  final Directory directory;
  final Registrar<Activation<?, ?>> registrar;
  final Responder responder;
  final Effects effects;
  final Watches watches;
  final Subscriptions subscriptions;
  final Releases releases;
  final Deliveries deliveries;
  final HostSelector hosts;
  final Arrivals arrivals;
  final Departures departures;
  final Drain drain;
  final TokenFloor tokenFloor;
  final SeededRandom random;
  final String nodeAddress;
  final long requestTimeoutNanos;

  private final int maxActorCount;
  private final NodeScope nodeScope;

  /** Read without synchronization by a watchdog, for which a stale value is harmless. */
  private @Nullable Activation<?, ?> runningActivation;

  private int lastGeneration;
  private boolean isRunning;
  private boolean hasRunStartTasks;

  public ActorRuntime(
      NodeIdentity identity,
      Config config,
      ApplicationCatalog catalog,
      DataPlane plane,
      Router router,
      Directory directory,
      TransferQueue transfers,
      DataOutput output) {
    this.plane = plane;
    this.catalog = catalog;
    this.router = router;
    this.directory = directory;
    int maxWatchCount = config.get(DataConfig.MAX_PENDING_REQUESTS);
    requestTimeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
    maxActorCount = config.get(DataConfig.MAX_ACTOR_COUNT);
    random = new SeededRandom(SeededRandom.deriveSeed(identity.randomSeed(), RANDOM_STREAM_LABEL));
    nodeAddress = identity.address().toString();
    registrar = new Registrar<>(plane, transfers);
    responder = new Responder(plane);
    subscriptions = new Subscriptions(plane, maxWatchCount);
    effects = new Effects(this, output, config.get(DataConfig.MAX_PENDING_EFFECTS));
    watches = new Watches(this, plane, maxWatchCount);
    releases = new Releases(this);
    tokenFloor = new TokenFloor(output);
    nodeScope = new NodeScope(this);
    deliveries = new Deliveries(this, plane, responder);
    hosts = new HostSelector(plane);
    arrivals = new Arrivals(plane, this, directory, registrar, responder);
    departures =
        new Departures(plane, this, router, responder, directory, registrar, hosts, arrivals);
    drain =
        new Drain(plane, this, router, registrar, hosts, departures, output, requestTimeoutNanos);
  }

  /** Runs {@code task} outside any actor; an exception is reported and has no other effect. */
  public void execute(Consumer<ActorSystem> task) {
    nodeScope.runCallback(() -> task.accept(nodeScope));
  }

  /** Handles a message for an actor, a watch, a migration or this host's registrations. */
  public void handleMessage(MessageType type, int slot, WireReader reader) {
    switch (type) {
      case FLUSH -> responder.handleFlush(slot, reader);
      case UPDATE, TERMINATED -> watches.handleMessage(type, slot, reader);
      case UNWATCH -> subscriptions.remove(slot, reader.readVarLong());
      case GRANT -> registrar.handleGrant(slot, reader);
      case DENY -> registrar.handleDeny(slot, reader);
      case MIGRATE -> arrivals.handleMigrate(slot, reader);
      case MIGRATED -> departures.handleMigrated(slot, reader);
      default -> deliveries.handleEnvelope(type, slot, reader);
    }
  }

  public void handleEffectResult(long effectId, EffectResult result) {
    effects.handleResult(effectId, result);
  }

  /** Applies {@link #checkLease} to a fresh clock reading. */
  public void refreshLease() {
    plane.refreshTime();
    checkLease();
  }

  /** Suspends or resumes all actors if the lease has lapsed or returned. */
  public void checkLease() {
    if (isRunning == plane.isLeased()) {
      return;
    }
    isRunning = plane.isLeased();
    registrar.listAll().forEach(isRunning ? Activation::tryRun : Activation::suspend);
    if (isRunning && !hasRunStartTasks) {
      hasRunStartTasks = true;
      catalog.getStartTasks().forEach(this::execute);
    }
  }

  /** Adjusts to a new view, or to the empty view at the end of a generation. */
  public void handleView(ShardTable previous, boolean hasLostShards) {
    responder.handleView(previous);
    subscriptions.handleView(previous);
    watches.handleView(previous);
    if (plane.getState().isMember()) {
      lastGeneration = plane.getState().generation();
      registrar.handleView(previous, hasLostShards);
      departures.handleView();
    } else {
      registrar.handleGenerationEnd();
      departures.handleGenerationEnd();
      drain.handleGenerationEnd();
      checkLease();
      registrar.listAll().forEach(Activation::handleGenerationEnd);
    }
  }

  public void poll() {
    releases.poll();
    drain.poll();
    departures.poll();
  }

  public long getNextDeadlineNanos() {
    return isRunning
        ? Math.min(
            plane.getState().leaseExpiryNanos(),
            Math.min(drain.getNextDeadlineNanos(), departures.getNextDeadlineNanos()))
        : Long.MAX_VALUE;
  }

  /** Returns the number of names hosted here, including suspended and stopping actors. */
  public int getActorCount() {
    return registrar.getCount();
  }

  public void reportRunningActors(EventSink sink) {
    for (Activation<?, ?> activation : registrar.listAll()) {
      if (activation.isRunning()) {
        activation.emitEvent(sink, ActorEvent.STARTED, null);
      }
    }
  }

  /** Adds the activation of the name with {@code keyHash} to {@code prefetcher}. */
  public void addActivationTo(RegistrationPrefetcher prefetcher, long keyHash) {
    prefetcher.addName(registrar, keyHash);
  }

  public long getHandledCount() {
    return deliveries.getHandledCount();
  }

  public int getPendingEffectCount() {
    return effects.getPendingCount();
  }

  /** Returns the actor whose code is running, or null; any thread may call it. */
  public @Nullable String getRunningActorName() {
    Activation<?, ?> activation = runningActivation;
    return activation == null ? null : activation.toString();
  }

  static long checkDuration(String name, long nanos, long minNanos) {
    if (nanos < minNanos || nanos > MAX_DURATION_NANOS) {
      throw new IllegalArgumentException(
          name + "=" + nanos + " ns must be between " + minNanos + " and " + MAX_DURATION_NANOS);
    }
    return nanos;
  }

  @Nullable Activation<?, ?> getRunningActivation() {
    return runningActivation;
  }

  void setRunningActivation(@Nullable Activation<?, ?> activation) {
    runningActivation = activation;
  }

  /** Returns the current generation, or the previous one while the node is not a member. */
  int getLastGeneration() {
    return lastGeneration;
  }

  /** Returns whether this member advertises the kind of {@code key}. */
  boolean canHost(ActorKey key) {
    return plane.getState().isMember()
        && plane.getView().getProfile(plane.getSelfSlot()).canHost(key.getKindId());
  }

  Activation<?, ?> createActivation(ActorKey key, @Nullable PendingStart start) {
    return new Activation<>(this, Objects.requireNonNull(catalog.findKind(key)), key, start);
  }

  @Override
  public @Nullable Refusal checkAdmission(ActorKey key) {
    if (!plane.isLeased() || plane.isDraining()) {
      return Refusal.UNAVAILABLE;
    }
    if (!canHost(key)) {
      return Refusal.UNKNOWN_KIND;
    }
    return registrar.getCount() >= maxActorCount ? Refusal.OVERLOADED : null;
  }

  @Override
  public boolean isActivatedOnDemand(ActorKey key) {
    return Objects.requireNonNull(catalog.findKind(key)).isActivatedOnDemand();
  }

  @Override
  public MovableActor claim(ActorKey key, @Nullable Predecessor predecessor, PendingStart start) {
    Activation<?, ?> activation = createActivation(key, start);
    registrar.claim(activation, predecessor);
    return activation;
  }

  @Override
  public boolean areEffectsComplete() {
    return effects.getPendingCount() == 0;
  }

  <T> void deferOutcome(Consumer<Outcome<T>> callback, Outcome<T> outcome) {
    plane.getTimers().defer(() -> nodeScope.runCallback(() -> callback.accept(outcome)));
  }
}
