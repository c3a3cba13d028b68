package io.kinetra.core;

import io.kinetra.api.ActorSystem;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.data.DataPathProber;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.SlowStart;
import io.kinetra.core.data.ViewGate;
import io.kinetra.core.data.hosting.ActorRuntime;
import io.kinetra.core.data.hosting.ActorScan;
import io.kinetra.core.data.hosting.ExecutorDriver;
import io.kinetra.core.data.hosting.ExecutorStatus;
import io.kinetra.core.data.hosting.InboundBatch;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.link.LinkCounters;
import io.kinetra.core.data.link.LinkLayer;
import io.kinetra.core.data.link.LinkListener;
import io.kinetra.core.data.migration.DrainListener;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.TransferQueue;
import io.kinetra.core.data.replica.Copies;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.QueueTime;
import io.kinetra.core.wire.RegistryMessages;
import io.kinetra.core.wire.RoutingMessages;
import io.kinetra.core.wire.WatchMessages;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * A node's data plane: links, routing, the registry and actors. Every input checks the lease first.
 */
public final class DataLoop implements Loop {

  private final DataOutput output;
  private final LinkLayer links;
  private final EventSink events;
  private final LoopTime time;
  private final ClusterContext cluster;
  private final ViewGate viewGate;
  private final TransferQueue transfers;
  private final Directory directory;
  private final Router router;
  private final Copies copies;
  private final ActorRuntime actors;
  private final InboundBatch inbound;
  private final ProgressReporter progress;
  private final DataPathProber prober;
  private final SlowStart slowStart;

  /** The snapshots that wait until every actor has left the previous generation. */
  private final ArrayDeque<ClusterState> pendingStates = new ArrayDeque<>(1);

  public DataLoop(
      NodeIdentity identity,
      Config settings,
      ApplicationCatalog catalog,
      Transport transport,
      DataOutput output,
      EventSink events,
      ExecutorDriver driver,
      long nowNanos) {
    this.output = output;
    this.events = events;
    Config config = MemoryLimits.applyTo(settings, driver.getMaxHeapBytes());
    Dispatcher dispatcher = new Dispatcher();
    links = new LinkLayer(identity, config, transport, dispatcher, events);
    DataContext context = DataContext.create(config, links, events, output, nowNanos);
    time = context.time();
    cluster = context.cluster();
    prober = new DataPathProber(context);
    slowStart = new SlowStart(context, prober);
    viewGate = new ViewGate(cluster, dispatcher);
    transfers = new TransferQueue(context);
    directory = new Directory(context, transfers);
    router = new Router(context);
    copies = new Copies(context);
    actors =
        new ActorRuntime(context, identity, catalog, driver, router, directory, transfers, copies);
    inbound = actors.linkBatch;
    progress = new ProgressReporter(nowNanos, config.get(DataConfig.REQUEST_TIMEOUT));
  }

  @Override
  public void handleDatagram(
      long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    advanceTime(nowNanos);
    links.handleDatagram(time.getNowNanos(), source, buffer, offset, length);

    actors.scheduler.runFastTurns();
  }

  /** Installs the next snapshot of the control loop. */
  public void handleClusterState(long nowNanos, ClusterState state) {
    advanceTime(nowNanos);
    pendingStates.add(state);
    installPendingStates();
  }

  /** Accepts the result of an effect that {@link DataOutput#startEffect} started. */
  public void handleEffectResult(long nowNanos, long effectId, EffectResult result) {
    advanceTime(nowNanos);
    actors.storeForwarder.handleResult(effectId, result);
  }

  /** Accepts a permit that {@link DataOutput#tryAcquireEffectPermit} could not give at once. */
  public void handleEffectPermit(long nowNanos, String effectName) {
    advanceTime(nowNanos);
    actors.effects.handlePermit(effectName);
  }

  /** Takes back a turn that {@link ExecutorDriver#startTurn} passed to another thread. */
  public void handleTurn(long nowNanos, Turn turn) {
    advanceTime(nowNanos);
    actors.scheduler.handleTurn(turn);
  }

  /**
   * The first call of a thread that continues the loop, while the previous one is in {@link
   * ExecutorDriver#runInline}.
   */
  public void handleTakeover(long nowNanos) {
    actors.scheduler.handleTakeover();
    advanceTime(nowNanos);
  }

  /** Gives up a turn on another thread; {@code evidence} says where its handler is stuck. */
  public void handleStuckTurn(long nowNanos, Turn turn, Throwable evidence) {
    advanceTime(nowNanos);
    actors.handleStuckTurn(turn, evidence);
  }

  /** Stops an activation that fills the heap, and quarantines its name. */
  public void handleLeak(long nowNanos, Activation<?, ?> activation, Throwable evidence) {
    advanceTime(nowNanos);
    actors.handleLeak(activation, evidence);
  }

  /** Begins or ends a pause of {@code activation}, which lasts while the heap is measured. */
  public void setPaused(long nowNanos, Activation<?, ?> activation, boolean isPaused) {
    advanceTime(nowNanos);
    actors.setPaused(activation, isPaused);
  }

