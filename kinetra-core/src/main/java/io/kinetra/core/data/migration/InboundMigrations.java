package io.kinetra.core.data.migration;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.data.routing.Responder;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.HostingMessages;
import io.kinetra.core.wire.HostingMessages.Answer;
import io.kinetra.core.wire.HostingMessages.Watermark;
import io.kinetra.core.wire.Predecessor;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts the successors of ended activations, and new actors that their primary has passed on.
 * Further messages bounce until the name is granted, because a claim can be denied.
 */
public final class InboundMigrations extends DataComponent {
  private static final int MAX_FAILED_NAME_COUNT = 4_096;
  private static final int MAX_STARTER_COUNT = 4_096;

  /**
   * The share of its timeout after which a target refuses an offered request. The source's copy is
   * at least as old, and it delivers none beyond {@link MigrationBuffers#MAX_WAIT_SHARE}, so no
   * refused request is handled there if the move fails.
   */
  private static final double MAX_CLAIM_WAIT_SHARE = MigrationBuffers.MAX_WAIT_SHARE + 0.1;

  /** A message that has started an actor, and has been returned to its sender meanwhile. */
  private record Starter(int senderSlot, int senderGeneration, long firstId) {}

  /** One activation that waits for its name. */
  private final class InboundMigration implements PendingStart {
    private final byte @Nullable [] state;
    private final List<Watermark> watermarks;

    /** The first messages, which stay their previous holder's unless the actor starts. */
    private final ArrayDeque<BufferedMessage> messages;

    /** The first message, if it is the creation that this activation answers. */
    private final @Nullable BufferedMessage creation;

    private boolean isForClose;
    private final Consumer<@Nullable Refusal> listener;
    private @Nullable Predecessor predecessor;
    private @Nullable Predecessor origin;
    private @Nullable ReplicaRecord failedReplica;
    private boolean hasPredecessorRestored;
    private boolean isLastOffer;
    private boolean mustKeepState;
    private String startFailure = "";

    /** The migration of this node that had offered the messages to a failed target, or null. */
    private @Nullable OutboundMigration orphan;

    private Cancellable expiryTimer = () -> {};

    InboundMigration(
        byte @Nullable [] state,
        List<Watermark> watermarks,
        ArrayDeque<BufferedMessage> messages,
        Consumer<@Nullable Refusal> listener) {
      this.state = state;
      this.watermarks = watermarks;
      this.messages = messages;
      this.listener = listener;
      BufferedMessage first = state == null ? messages.peek() : null;
      creation = first != null && first.envelope().type() == DataMessageType.CREATE ? first : null;
      isForClose = first != null && StreamStamp.isSenderClose(first.envelope().stamp());
    }

    @Override
    public boolean isForClose() {
      return isForClose;
    }

    @Override
    public StartReason getReason() {
      if (state != null) {
        return StartReason.MIGRATED;
      }
      return creation == null ? StartReason.ON_DEMAND : StartReason.CREATED;
    }

    @Override
    public byte @Nullable [] getState() {
      return state;
    }

    @Override
    public @Nullable ReplicaRecord getFailedReplica() {
      return failedReplica;
    }

    @Override
    public @Nullable Predecessor getOrigin() {
      return origin;
    }

    @Override
    public @Nullable Predecessor getPredecessor() {
      return predecessor;
    }

    @Override
    public boolean isRefusable() {
      return origin != null && !isLastOffer;
    }

    @Override
    public boolean mustKeepState() {
      return mustKeepState;
    }

    @Override
    public String getStartFailure() {
      return startFailure;
    }

    @Override
    public void onStarting(MovableActor actor) {
      if (creation != null) {
        messages.remove();
      }
      expiryTimer.cancel();
      if (orphan != null) {
        refuseOlderThan(MigrationBuffers.MAX_WAIT_SHARE, orphan.transitNanos);
      }
      actor.hasRestored = hasPredecessorRestored;
      actor.isHoldingState = !startFailure.isEmpty();
      watermarks.forEach(actor::addWatermark);
      deliverAll(actor, messages);
    }

