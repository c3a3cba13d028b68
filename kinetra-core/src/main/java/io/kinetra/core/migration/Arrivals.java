package io.kinetra.core.migration;

import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Predecessor;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.Envelope;
import io.kinetra.core.data.routing.Responder;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts the actors that another member has chosen this node for: those that move here, and new
 * ones whose primary does not run their kind. Their messages wait until the name is granted.
 */
public final class Arrivals {
  /** The target's answer to an offered state. Declaration order is the wire format. */
  public enum Answer {
    /** The actor has not run here and never will, so the source may try elsewhere. */
    REJECTED,
    STARTED,
    /** The name was granted, but restoring or starting the actor threw an exception. */
    FAILED;

    public static final List<Answer> VALUES = List.of(values());
  }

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

    void claim(ActorKey key, @Nullable Predecessor predecessor) {
      directory.removeMoveHint(key);
      actor = host.claim(key, predecessor, this);
      actor.transit = this;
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
      carried.forEach(
          cluster.getView(),
          (slot, envelope, payload) -> {
            started.noteCarriedMessage(cluster.getView(), slot, envelope);
            deliver(started, slot, envelope, payload);
          });
      received.forEach(
          cluster.getView(),
          (slot, envelope, payload) -> {
            if (isCreationUnanswered && envelope.type() == MessageType.CREATE) {
              isCreationUnanswered = false;
              responder.sendOwner(slot, envelope, token);
            } else {
              deliver(started, slot, envelope, payload);
            }
          });
    }

    @Override
    public void onRefused(Refusal refusal) {
      boolean wasGranted = refusal == Refusal.START_FAILED;
      finish(wasGranted ? Answer.FAILED : Answer.REJECTED);
      MessageBuffer.Handler refuser =
          (slot, envelope, payload) ->
              responder.refuse(
                  slot,
                  envelope,
                  wasGranted || envelope.type() == MessageType.CREATE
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
    public boolean tryBuffer(int slot, Envelope envelope, WireReader payload) {
      return budget.tryAdd(received, slot, envelope, payload);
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

  /** Handles the state that the member in {@code slot} offers. */
  public void handleMigrate(int slot, WireReader reader) {
    ActorKey key = ActorKey.read(reader);
    long token = reader.readVarLong();
    byte[] state = reader.readBoolean() ? reader.readBytes() : null;
    int generation = cluster.getView().getGeneration(slot);
    Consumer<Answer> listener =
        answer -> {
          if (cluster.getView().getGeneration(slot) == generation) {
            key.write(
                sender.beginMessage(MessageType.MIGRATED).writeByte(Answer.VALUES.indexOf(answer)));
            sender.sendMessage(slot);
          }
        };
    if (host.checkAdmission(key) != null || registrar.find(key) != null) {
      listener.accept(Answer.REJECTED);
    } else {
      Predecessor predecessor = new Predecessor(slot, generation, token, 0);
      startSuccessor(key, predecessor, state, MessageBuffer.read(reader), listener);
    }
  }

  /**
   * Starts the actor of a name that its primary has found free, for the creation or message that
   * asked for it. Returns null, or why it did not.
   */
  public @Nullable Refusal tryStart(int slot, Envelope envelope, WireReader payload) {
    StartReason reason =
        envelope.type() == MessageType.CREATE ? StartReason.CREATED : StartReason.ON_DEMAND;
    Arrival arrival = new Arrival(reason, null, new MessageBuffer(), answer -> {});
    if (!arrival.tryBuffer(slot, envelope, payload)) {
      return Refusal.OVERLOADED;
    }
    arrival.claim(envelope.key(), null);
    return null;
  }

  /** Starts the successor of a stopped actor: with its state, or else on demand. */
  void startSuccessor(
      ActorKey key,
      Predecessor predecessor,
      byte @Nullable [] state,
      MessageBuffer carried,
      Consumer<Answer> listener) {
    StartReason reason = state == null ? StartReason.ON_DEMAND : StartReason.MIGRATED;
    new Arrival(reason, state, carried, listener).claim(key, predecessor);
  }

  /** Delivers a buffered message, or refuses it if an earlier one has ended the actor. */
  void deliver(MovableActor actor, int slot, Envelope envelope, WireReader payload) {
    if (actor.isRunning()) {
      actor.deliverBuffered(slot, envelope, payload);
    } else {
      responder.refuse(slot, envelope, Refusal.UNAVAILABLE);
    }
  }
}
