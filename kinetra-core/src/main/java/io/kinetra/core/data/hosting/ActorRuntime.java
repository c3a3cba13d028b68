package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.DeadLetter;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.actor.ExecutorEnvironment;
import io.kinetra.core.actor.HandOver;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Tracing;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.data.AcceptanceTracker;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.inheritance.Inheritances;
import io.kinetra.core.data.inheritance.TakeoverPacer;
import io.kinetra.core.data.ledger.Replicas;
import io.kinetra.core.data.migration.Drain;
import io.kinetra.core.data.migration.HostSelector;
import io.kinetra.core.data.migration.InboundMigrations;
import io.kinetra.core.data.migration.MigrationBuffers;
import io.kinetra.core.data.migration.OutboundMigrations;
import io.kinetra.core.data.migration.StateReceiver;
import io.kinetra.core.data.placement.PlacementPolicy;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.registry.TransferQueue;
import io.kinetra.core.data.replica.Copies;
import io.kinetra.core.data.routing.DeadLetters;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.HostingMessages;
import io.kinetra.core.wire.InheritanceMessages;
import io.kinetra.core.wire.RegistryMessages;
import io.kinetra.core.wire.WatchMessages;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Connects the parts that host the actors of one node. It runs actors only while it is leased. */
public final class ActorRuntime extends DataComponent {
  private static final long RANDOM_STREAM_LABEL = 0xAC7025;
  private static final long PLACEMENT_STREAM_LABEL = 0x706C6163L;

  final ApplicationCatalog catalog;
  private final StoreInspector storeInspector;
  final AcceptanceTracker acceptances;
  final ClaimChecks claimChecks;
  final Registrar<HostedActor> registrar;
  final Mailboxes mailboxes;
  private final Quarantine quarantine;
  final Admission admission;
  public final Scheduler scheduler;
  final ActorPrefetcher prefetcher;
  final HandlerBacklog handlerBacklog = new HandlerBacklog();
  final TurnFiller turnFiller;
  final TurnCompleter turnCompleter;
  final InlineTurns inlineTurns;
  final WorkerTurns workerTurns;
  public final InboundBatch linkBatch;

  /** The node's requests to itself. They must be delivered before it sends anything else. */
  final InboundBatch nodeBatch;

  public final Effects effects;
  final Watches watches;
  final Subscriptions subscriptions;
  public final StreamWatermarks streamWatermarks;

  final Activations activations;
  final HostedKinds kinds;
  final Replicas replicas;
  public final Inheritances inheritances;
  final Router router;
  final Directory directory;
  final Deliveries deliveries;
  final LocalTargets localTargets;
  final OutputDispatcher outputs;
  final HostSelector hosts;
  final StartDelegator starts;
  public final StoreForwarder storeForwarder;
  private final StateReceiver stateReceiver;
  final InboundMigrations inbound;
  final MigrationBuffers buffers;
  final OutboundMigrations outbound;
  public final PlacementPolicy placement;
  public final Drain drain;

  /** Read by the executors. */
  volatile DiscardDecision discardDecision = DiscardDecision.NONE;

  private final LeaseTerms leaseTerms;
  private final DelayEvacuator evacuator;
  private boolean hasRunStartTasks;

