package io.kinetra.testkit;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.NumberedInput;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.actor.SelfDescribingActor;
import io.kinetra.core.actor.SessionKeeper;
import io.kinetra.core.codec.StreamStamp;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes an actor's callbacks, messages and replies to a {@link CallLog}. */
class LoggedActor<M, R> implements Actor<M, R> {
  /** A record, so that a kind that two applications add still equals itself. */
  record Factory<M, R>(ActorKind<M, R> kind, int node, CallLog log)
      implements Supplier<Actor<M, R>>, Application, ReplicaEffects.Factory {
    @Override
    public boolean isReplicated() {
      return ApplicationCatalog.isReplicated(kind);
    }

    @Override
    public boolean isDurable() {
      return ApplicationCatalog.isDurable(kind);
    }

    @Override
    public boolean isRestarted() {
      return ApplicationCatalog.isRestarted(kind);
    }

    @Override
    public byte[] markSendersInDoubt(byte[] state, long nowSeconds, long acceptedNumber) {
      return ((ReplicaEffects.Factory) kind.factory())
          .markSendersInDoubt(state, nowSeconds, acceptedNumber);
    }

    @Override
    public void configure(ApplicationBuilder builder) {
      if (kind.factory() instanceof Application parts) {
        new LoggedApplication(parts, node, log).configure(builder);
      }
    }

    @Override
    public Actor<M, R> get() {
      Actor<M, R> actor = kind.factory().get();
      return actor instanceof SessionKeeper
          ? new Keeper<>(actor, this)
          : new LoggedActor<>(actor, this);
    }
  }

  /** Leaves the sessions of a durable actor with its state. */
  private static final class Keeper<M, R> extends LoggedActor<M, R>
      implements SessionKeeper<M, R>, SelfDescribingActor {
    private final SessionKeeper<M, R> keeper;

    @SuppressWarnings("unchecked") // An actor keeps the sessions of its own messages.
    Keeper(Actor<M, R> actor, Factory<M, R> factory) {
      super(actor, factory);
      keeper = (SessionKeeper<M, R>) actor;
    }

    @Override
    public void onNumberedInput(NumberedInput<M, R> input) {
      keeper.onNumberedInput(input);
    }

    @Override
    public boolean tryAdvanceEpoch(StreamStamp stamp) {
      return keeper.tryAdvanceEpoch(stamp);
    }
  }

  private final Actor<M, R> actor;
  private final ActorKind<M, R> kind;
  private final int node;
  private final CallLog log;

  private LoggedActor(Actor<M, R> actor, Factory<M, R> factory) {
    this.actor = actor;
    kind = factory.kind();
    node = factory.node();
    log = factory.log();
  }

  @Override
  public void onStart(ActorContext<M, R> context, StartReason reason) {
    log.add(node, context.getSelf() + " started as " + reason);
    actor.onStart(context, reason);
  }

  @Override
  public void onMessage(ActorContext<M, R> context, M message, Reply<R> reply) {
    log.add(node, context.getSelf() + " received", kind.messageCodec(), message);
    actor.onMessage(
        context,
        message,
        new Reply<>() {
          @Override
          public void send(R value) {
            log.add(node, context.getSelf() + " replied", kind.replyCodec(), value);
            reply.send(value);
          }

          @Override
          public boolean isRequest() {
            return reply.isRequest();
          }

          @Override
          public void fail(String cause) {
            log.add(node, context.getSelf() + " failed a request: " + cause);
            reply.fail(cause);
          }

          @Override
          public void refuse(Refusal reason, String detail) {
            log.add(node, context.getSelf() + " refused a request as " + reason + ": " + detail);
            reply.refuse(reason, detail);
          }
        });
  }

  @Override
  public void onSuspend(ActorContext<M, R> context) {
    actor.onSuspend(context);
  }

  @Override
  public void onResume(ActorContext<M, R> context) {
    actor.onResume(context);
  }

  @Override
  public void onStop(ActorContext<M, R> context, StopReason reason, @Nullable Owner winner) {
    log.add(node, context.getSelf() + " stopped as " + reason);
    actor.onStop(context, reason, winner);
  }

  @Override
  public byte @Nullable [] saveState() {
    return actor.saveState();
  }

  @Override
  public boolean isStateDurable() {
    return actor.isStateDurable();
  }

  @Override
  public void restoreState(byte[] state) {
    actor.restoreState(state);
  }

  @Override
  public byte @Nullable [] saveSnapshot() {
    return actor.saveSnapshot();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    actor.restoreSnapshot(snapshot);
  }

  @Override
  public Object getStateView() {
    return actor.getStateView();
  }
}
