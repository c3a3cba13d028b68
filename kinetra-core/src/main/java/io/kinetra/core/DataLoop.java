package io.kinetra.core;

import io.kinetra.api.ActorSystem;
import io.kinetra.core.actor.ActorRuntime;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.ViewGate;
import io.kinetra.core.data.link.LinkLayer;
import io.kinetra.core.data.link.LinkListener;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.TransferQueue;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's data plane: links, routing, the registry and actors. Every input checks the lease first.
 */
public final class DataLoop implements Loop {
  private static final long PROGRESS_INTERVAL_NANOS = 1_000_000_000;

  private final DataOutput output;
  private final LinkLayer links;
  private final DataPlane plane;
  private final ViewGate viewGate;
  private final TransferQueue transfers;
  private final Directory directory;
  private final Router router;
  private final ActorRuntime actors;
  private long nextProgressNanos;

  /** Creates a loop for a driver on whose clock no time passes during an input. */
  public DataLoop(
      NodeIdentity identity,
      Config config,
      ApplicationCatalog catalog,
      Transport transport,
      DataOutput output,
      EventSink events,
      long nowNanos) {
    this(identity, config, catalog, transport, output, events, () -> nowNanos, nowNanos);
  }

  /**
   * Creates the loop; {@code clock} is the source of {@code nowNanos}, which it reads between
   * handlers.
   */
  public DataLoop(
      NodeIdentity identity,
      Config config,
      ApplicationCatalog catalog,
      Transport transport,
      DataOutput output,
      EventSink events,
      LongSupplier clock,
      long nowNanos) {
    this.output = output;
    Dispatcher dispatcher = new Dispatcher();
    links = new LinkLayer(identity, config, transport, dispatcher, events);
    plane = new DataPlane(config, links, events, clock, nowNanos);
    viewGate = new ViewGate(plane, dispatcher);
    transfers = new TransferQueue(config, plane, output);
    directory = new Directory(config, plane, transfers);
    router = new Router(config, plane);
    actors =
        new ActorRuntime(identity, config, catalog, plane, router, directory, transfers, output);
    nextProgressNanos = nowNanos;
  }

  /** Adds the protocol fields of one link message to {@code fields}. */
  public static void describeMessage(WireReader reader, Map<String, Object> fields) {
    DataMessageDescriber.describe(reader, fields);
  }

  @Override
  public void handleDatagram(
      long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    advanceTime(nowNanos);
    links.handleDatagram(nowNanos, source, buffer, offset, length);
  }

  /** Installs the next snapshot of the control loop. */
  public void handleClusterState(long nowNanos, ClusterState state) {
    advanceTime(nowNanos);
    if (plane.getState().isMember() && state.generation() != plane.getState().generation()) {
      installState(ClusterState.INITIAL);
    }
    installState(state);
  }

  /** Accepts the result of an effect that {@link DataOutput#startEffect} started. */
  public void handleEffectResult(long nowNanos, long effectId, EffectResult result) {
    advanceTime(nowNanos);
    actors.handleEffectResult(effectId, result);
  }

  /** Runs {@code task} on behalf of the node; the driver polls afterwards. */
  public void execute(long nowNanos, Consumer<ActorSystem> task) {
    advanceTime(nowNanos);
    actors.execute(task);
  }

  @Override
  public void poll(long nowNanos) {
    advanceTime(nowNanos);
    if (nowNanos >= nextProgressNanos) {
      nextProgressNanos = nowNanos + PROGRESS_INTERVAL_NANOS;
      output.sendCommand(new ControlCommand.ReportProgress());
    }
    router.expireRequests();
    plane.getTimers().runDue(nowNanos);
    transfers.sendDue();
    actors.poll();
    links.poll(plane.getNowNanos());
    // Messages to this node itself are delivered by the poll above, and may complete a fence.
    actors.poll();
    transfers.reportCompletion();
  }

  @Override
  public long getNextDeadlineNanos() {
    long deadline = Math.min(nextProgressNanos, links.getNextDeadlineNanos());
    deadline = Math.min(deadline, plane.getTimers().getNextDeadlineNanos(plane.getNowNanos()));
    deadline = Math.min(deadline, router.getNextDeadlineNanos());
    deadline = Math.min(deadline, transfers.getNextDeadlineNanos());
    return Math.min(deadline, actors.getNextDeadlineNanos());
  }

  /** Reports each running activation to {@code sink} as started, and changes nothing. */
  public void reportRunningActors(EventSink sink) {
    actors.reportRunningActors(sink);
  }

  public DataStatus getStatus() {
    return new DataStatus(
        actors.getActorCount(),
        actors.getHandledCount(),
        directory.getEntryCount(),
        actors.getPendingEffectCount(),
        router.getStatus(),
        links.getStatus());
  }

  /**
   * Returns the actor whose code is running, or null. Unlike other methods, any thread may call it.
   */
  public @Nullable String getRunningActorName() {
    return actors.getRunningActorName();
  }

  DataPlane getPlane() {
    return plane;
  }

  LinkLayer getLinks() {
    return links;
  }

  Router getRouter() {
    return router;
  }

  ActorRuntime getActors() {
    return actors;
  }

  private void advanceTime(long nowNanos) {
    plane.setNowNanos(nowNanos);
    actors.checkLease();
  }

  private void installState(ClusterState state) {
    ShardTable previous = plane.getShards();
    plane.setState(state);
    links.applyClusterState(plane.getNowNanos(), state);
    if (!plane.getShards().equals(previous)) {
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
    }
    directory.handleSettledView();
    actors.checkLease();
  }

  /** Passes each link message to the part that handles its type. */
  private final class Dispatcher implements LinkListener, ViewGate.Handler {
    private final DataPrefetcher prefetcher = new DataPrefetcher();

    @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from removing the reads.
    private int prefetchChecksum;

    @Override
    public void previewMessage(WireReader message) {
      prefetcher.addMessage(DataLoop.this, message);
    }

    @Override
    public void prefetchPreviewed() {
      prefetchChecksum = prefetcher.prefetchAll();
    }

    @Override
    public void onMessage(int slot, int senderRefutation, WireReader message) {
      actors.refreshLease();
      try {
        MessageType type = message.readChoice(MessageType.VALUES);
        switch (type) {
          case REPLY, REFUSED, FAILED, BOUNCE, FLUSHED, SYNC, SYNCED ->
              router.handleMessage(type, slot, senderRefutation, message);
          default -> {
            if (type.isViewStamped()) {
              viewGate.handleMessage(type, slot, message);
            } else {
              actors.handleMessage(type, slot, message);
            }
          }
        }
      } catch (MalformedMessageException e) {
        rejectMalformed(slot);
      }
    }

    @Override
    public void handle(MessageType type, int slot, int senderView, WireReader body) {
      try {
        switch (type) {
          case GRANT, DENY, MIGRATE -> actors.handleMessage(type, slot, body);
          default -> directory.handleMessage(type, slot, senderView, body);
        }
      } catch (MalformedMessageException e) {
        rejectMalformed(slot);
      }
    }

    @Override
    public void onStalled(int slot) {
      router.handleStall(slot);
      output.sendCommand(new ControlCommand.ProbePeer(plane.getView().getAddress(slot)));
    }

    private void rejectMalformed(int slot) {
      plane
          .getEvents()
          .onDatagramRejected(
              plane.getNowNanos(), plane.getView().getAddress(slot), RejectReason.MALFORMED);
    }
  }
}