  /** Sets whether a running handler of {@code key} is about to exhaust the heap. */
  public void setSuspected(long nowNanos, ActorKey key, boolean isSuspected) {
    advanceTime(nowNanos);
    actors.setSuspected(key, isSuspected);
  }

  /** Sets whether so little of the heap is free that no further actor may start. */
  public void setHeapLow(boolean isHeapLow) {
    actors.setHeapLow(isHeapLow);
    copies.table.setHeapLow(isHeapLow);
  }

  /** Starts a drain, or makes a commanded one forced; the driver polls afterwards. */
  public void startDrain(long nowNanos, boolean isForced, DrainListener listener) {
    advanceTime(nowNanos);
    actors.drain.start(isForced, listener);
  }

  /** Runs {@code task} on behalf of the node; the driver polls afterwards. */
  public void execute(long nowNanos, Consumer<ActorSystem> task) {
    advanceTime(nowNanos);
    actors.execute(task);
  }

  @Override
  public void poll(long nowNanos) {
    advanceTime(nowNanos);
    actors.scheduler.beginPoll();
    boolean hasNothingToServe =
        actors.getActorCount() == 0
            && cluster.getState().isMember()
            && cluster.getView().getShardStep(cluster.getSelfSlot()) == 0;
    progress.recordExcusedTime(actors.scheduler.takeExcusedNanos());
    progress.recordInput(links.getReceivedDatagramCount(), links.isAdmissionClosed());
    if (progress.recordPoll(nowNanos, links.getInputDelayNanos(), hasNothingToServe)) {
      output.sendCommand(new ControlCommand.ReportProgress());
      actors.reportCapacity();
    }
    ControlCommand longTurns = progress.takeLongTurnReport();
    if (longTurns != null) {
      output.sendCommand(longTurns);
    }
    links.setTurnNanos(progress.getTurnNanos(), time.getTimerDelayNanos() > 0);

    time.observeTurn(progress.getLastTurnNanos());
    prober.poll();
    router.poll();
    time.runDue(nowNanos);
    installPendingStates();
    transfers.sendDue();
    actors.runTurns();
    actors.poll();
    links.poll(time.getNowNanos());
    inbound.flush();
    // Messages to this node itself are delivered by the poll above, and may complete a barrier.
    actors.poll();
    transfers.reportCompletion();
    progress.recordSleep(getNextDeadlineNanos());
  }

  @Override
  public long getNextDeadlineNanos() {
    long deadline = Math.min(progress.getDeadlineNanos(), links.getNextDeadlineNanos());
    deadline = Math.min(deadline, time.getNextDeadlineNanos(time.getNowNanos()));
    deadline = Math.min(deadline, prober.getNextDeadlineNanos());
    deadline = Math.min(deadline, router.getNextDeadlineNanos());
    deadline = Math.min(deadline, transfers.getNextDeadlineNanos());
    deadline = Math.min(deadline, actors.scheduler.getTimerDeadlineNanos());
    return Math.min(deadline, actors.getNextDeadlineNanos());
  }

  /** Returns whether a turn waits that {@link ExecutorDriver#canRunInline} denies this thread. */
  public boolean needsOtherThread() {
    return actors.needsOtherThread();
  }

  /** Lets the calling thread, which now drives the loop, use the node's scope outside a turn. */
  public void bindThread() {
    actors.scheduler.bindThread();
  }

  /** Returns whether the present thread has a callback or a turn to run. */
  public boolean hasInlineWork() {
    return actors.scheduler.hasWork();
  }

  /** Returns a pass over the actors that changes nothing. */
  public ActorScan startActorScan() {
    return actors.startActorScan();
  }

  /** Returns the number of hosted names; another thread may read a stale value. */
  public int getActorCount() {
    return actors.getActorCount();
  }

  /** Takes what {@link #listFinalStates} returned in the previous process, before any view. */
  public void addFinalStates(List<FinalState> states) {
    actors.inheritances.addFinalStates(states);
  }

  /** Returns true only once the store has, or supersedes, all of {@link #addFinalStates}. */
  public boolean areFinalStatesUsed() {
    return actors.inheritances.areFinalStatesUsed();
  }

  /** Returns the replicated states that the store lacks. No further input may follow. */
  public List<FinalState> listFinalStates() {
    return actors.inheritances.listFinalStates(copies.table);
  }

  public Copies getCopies() {
    return copies;
  }

  /** Returns the number of records that bulk work, such as a scan of the registry, has visited. */
  public long getStepRecordCount() {
    return time.getStepRecordCount();
  }

  public LinkCounters getLinkCounters() {
    return links.getCounters();
  }

  public DataStatus getStatus() {
    ExecutorStatus executors = actors.getStatus();
    return new DataStatus(
        actors.getActorCount(),
        executors.sumHandledCounts(),
        directory.getEntryCount(),
        actors.effects.getPendingCount(),
        router.getStatus(),
        router.getDeadLetters().getCounts(),
        links.getCounters(),
        executors,
        copies.sender.isEnabled() ? List.of(copies.getStatus()) : List.of());
  }