  public ActorRuntime(
      DataContext context,
      NodeIdentity identity,
      ApplicationCatalog catalog,
      ExecutorDriver driver,
      Router router,
      Directory directory,
      TransferQueue transfers,
      Copies copies) {
    super(context);
    ExecutorEnvironment environment = createEnvironment(identity, config, driver, catalog);

    Replicas.checkPolicy(catalog, config);
    this.catalog = catalog;
    storeInspector =
        new StoreInspector(output, cluster, config.get(ControlConfig.POLICY).hasOneHistory());
    registrar = new Registrar<>(context, transfers);
    this.router = router;
    this.directory = directory;

    mailboxes = new Mailboxes(context);
    acceptances = new AcceptanceTracker(context, catalog.fencedStores.findEpochLink());
    quarantine = new Quarantine(context);
    admission = new Admission(context, mailboxes, quarantine);
    prefetcher = new ActorPrefetcher(cluster, router, registrar);
    starts = new StartDelegator(context, this);
    storeForwarder = new StoreForwarder(context, catalog, acceptances, this::handleEffectResult);
    claimChecks =
        new ClaimChecks(
            context, registrar, mailboxes, catalog.fencedStores, acceptances, storeForwarder);
    effects = createEffects(driver, environment.nodeAddress());
    watches = new Watches(context, router, mailboxes, admission);
    subscriptions = new Subscriptions(context, router.getResponder());
    streamWatermarks = new StreamWatermarks(context);

    kinds = new HostedKinds(cluster, catalog, this);
    replicas = createReplicas(copies, environment.nodeAddress());
    TakeoverPacer pacer = new TakeoverPacer(driver.getMaxHeapBytes(), driver::tryStartHeapCheck);
    inheritances = new Inheritances(context, kinds, registrar, replicas, transfers, pacer);
    connectCopies(copies);
    hosts = new HostSelector(cluster);
    stateReceiver = new StateReceiver(context, kinds, driver::estimateFreeHeapBytes);
    inbound =
        new InboundMigrations(
            context, kinds, directory, registrar, router.getResponder(), stateReceiver);
    buffers = new MigrationBuffers(context, inbound);
    outbound =
        new OutboundMigrations(
            context, kinds, router, directory, registrar, hosts, inbound, buffers);
    placement = createPlacement(context, identity.createRandom(PLACEMENT_STREAM_LABEL));
    drain =
        new Drain(
            context,
            identity.address(),
            kinds,
            router,
            registrar,
            hosts,
            outbound,
            placement,
            driver.getDrainTimeoutNanos());
    drain.addLeaveCondition(() -> !copies.table.isBackup() && inheritances.isEmpty());
    activations = new Activations(context, this);
    deliveries = new Deliveries(context, this);
    localTargets = new LocalTargets(this);
    outputs = new OutputDispatcher(context, this);
    linkBatch = new InboundBatch(context, this, /* isFromNode= */ false);
    nodeBatch = new InboundBatch(context, this, /* isFromNode= */ true);
    turnFiller = new TurnFiller(context, driver, this);
    turnCompleter = new TurnCompleter(context, this);
    inlineTurns = new InlineTurns(context, driver, environment, this);
    workerTurns = new WorkerTurns(context, driver, environment, this);
    scheduler = new Scheduler(context, driver, this);
    leaseTerms = new LeaseTerms(context, this);
    evacuator = new DelayEvacuator(context, this, copies.sender);
    connectRouter();
  }

  private Replicas createReplicas(Copies copies, String nodeAddress) {
    return new Replicas(
        context,
        copies.sender,
        effects::start,
        nodeAddress,
        catalog,
        this::getWallOffsetNanos,
        acceptances);
  }

  private long getWallOffsetNanos() {
    return turnFiller.getWallOffsetNanos();
  }

  private void connectCopies(Copies copies) {
    copies.sender.enable(
        catalog.listReplicatedKindNames(),
        () -> replicas.areRowsComplete() && inheritances.moved.allowsWithdrawal());
    copies.table.setListener(inheritances::addFrozenCopies);
  }

  private void connectRouter() {
    router.setLocalReceiver(deliveries::receiveLocally);
    router
        .getNodeRequests()
        .setLocalReceiver(request -> nodeBatch.addEnvelope(cluster.getSelfSlot(), request));
    router.getDeadLetters().setListener(this::scheduleDeadLetterHandlers);
  }

  private Effects createEffects(ExecutorDriver driver, String nodeAddress) {
    return new Effects(
        context,
        catalog,
        driver,
        nodeAddress,
        mailboxes,
        storeForwarder,
        starts::handleRejectedRestore);
  }

  private void handleEffectResult(long effectId, EffectResult result) {
    effects.handleResult(effectId, result);
  }

  private void scheduleDeadLetterHandlers(DeadLetter letter) {
    for (BiConsumer<ActorSystem, DeadLetter> handler : catalog.getDeadLetterHandlers()) {
      time.defer(() -> execute(system -> handler.accept(system, letter)));
    }
  }

  private static ExecutorEnvironment createEnvironment(
      NodeIdentity identity, Config config, ExecutorDriver driver, ApplicationCatalog catalog) {
    return new ExecutorEnvironment(
        identity.address().toString(),
        config.get(DataConfig.REQUEST_TIMEOUT),
        config.get(DataConfig.MAX_MESSAGE_SIZE),
        HandOver.computeMaxStateLength(driver.getMaxHeapBytes()),
        config.get(ExecutorConfig.MAX_MAILBOX_SIZE) / 2,
        SeededRandom.deriveSeed(identity.randomSeed(), RANDOM_STREAM_LABEL),
        driver,
        driver.getObservers(),
        driver,
        catalog.fencedStores.hasWakeUps(),
        Tracing.findTracer(catalog.getServices()));
  }

