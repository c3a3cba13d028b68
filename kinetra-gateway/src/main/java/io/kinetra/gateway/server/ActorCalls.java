package io.kinetra.gateway.server;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.Payload;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.node.KinetraNode;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Passes clients' requests to the data loop. Each method either throws a {@link RefusedException}
 * or later runs its callback once, on the I/O thread.
 */
final class ActorCalls {
  /** The cause of an unknown outcome can quote an actor's exception, which is not for clients. */
  private static final Result UNKNOWN =
      new Result.Unknown("no reply arrived; the request may or may not have been handled");

  private final KinetraNode node;
  private final Executor ioThread;
  private final FailureLog failures;

  ActorCalls(KinetraNode node, Executor ioThread, FailureLog failures) {
    this.node = node;
    this.ioThread = ioThread;
    this.failures = failures;
  }

  <M, R> void ask(
      Caller caller, Target<M, R> target, String method, Payload body, Consumer<Result> callback) {
    M message = target.route().createMessage(method, caller, body);
    Consumer<Outcome<R>> handler = createHandler(callback, target.route()::render);
    submitTask(system -> system.ask(target.ref(), message, handler));
  }

  /**
   * Reports {@code ok} when this node has accepted the message, which may still be lost. Unless
   * {@code reportsAcceptance}, only a refusal runs the callback, which saves waking the I/O thread.
   */
  <M> void tell(
      Caller caller,
      Target<M, ?> target,
      String method,
      Payload body,
      boolean reportsAcceptance,
      Consumer<Result> callback) {
    M message = target.route().createMessage(method, caller, body);
    submitTask(
        system -> {
          if (!system.tell(target.ref(), message)) {
            ioThread.execute(() -> callback.accept(new Result.Refused(Reason.UNAVAILABLE)));
          } else if (reportsAcceptance) {
            ioThread.execute(() -> callback.accept(Result.DONE));
          }
        });
  }

  void create(Caller caller, Target<?, ?> target, Consumer<Result> callback) {
    if (caller.role() != Caller.Role.ADMIN && !target.route().isCreateAllowed()) {
      throw new RefusedException(Reason.FORBIDDEN, "players may not create actors of this kind");
    }
    Consumer<Outcome<Owner>> handler =
        createHandler(callback, owner -> describeOwner(caller, owner));
    submitTask(system -> system.create(target.ref(), Placement.PRIMARY, handler));
  }

  void lookup(Caller caller, Target<?, ?> target, Consumer<Result> callback) {
    Consumer<Outcome<Owner>> handler =
        createHandler(callback, owner -> describeOwner(caller, owner));
    submitTask(system -> system.lookup(target.ref(), handler));
  }

  private static Object describeOwner(Caller caller, Owner owner) {
    return caller.role() == Caller.Role.ADMIN ? Map.of("host", owner.host()) : Map.of();
  }

  /** A draining node takes no new requests, so that none is pending when it stops. */
  void checkReady() {
    if (!node.isReady()) {
      throw new RefusedException(
          Reason.UNAVAILABLE,
          "this node is joining, draining or without a quorum; try another gateway");
    }
  }

  private void submitTask(Consumer<ActorSystem> task) {
    checkReady();
    if (!node.execute(task)) {
      throw new RefusedException(Reason.OVERLOADED, Reason.OVERLOADED.getDefaultMessage());
    }
  }

  private <T> Consumer<Outcome<T>> createHandler(
      Consumer<Result> callback, Function<T, Object> renderer) {
    return outcome -> ioThread.execute(() -> callback.accept(convertOutcome(outcome, renderer)));
  }

  private <T> Result convertOutcome(Outcome<T> outcome, Function<T, Object> renderer) {
    if (outcome instanceof Outcome.Ok<T> ok) {
      try {
        return new Result.Ok(renderer.apply(ok.value()), ok.fencingToken());
      } catch (RuntimeException e) {
        return failures.reportUnwritableReply(e);
      }
    }
    return outcome instanceof Outcome.Refused<T> refused
        ? new Result.Refused(Reason.of(refused.reason()))
        : UNKNOWN;
  }
}