    @Override
    public void onStarted(MovableActor actor) {
      if (creation != null && creation.hasCaller(cluster.getView())) {
        responder.sendOwner(actor, creation.slot(), creation.envelope());
      }
      listener.accept(null);
    }

    @Override
    public void onRefused(Refusal refusal) {
      expiryTimer.cancel();
      if (creation != null && refusal == Refusal.START_FAILED) {
        refuse(creation, new Outcome.Refused<>(refusal));
      }
      listener.accept(refusal);
    }

    /** Refuses the offered requests for which the claim takes too long, until it has ended. */
    private void scheduleExpiry() {
      if (messages.stream().anyMatch(BufferedMessage::canExpire)) {
        expiryTimer =
            time.scheduleAfter(
                MigrationBuffers.EXPIRY_INTERVAL_NANOS,
                () -> {
                  refuseOlderThan(MAX_CLAIM_WAIT_SHARE, 0);
                  scheduleExpiry();
                });
      }
    }

    private void refuseOlderThan(double share, long transitNanos) {
      messages.removeIf(
          message -> {
            boolean isExpired =
                message.isOlderThan(share, time.getNowNanos(), transitNanos, defaultTimeoutNanos);
            if (isExpired) {
              refuse(message, MigrationBuffers.SLOW_MOVE);
            }
            return isExpired;
          });
    }
  }

  private final ActorHost host;
  private final Directory directory;
  private final Registrar<? extends MovableActor> registrar;
  private final Responder responder;
  private final long defaultTimeoutNanos;
  final StateReceiver stateReceiver;

  /** The names whose last delegated start failed. Their next message stays, to learn the reason. */
  private final ObjectOpenHashSet<ActorKey> failedNames = new ObjectOpenHashSet<>(0);

  /** One that arrives again has missed its actor, which may always stop that soon, so it stays. */
  private final ObjectLinkedOpenHashSet<Starter> starters = new ObjectLinkedOpenHashSet<>(0);

  /** The actors that have moved here since the process started. */
  long moveCount;

  public InboundMigrations(
      DataContext context,
      ActorHost host,
      Directory directory,
      Registrar<? extends MovableActor> registrar,
      Responder responder,
      StateReceiver stateReceiver) {
    super(context);
    this.host = host;
    this.directory = directory;
    this.registrar = registrar;
    this.responder = responder;
    this.stateReceiver = stateReceiver;
    defaultTimeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
  }

  /**
   * Handles the state that the member in {@code slot} offers.
   *
   * @param returnFailureListener present if that member returns an actor that failed to start there
   * @param mustKeepState see {@link PendingStart#mustKeepState}
   */
  void handleMigrate(
      int slot,
      HostingMessages.Migrate message,
      @Nullable Runnable returnFailureListener,
      boolean mustKeepState) {
    ActorKey key = message.key();
    int generation = cluster.getView().getGeneration(slot);
    Consumer<@Nullable Refusal> listener =
        refusal -> {
          moveCount += refusal == null ? 1 : 0;
          if (refusal != null && returnFailureListener != null) {
            returnFailureListener.run();
          }
          Answer failure = refusal == Refusal.START_FAILED ? Answer.FAILED : Answer.REJECTED;
          if (cluster.getView().getGeneration(slot) == generation) {
            sender.send(
                slot,
                new HostingMessages.Migrated(refusal == null ? Answer.STARTED : failure, key));
          }
        };
    // A draining node may have no other target, and the state is safer here than lost.
    boolean lacksStore = cluster.lacksStore() && !cluster.getView().isDraining(slot);
    if (message.isStateSentAhead()
        || (returnFailureListener == null
            && (lacksStore || host.checkAdmission(key) != null || registrar.find(key) != null))) {
      listener.accept(Refusal.UNAVAILABLE);
    } else {
      Predecessor predecessor = new Predecessor(slot, generation, message.token(), 0);
      ArrayDeque<BufferedMessage> messages = new ArrayDeque<>(message.messages().size());
      message
          .messages()
          .forEach(moved -> messages.add(new BufferedMessage(moved, time.getNowNanos())));
      InboundMigration migration =
          new InboundMigration(message.state(), message.watermarks(), messages, listener);
      migration.isLastOffer = message.isLastOffer();
      migration.mustKeepState = mustKeepState;
      migration.origin =
          returnFailureListener == null && message.state() != null ? predecessor : null;
      // Only from version 7 does a source that restarts the actor refuse its old requests.
      if (message.state() != null && cluster.getView().getWireVersion() >= WireVersions.V7) {
        migration.scheduleExpiry();
      }
      claim(key, predecessor, migration);
    }
  }