  /** Runs {@code task} outside any actor; an exception is reported and has no other effect. */
  public void execute(Consumer<ActorSystem> task) {
    runStartTasksIfDue();
    scheduler.execute(task);
  }

  public void handleUpdate(int slot, int refutation, WatchMessages.Update update) {
    watches.handleUpdate(slot, refutation, update);
  }

  /**
   * Handles any other message for a watch, or one for a move, the quarantine or this host's
   * registrations.
   */
  public void handleMessage(int slot, DataMessage message) {
    switch (message.type()) {
      case TERMINATED -> watches.handleTermination(slot, (WatchMessages.Terminated) message);
      case UNWATCH -> subscriptions.remove(slot, ((WatchMessages.Unwatch) message).watchId());
      case GRANT -> registrar.handleGrant(slot, (RegistryMessages.Grant) message);
      case DENY -> registrar.handleDeny(slot, (RegistryMessages.Deny) message);
      case MIGRATE, MIGRATED, RESERVE_STATE, STATE_RESERVED, STATE_PART ->
          outbound.handleMessage(slot, message);
      case PROPOSAL, INVITATION, LOAD_REPORT, LOAD_REQUEST, LOAD_TRANSFER, LOAD_OFFER ->
          placement.handleMessage(slot, message);

      case INDEX_PAGE, NEWER_COPY, COPIES_SENT, TAKEOVER ->
          inheritances.handleMessage(slot, (InheritanceMessages.HeirMessage) message);
      case SUCCESSOR_QUERY, COPY_SUPERSEDED -> inheritances.handleRetentionMessage(slot, message);
      case RELEASE_MOVED ->
          inheritances.moved.handleRelease((InheritanceMessages.ReleaseMoved) message);
      case MOVED_RELEASED ->
          replicas.handleSourceRelease((InheritanceMessages.MovedReleased) message);
      case STREAM_EPOCHS -> streamWatermarks.handleMessage((HostingMessages.StreamEpochs) message);
      case STORE_CALL, STORE_RESULT -> storeForwarder.handleMessage(slot, message);
      case QUARANTINE -> quarantine.handleMessage((HostingMessages.Quarantine) message);
      default ->
          throw new IllegalArgumentException("type=" + message.type() + " is not a host's message");
    }
  }

  /** Fails the actor whose {@code turn} does not end, and quarantines its name. */
  public void handleStuckTurn(Turn turn, Throwable evidence) {
    String cause = String.valueOf(evidence.getMessage());
    HostedActor actor = workerTurns.abandonTurn(turn, cause);
    if (actor != null) {
      quarantine.add(actor.getKey());
      events.onApplicationFailure(time.getNowNanos(), actor.toString(), evidence);
      activations.end(actor, StopReason.FAILED, null, cause);
      activations.refuseMessages(actor, DeadLetters.LEASE_LOST); // If it had lost its name before.
    }
  }

  /** Stops {@code activation} before its next input, and quarantines its name. */
  public void handleLeak(Activation<?, ?> activation, Throwable evidence) {
    HostedActor actor = (HostedActor) activation.getRecord();
    quarantine.add(actor.getKey());
    events.onApplicationFailure(time.getNowNanos(), actor.toString(), evidence);
    if (!actor.isEnded()) {
      mailboxes.addFirst(actor, new Input.Stop(StopReason.FAILED, null));
    }
  }

  /** Begins or ends a pause, in which the inputs of {@code activation} wait. Pauses may overlap. */
  public void setPaused(Activation<?, ?> activation, boolean isPaused) {
    ActorMailbox mailbox = mailboxes.getMailbox((HostedActor) activation.getRecord());
    mailbox.pauseCount += isPaused ? 1 : -1;
    mailboxes.schedule(mailbox);
  }

  public void setSuspected(ActorKey key, boolean isSuspected) {
    quarantine.setSuspected(key, isSuspected);
  }

  public void setHeapLow(boolean isHeapLow) {
    admission.setHeapLow(isHeapLow);
    effects.setHeapLow(isHeapLow);
    drain.setHeapLow(isHeapLow);
    inheritances.pacer.handleHeapCheck();
  }

