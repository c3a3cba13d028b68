package io.kinetra.gateway.server;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.NodeScope;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.gateway.auth.AccessRequest;
import io.kinetra.gateway.auth.Authenticator;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.Payload;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.node.KinetraNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes clients' requests to the data loop. Each method either throws a {@link RefusedException}
 * or later runs its callback once, on the I/O thread.
 */
final class ActorCalls {
  private static final long PROBE_RETRY_NANOS = 100_000_000;

  private final GatewayContext gateway;
  private final KinetraNode node;
  private final IoThread ioThread;
  private final Authenticator authenticator;
  private final FailureLog failures;
  private final long authorizationTimeoutNanos;
  private final List<CompletableFuture<?>> pendingDecisions = new ArrayList<>();

  ActorCalls(GatewayContext gateway, IoThread ioThread) {
    this.ioThread = ioThread;
    this.gateway = gateway;
    node = gateway.node;
    authenticator = gateway.authenticator;
    failures = gateway.failures;
    authorizationTimeoutNanos = gateway.limits.requestTimeoutNanos();
  }

  <M, R> void ask(
      Caller caller,
      Target<M, R> target,
      String method,
      Payload body,
      @Nullable StreamStamp stamp,
      Consumer<Result> callback) {
    M message = target.createMessage(caller, method, body);
    Consumer<Outcome<R>> handler =
        createHandler(
            caller,
            result -> {
              if (result instanceof Result.Ok ok) {
                node.noteCaller(target.ref(), ok.fencingToken(), caller.id());
              }
              callback.accept(result);
            },
            value -> target.render(caller, value));
    // Each task of a node runs in its NodeScope.
    submitTask(
        callback,
        system -> ((NodeScope) system).sendRequest(target.ref(), message, stamp, handler));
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
      @Nullable StreamStamp stamp,
      TellBarrier.Tells tells,
      boolean reportsAcceptance,
      Consumer<Result> callback) {
    M message = target.createMessage(caller, method, body);
    submitTask(
        callback,
        system -> {
          tells.noteSend((NodeScope) system);
          Refusal refusal = ((NodeScope) system).sendOneWay(target.ref(), message, stamp);
          if (refusal != null) {
            ioThread.execute(() -> callback.accept(new Result.Refused(Reason.of(refusal))));
          } else if (reportsAcceptance) {
            ioThread.execute(() -> callback.accept(Result.DONE));
          }
        });
  }

  /** Returns whether {@code caller} may start {@code target} without a message of its route. */
  boolean canCreate(Caller caller, Target<?, ?> target) {
    return !target.route().isBuiltIn()
        && (authenticator.canManageActors(caller)
            || caller.role() == Caller.Role.SERVICE
            || target.route().isCreateAllowed());
  }

  void create(Caller caller, Target<?, ?> target, Consumer<Result> callback) {
    if (!canCreate(caller, target)) {
      throw new RefusedException(
          Reason.FORBIDDEN,
          (target.route().isBuiltIn() ? "clients" : "players")
              + " may not create actors of this kind");
    }
    Consumer<Outcome<Owner>> handler =
        createHandler(caller, callback, owner -> describeOwner(caller, owner));
    submitTask(callback, system -> system.create(target.ref(), Placement.PRIMARY, handler));
  }

  void lookup(Caller caller, Target<?, ?> target, Consumer<Result> callback) {
    Consumer<Outcome<Owner>> handler =
        createHandler(caller, callback, owner -> describeOwner(caller, owner));
    submitTask(callback, system -> system.lookup(target.ref(), handler));
  }

  /**
   * Looks the target of {@code tells} up, also while the node drains. {@code callback} gets whether
   * its host has answered or it has none, and no message may have been lost on its way.
   */
  void probeHost(TellBarrier.Tells tells, Consumer<TellBarrier.ProbeResult> callback) {
    // A drain starts the lookups of all connections at once, which exceeds the node's task queue.
    ioThread.submitInBatch(
        new IoThread.NodeTask() {
          @Override
          public void accept(ActorSystem system) {
            sendProbe(
                system,
                tells,
                system.getNanoTime() + gateway.limits.requestTimeoutNanos(),
                callback);
          }

          @Override
          public void handleRefusal() {
            callback.accept(TellBarrier.ProbeResult.UNANSWERED);
          }
        });
  }

