package io.kinetra.core.data.migration;

import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.Responder;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.HostingMessages;
import io.kinetra.core.wire.HostingMessages.Answer;
import io.kinetra.core.wire.Predecessor;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts the actors that another member has chosen this node for: those that move here, and new
 * ones whose primary does not run their kind. Their messages wait until the name is granted.
 */
public final class Arrivals {

  /** One activation that waits for its name. */
  private final class Arrival implements PendingStart, Transit {
    private final StartReason reason;
    private final byte @Nullable [] state;

    /** The messages that came with the state, which stay the source's until the name is granted. */
    private final MessageBuffer carried;

    private final MessageBuffer received = new MessageBuffer();
    private final Consumer<Answer> listener;
    private @Nullable MovableActor actor;

    /** Whether the first received message is the creation that this activation answers. */
    private boolean isCreationUnanswered;

    Arrival(
        StartReason reason,
        byte @Nullable [] state,
        MessageBuffer carried,
        Consumer<Answer> listener) {
      this.reason = reason;
      this.state = state;
      this.carried = carried;
      this.listener = listener;
      isCreationUnanswered = reason == StartReason.CREATED;
    }

    void claim(ActorKey key, @Nullable Predecessor predecessor, @Nullable Watermarks watermarks) {
      directory.removeMoveHint(key);
      actor = host.claim(key, predecessor, this);
      actor.transit = this;
      actor.watermarks = watermarks;
    }

    @Override
    public StartReason getReason() {
      return reason;
    }

    @Override
    public byte @Nullable [] getState() {
      return state;
    }

    @Override
    public void onStarted(long token) {
      MovableActor started = finish(Answer.STARTED);
      carried.forEach(cluster.getView(), (slot, envelope) -> deliver(started, slot, envelope));
      received.forEach(
          cluster.getView(),
          (slot, envelope) -> {
            if (isCreationUnanswered && envelope.type() == DataMessageType.CREATE) {
              isCreationUnanswered = false;
              responder.sendOwner(slot, envelope, token);
            } else {
              deliver(started, slot, envelope);
            }
          });
    }

    @Override
    public void onRefused(Refusal refusal) {
      boolean wasGranted = refusal == Refusal.START_FAILED;
      finish(wasGranted ? Answer.FAILED : Answer.REJECTED);
      MessageBuffer.Handler refuser =
          (slot, envelope) ->
              responder.refuse(
                  slot,
                  envelope,
                  wasGranted || envelope.type() == DataMessageType.CREATE
                      ? refusal
                      : Refusal.UNAVAILABLE);
      if (wasGranted) {
        carried.forEach(cluster.getView(), refuser);
      }
      received.forEach(cluster.getView(), refuser);
    }

    @Override
    public boolean isHoldingMessages() {
      return true;
    }

    @Override
    public boolean tryBuffer(int slot, Envelope envelope) {
      return budget.tryAdd(received, slot, envelope);
    }

    @Override
    public int getRedirectSlot() {
      return -1;
    }

    private MovableActor finish(Answer answer) {
      MovableActor finished = Objects.requireNonNull(actor);
      finished.transit = null;
      budget.release(received);
      listener.accept(answer);
      return finished;
    }
  }

  private final ClusterContext cluster;
  private final DataSender sender;
  private final ActorHost host;
  private final Directory directory;
  private final Registrar<? extends MovableActor> registrar;
  private final Responder responder;
  private final BufferBudget budget;
  private long moveCount;

  public Arrivals(
      ClusterContext cluster,
      DataSender sender,
      ActorHost host,
      Directory directory,
      Registrar<? extends MovableActor> registrar,
      Responder responder) {
    this.cluster = cluster;
    this.sender = sender;
    this.host = host;
    this.directory = directory;
    this.registrar = registrar;
    this.responder = responder;
    budget = new BufferBudget(cluster, sender);
  }

  /** Returns the number of actors that have moved here since the process started. */
  public long getMoveCount() {
    return moveCount;
  }

  /** Handles the state that the member in {@code slot} offers. */
  public void handleMigrate(int slot, HostingMessages.Migrate message) {
    ActorKey key = message.key();
    int generation = cluster.getView().getGeneration(slot);
    Consumer<Answer> listener =
        answer -> {
          moveCount += answer == Answer.STARTED ? 1 : 0;
          if (cluster.getView().getGeneration(slot) == generation) {
            sender.send(slot, new HostingMessages.Migrated(answer, key));
          }
        };
    if (host.checkAdmission(key) != null || registrar.find(key) != null) {
      listener.accept(Answer.REJECTED);
    } else {
      Predecessor predecessor = new Predecessor(slot, generation, message.token(), 0);
      startSuccessor(
          key,
          predecessor,
          message.state(),
          Watermarks.decode(message.watermarks()),
          MessageBuffer.fromBytes(message.messages()),
          listener);
    }
  }

  /**
   * Starts the actor of a name that its primary has found free, for the creation or message that
   * asked for it. Returns null, or why it did not.
   */
  public @Nullable Refusal tryStart(int slot, Envelope envelope) {
    StartReason reason =
        envelope.type() == DataMessageType.CREATE ? StartReason.CREATED : StartReason.ON_DEMAND;
    Arrival arrival = new Arrival(reason, null, new MessageBuffer(), answer -> {});
    if (!arrival.tryBuffer(slot, envelope)) {
      return Refusal.OVERLOADED;
    }
    arrival.claim(envelope.key(), null, null);
    return null;
  }

  /** Starts the successor of a stopped actor: with its state, or else on demand. */
  void startSuccessor(
      ActorKey key,
      Predecessor predecessor,
      byte @Nullable [] state,
      @Nullable Watermarks watermarks,
      MessageBuffer carried,
      Consumer<Answer> listener) {
    StartReason reason = state == null ? StartReason.ON_DEMAND : StartReason.MIGRATED;
    new Arrival(reason, state, carried, listener).claim(key, predecessor, watermarks);
  }

  /** Delivers a buffered message, or refuses it if an earlier one has ended the actor. */
  void deliver(MovableActor actor, int slot, Envelope envelope) {
    if (actor.isRunning()) {
      actor.deliverBuffered(slot, envelope);
    } else {
      responder.refuse(slot, envelope, Refusal.UNAVAILABLE);
    }
  }
}