  /** Tells the control loop if this node has become full, or has room again. */
  public void reportCapacity() {
    starts.reportCapacity();
  }

  /** Suspends or resumes all actors if the lease has lapsed or returned. */
  public void checkLease() {
    leaseTerms.checkLease();
  }

  /** Returns whether some actors have yet to learn that the last generation has ended. */
  public boolean isEndingGeneration() {
    return leaseTerms.isEndingGeneration();
  }

  /** Adjusts to a new view, or to the empty view at the end of a generation. */
  public void handleView(ShardTable previous, boolean hasLostShards) {
    subscriptions.handleView(previous);
    watches.handleView(previous);
    stateReceiver.handleView(previous);
    storeForwarder.handleView();
    if (cluster.getState().isMember()) {
      activations.setGeneration(cluster.getState().generation());
      discardDecision =
          DiscardDecision.of(
              cluster.getView().getDiscardViewNumber(), cluster.getState().generation());
      storeInspector.publishMembership(catalog.fencedStores.findEpochLink());
      acceptances.handleView();
      registrar.handleView(previous, hasLostShards);
      inheritances.handleView(previous);
      outbound.handleView();
      drain.handleView(previous);
      placement.handleView(previous, hasLostShards);
      quarantine.handleView(previous);
      streamWatermarks.handleView();
      claimChecks.handleView(previous);
      if (catalog.hasStore()) {
        ClusterState state = cluster.getState();
        time.defer(() -> execute(system -> storeInspector.handleState(system, state)));
      }
    } else {
      registrar.handleGenerationEnd(previous);
      inheritances.handleGenerationEnd();
      outbound.handleGenerationEnd();
      leaseTerms.endGeneration(() -> drain.handleGenerationEnd(previous));
    }
  }

  /** Runs application code for a bounded time. */
  public void runTurns() {
    runStartTasksIfDue();
    scheduler.poll();
  }

  /** Advances moves and stops. */
  public void poll() {
    acceptances.poll();
    claimChecks.poll();
    if (storeInspector.tryBeginRepeat(time.getNowNanos(), catalog.fencedStores.findEpochLink())) {
      execute(storeInspector::repeatInspection);
    }
    replicas.poll();
    evacuator.poll();
    placement.poll();
    drain.poll();
    outbound.poll();
  }

  /** See {@link ExecutorDriver#canRunInline}. */
  public boolean needsOtherThread() {
    return scheduler.affinity.needsOtherThread();
  }

  public long getNextDeadlineNanos() {
    if (scheduler.hasWork() || needsOtherThread()) {
      return time.getNowNanos();
    }
    return leaseTerms.isLeased()
        ? Math.min(
            Math.min(cluster.getState().leaseExpiryNanos(), placement.getNextDeadlineNanos()),
            Math.min(drain.getNextDeadlineNanos(), outbound.getNextDeadlineNanos()))
        : drain.getNextDeadlineNanos();
  }

  /** Returns the number of names hosted here, including suspended and stopping actors. */
  public int getActorCount() {
    return registrar.getCount();
  }

  public ExecutorStatus getStatus() {
    return new ExecutorStatus(
        mailboxes.getByteCount(),
        quarantine.getCount(),
        kinds.getStatuses(),
        effects.getStatuses(),
        outputs.requestLatencies.copy(),
        outbound.copyPauses());
  }

  public ActorScan startActorScan() {
    return new ActorScan(this, time);
  }

  void scheduleStopHandler(HostedActor actor) {

    var handler = catalog.findStopHandler(actor.getKindName());
    if (handler != null) {
      ActorRef<?, ?> ref = new ActorRef<>(actor.hostedKind.kind, actor.getKey(), 0);
      time.defer(() -> execute(system -> handler.accept(system, ref)));
    }
  }

  private PlacementPolicy createPlacement(DataContext context, SeededRandom random) {
    return new PlacementPolicy(
        context,
        router,
        registrar,
        directory,
        hosts,
        outbound,
        kinds::sumWork,
        this::hasWaitingTurn,
        random);
  }

  private boolean hasWaitingTurn() {
    return scheduler.hasWork();
  }

  private void runStartTasksIfDue() {
    if (leaseTerms.isLeased() && !hasRunStartTasks) {
      hasRunStartTasks = true;
      catalog.getStartTasks().forEach(scheduler::execute);
    }
  }
}