  /** Runs on the data loop. A lookup that is refused as overloaded says nothing about the host. */
  private void sendProbe(
      ActorSystem system,
      TellBarrier.Tells tells,
      long deadlineNanos,
      Consumer<TellBarrier.ProbeResult> callback) {
    system.lookup(
        tells.target,
        outcome -> {
          Refusal refusal =
              outcome instanceof Outcome.Refused<Owner> refused ? refused.reason() : null;
          if (refusal == Refusal.OVERLOADED && system.getNanoTime() < deadlineNanos) {
            system.schedule(
                system.getRandom().nextLong(PROBE_RETRY_NANOS / 2, PROBE_RETRY_NANOS),
                () -> sendProbe(system, tells, deadlineNanos, callback));
            return;
          }
          TellBarrier.ProbeResult result =
              outcome instanceof Outcome.Ok || refusal == Refusal.NOT_FOUND
                  ? tells.checkLoss((NodeScope) system)
                  : TellBarrier.ProbeResult.UNANSWERED;
          ioThread.execute(() -> callback.accept(result));
        });
  }

  private Object describeOwner(Caller caller, Owner owner) {
    Map<String, String> description = new TreeMap<>();
    node.getGatewayUrls()
        .findNearest(owner.host())
        .ifPresent(url -> description.put("gateway", url));
    if (authenticator.canManageActors(caller)) {
      description.put("host", owner.host());
    }
    return description;
  }

  /** Sends a connect or disconnect message, also while the node drains. It may be lost. */
  <M> void sendEvent(
      Caller caller, Target<M, ?> target, @Nullable Function<Caller, ? extends M> toMessage) {
    if (toMessage != null) {
      try {
        M message = toMessage.apply(caller);
        ioThread.submitToNode(system -> system.tell(target.ref(), message));
      } catch (Throwable e) {
        failures.logFailure("A connect or disconnect message cannot be built", e);
      }
    }
  }

  /**
   * Consults the route's hook; {@code callback} gets null if the caller may reach the actor. A
   * decision that began before a revocation grants nothing, so the hook is then consulted again.
   */
  void authorize(Caller caller, Target<?, ?> target, Consumer<Result.@Nullable Refused> callback) {
    long revocationCount = gateway.countRevokedGrants(caller, target);
    Consumer<Result.@Nullable Refused> handler =
        refusal -> {
          if (gateway.countRevokedGrants(caller, target) == revocationCount) {
            callback.accept(refusal);
          } else {
            failures.runUnlessRefused(refusal, () -> authorize(caller, target, callback), callback);
          }
        };
    this.<Boolean>consultHook(
        caller,
        target,
        Objects.requireNonNull(target.route().authorizer())::authorize,
        isAllowed ->
            handler.accept(
                Boolean.TRUE.equals(isAllowed)
                    ? null
                    : new Result.Refused(
                        Reason.FORBIDDEN,
                        "the application does not let this player reach this actor")),
        callback);
  }

  /** Runs {@code onAnswer} with the result of an application's hook, or else {@code onFailure}. */
  <T> void consultHook(
      Caller caller,
      Target<?, ?> target,
      Function<AccessRequest, CompletionStage<? extends T>> hook,
      Consumer<T> onAnswer,
      Consumer<Result.Refused> onFailure) {
    checkReady();
    CompletableFuture<T> decision = new CompletableFuture<>();
    var unusedStage =
        hook.apply(new Access(caller, target.ref().getName()))
            .whenComplete(
                (answer, failure) -> {
                  if (failure == null) {
                    decision.complete(answer);
                  } else {
                    decision.completeExceptionally(failure);
                  }
                });
    pendingDecisions.add(decision);
    var unused =
        decision
            .orTimeout(authorizationTimeoutNanos, TimeUnit.NANOSECONDS)
            .whenCompleteAsync(
                (answer, failure) -> {
                  pendingDecisions.removeIf(CompletableFuture::isDone);
                  if (failure == null) {
                    onAnswer.accept(answer);
                  } else {
                    onFailure.accept(convertFailure(failure));
                  }
                },
                ioThread);
  }