  /** Starts the actor of a name that its primary has found free for {@code message}. */
  public void startDelegated(BufferedMessage message) {
    Envelope envelope = message.envelope();
    ArrayDeque<BufferedMessage> messages = new ArrayDeque<>(1);
    Starter starter =
        new Starter(
            message.slot(), cluster.getView().getGeneration(message.slot()), envelope.firstId());
    boolean isCreation = envelope.type() == DataMessageType.CREATE;
    // A message that stays must be refused if another node wins the name.
    boolean isBounced =
        !failedNames.remove(envelope.key()) && !isCreation && !starters.remove(starter);
    if (isBounced) {
      responder.bounce(message.slot(), envelope, cluster.getSelfSlot());
    } else {
      messages.add(message);
    }
    Consumer<@Nullable Refusal> listener =
        refusal -> {
          if (failedNames.size() >= MAX_FAILED_NAME_COUNT) {
            failedNames.clear();
          }
          if (refusal == Refusal.START_FAILED) {
            failedNames.add(envelope.key());
          }
          if (refusal == null
              && isBounced
              && starters.add(starter)
              && starters.size() > MAX_STARTER_COUNT) {
            starters.removeFirst();
          }
          if (refusal != null) {
            refuseAll(messages, new Outcome.Refused<>(isCreation ? refusal : Refusal.UNAVAILABLE));
          }
        };
    InboundMigration start = new InboundMigration(null, List.of(), messages, listener);
    start.isForClose = StreamStamp.isSenderClose(envelope.stamp());
    claim(envelope.key(), null, start);
  }

  /**
   * Starts the actor of {@code migration} here again, with its state or else for its first message.
   * It empties the messages if the name is granted. {@code listener} receives null after the start,
   * or what {@link PendingStart#onRefused} does.
   */
  void restart(
      OutboundMigration migration, int offerViewNumber, Consumer<@Nullable Refusal> listener) {
    MovableActor actor = migration.actor;
    int generation = cluster.getState().generation();
    InboundMigration successor =
        new InboundMigration(migration.state, actor.listWatermarks(), migration.messages, listener);
    successor.hasPredecessorRestored = actor.hasRestored;
    successor.mustKeepState = true;
    successor.orphan = offerViewNumber == 0 || migration.state == null ? null : migration;
    successor.failedReplica = migration.failedReplica;
    successor.startFailure = migration.startFailure;
    claim(
        actor.getKey(),
        new Predecessor(
            cluster.getSelfSlot(), generation, actor.getFencingToken(), offerViewNumber),
        successor);
  }

  private void claim(ActorKey key, @Nullable Predecessor predecessor, InboundMigration migration) {
    directory.removeMoveHint(key);
    migration.predecessor = predecessor;
    host.claim(key, predecessor, migration);
  }

  /** Empties {@code messages} into the mailbox of {@code actor}. */
  void deliverAll(MovableActor actor, ArrayDeque<BufferedMessage> messages) {
    for (BufferedMessage message = messages.poll(); message != null; message = messages.poll()) {
      if (message.isPending(cluster.getView())) {
        actor.deliverBuffered(message);
      }
    }
  }

  void refuseAll(ArrayDeque<BufferedMessage> messages, Outcome.Refused<?> refusal) {
    messages.forEach(message -> refuse(message, refusal));
    messages.clear();
  }

  /** Refuses a request if its caller is still a member, or drops a one-way message. */
  public void refuse(BufferedMessage message, Outcome.Refused<?> refusal) {
    if (message.isPending(cluster.getView())) {
      responder.reject(message.slot(), message.envelope(), refusal);
    }
  }
}