  /** Starts to move a few actors to {@code target}; returns false if that is not yet possible. */
  public boolean tryMoveCanaries(long nowNanos, NodeAddress target, int countPerKind) {
    advanceTime(nowNanos);
    return actors.placement.tryMoveCanaries(target, countPerKind);
  }

  private void advanceTime(long nowNanos) {
    time.advanceTo(nowNanos);
    actors.checkLease();
  }

  private void installPendingStates() {
    while (!pendingStates.isEmpty() && !actors.isEndingGeneration()) {
      ClusterState current = cluster.getState();
      boolean endsGeneration =
          current.isMember() && pendingStates.element().generation() != current.generation();
      installState(endsGeneration ? ClusterState.INITIAL : pendingStates.remove());
    }
  }

  private void installState(ClusterState state) {
    // Like the links, the batch waits for a lease, but its slots are valid only in this view.
    if (cluster.isLeased()
        || !state.isMember()
        || state.view().getNumber() != cluster.getView().getNumber()) {
      inbound.flush();
    }
    if (state.generation() != cluster.getState().generation()) {
      events.onGeneration(time.getNowNanos(), state.generation());
    }
    ShardTable previous = cluster.getShards();
    cluster.installState(state);
    links.applyClusterState(time.getNowNanos(), state);
    if (!cluster.getShards().equals(previous)) {
      copies.handleView(previous.getView());
      boolean hasLostShards = false;
      if (state.isMember()) {
        transfers.handleView(previous);
        hasLostShards = directory.handleView(previous);
      } else {
        directory.handleGenerationEnd();
        transfers.handleGenerationEnd();
        router.handleGenerationEnd();
      }
      router.handleView(previous);
      actors.handleView(previous, hasLostShards);
      viewGate.handleView();
      prober.handleView();
      slowStart.scheduleSample();
    }
    directory.handleSettledView();
    actors.checkLease();
  }

  /** Passes each link message to the part that handles its type. */
  private final class Dispatcher implements LinkListener, ViewGate.Handler {

    @Override
    public void onMessage(int slot, int senderRefutation, WireReader message) {
      inbound.flushIfFull();

      try {
        DataMessageType type = DataMessageType.read(message);
        switch (type) {
          case ASK -> addRequest(slot, message);
          case TELL, CREATE, LOOKUP, WATCH ->
              inbound.addEnvelope(slot, Envelope.read(type, message));
          case REPLY ->
              inbound.addReply(slot, senderRefutation, RoutingMessages.Reply.read(message));
          case REFUSED, FAILED, BOUNCE, FLUSH, FLUSHED, SYNC, SYNCED -> {
            inbound.flush();
            router.handleMessage(slot, type.readBody(message));
          }
          case COPY -> copies.handleCopy(slot, message);
          case COPY_PART, COPY_ACK, DROP_COPY, COPIES_OPENED, DEMOTE_COPIES, COPIES_DEMOTED ->
              copies.handleMessage(slot, type.readBody(message));
          case UPDATE -> {
            inbound.flush();
            actors.handleUpdate(slot, senderRefutation, WatchMessages.Update.read(message));
          }
          default -> {
            inbound.flush();
            if (type.isViewStamped()) {
              viewGate.handleMessage(slot, message.readVarInt(), type.readBody(message));
            } else {
              actors.handleMessage(slot, type.readBody(message));
            }
          }
        }
      } catch (MalformedMessageException e) {
        rejectMalformed(slot);
      }
    }

    @Override
    public void handle(int slot, int senderView, DataMessage message) {
      if (message instanceof RegistryMessages.Claim claim) {
        actors.streamWatermarks.sendWatermarks(claim.key(), slot);
      }
      try {
        switch (message.type()) {
          case GRANT, DENY, MIGRATE, MIGRATED, INDEX_PAGE, NEWER_COPY, COPIES_SENT, TAKEOVER ->
              actors.handleMessage(slot, message);
          case OPEN_COPIES, CLOSE_COPIES -> copies.handleMessage(slot, message);
          default -> directory.handleMessage(slot, senderView, message);
        }
      } catch (MalformedMessageException e) {
        rejectMalformed(slot);
      }
    }

    @Override
    public void onStalled(int slot) {
      router.handleStall(slot);
      output.sendCommand(new ControlCommand.ProbePeer(cluster.getView().getAddress(slot)));
    }

    @Override
    public void onRoundTrip(int slot) {
      prober.recordAnswer(slot);
    }

    private void addRequest(int slot, WireReader message) {
      int queueTime = QueueTime.read(message);
      Envelope request = Envelope.read(DataMessageType.ASK, message);
      request = router.getResponder().ageRequest(slot, request, queueTime);
      if (request != null) {
        inbound.addEnvelope(slot, request);
      }
    }

    private void rejectMalformed(int slot) {
      events.onDatagramRejected(
          time.getNowNanos(), cluster.getView().getAddress(slot), RejectReason.MALFORMED);
    }
  }
}