  /** Refuses the requests that await a hook, none of which has been sent. */
  void refusePendingAuthorizations() {
    pendingDecisions.forEach(decision -> decision.completeExceptionally(createNotReadyRefusal()));
  }

  private Result.Refused convertFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException
            ? Objects.requireNonNullElse(failure.getCause(), failure)
            : failure;
    return cause instanceof TimeoutException
        ? new Result.Refused(
            Reason.UNAVAILABLE, "the authorization exceeded gateway.request_timeout")
        : failures.toRefusal(cause);
  }

  private final class Access implements AccessRequest {
    private final Caller caller;
    private final String actorName;

    Access(Caller caller, String actorName) {
      this.caller = caller;
      this.actorName = actorName;
    }

    @Override
    public Caller getCaller() {
      return caller;
    }

    @Override
    public String getActorName() {
      return actorName;
    }

    @Override
    public <M, R> CompletableFuture<R> ask(ActorRef<M, R> target, M message) {
      return node.ask(target, message)
          .thenApplyAsync(
              outcome -> {
                if (outcome instanceof Outcome.Ok<R> ok) {
                  return ok.value();
                }
                // Whatever became of the question, the client's own request has not been sent.
                Reason reason =
                    outcome instanceof Outcome.Refused<R> refused
                        ? Reason.of(refused.reason())
                        : Reason.UNAVAILABLE;
                // A reason such as not_found would be false of the client's own target.
                throw new RefusedException(
                    reason.isTransient() ? reason : Reason.UNAVAILABLE,
                    "the actor that authorizes this request gave no answer: "
                        + reason.getWireName());
              },
              ioThread);
    }
  }

  /** A draining node takes no new requests, so that none is pending when it stops. */
  void checkReady() {
    if (!node.isReady() || gateway.isClosing) {
      throw createNotReadyRefusal();
    }
  }

  private static RefusedException createNotReadyRefusal() {
    return new RefusedException(
        Reason.UNAVAILABLE,
        "this node is joining, draining or without a quorum; try another gateway");
  }

  private void submitTask(Consumer<Result> callback, Consumer<ActorSystem> task) {
    checkReady();
    ioThread.submitToNode(
        new IoThread.NodeTask() {
          @Override
          public void accept(ActorSystem system) {
            task.accept(system);
          }

          @Override
          public void handleRefusal() {
            callback.accept(
                new Result.Refused(node.isReady() ? Reason.OVERLOADED : Reason.UNAVAILABLE));
          }
        });
  }

  private <T> Consumer<Outcome<T>> createHandler(
      Caller caller, Consumer<Result> callback, Function<T, Object> renderer) {
    return outcome ->
        ioThread.execute(() -> callback.accept(convertOutcome(caller, outcome, renderer)));
  }

  private <T> Result convertOutcome(
      Caller caller, Outcome<T> outcome, Function<T, Object> renderer) {
    if (outcome instanceof Outcome.Ok<T> ok) {
      try {
        return new Result.Ok(renderer.apply(ok.value()), ok.fencingToken());
      } catch (Throwable e) {
        return failures.reportUnwritableReply(e);
      }
    }
    boolean isTrusted = authenticator.canSeeCauses(caller);
    return outcome instanceof Outcome.Refused<T> refused
        ? Explanations.explainRefusal(refused, isTrusted)
        : Explanations.explainUnknown((Outcome.Unknown<T>) outcome, isTrusted);
  }
}
