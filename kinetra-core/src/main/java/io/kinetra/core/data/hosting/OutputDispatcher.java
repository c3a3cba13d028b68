package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartFailedException;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.HandOver;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.actor.StateExport;
import io.kinetra.core.actor.StateTypes;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.actor.Watch;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.CanonicalBytes;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.DurationHistogram;
import io.kinetra.core.data.inheritance.Inheritances;
import io.kinetra.core.data.ledger.Replicas;
import io.kinetra.core.data.migration.MigrationBuffers;
import io.kinetra.core.data.placement.KindAnchors;
import io.kinetra.core.data.placement.PlacementPolicy;
import io.kinetra.core.data.registry.TokenFloor;
import io.kinetra.core.data.routing.DeadLetters;
import io.kinetra.core.data.routing.NodeRequestSender;
import io.kinetra.core.data.routing.Responder;
import io.kinetra.core.data.routing.Router;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one place through which the outputs of application code leave, also those for this node. An
 * actor's messages, replies, updates and effects leave only while it is running, which the
 * scheduler has checked against a clock reading that followed them.
 */
final class OutputDispatcher extends DataComponent {
  /** An actor's call, which goes on after the actor's end, but without its callback. */
  private final class PendingCall extends InputSource implements Consumer<Call<?>> {
    private final Call<?> call;

    PendingCall(HostedActor owner, Call<?> call) {
      super(owner);
      this.call = call;
    }

    @Override
    public void accept(Call<?> finished) {
      removeFromOwner();
      queueOutcome(finished);
    }

    @Override
    void releaseResources() {
      call.discardCallback();
    }
  }

  final DurationHistogram requestLatencies = new DurationHistogram();
  final ActorTimers timers;

  /** Why the router last refused a one-way message whose source was the node. */
  Refusal lastNodeRefusal = Refusal.UNAVAILABLE;

  private final ActorRuntime runtime;
  private final Router router;
  private final NodeRequestSender nodeRequests;
  private final Responder responder;
  private final HostedKinds kinds;
  private final Activations activations;
  private final Mailboxes mailboxes;
  private final Admission admission;
  private final MigrationBuffers buffers;
  private final Effects effects;
  private final Replicas replicas;
  private final Inheritances inheritances;
  private final Watches watches;
  private final Subscriptions subscriptions;
  private final PlacementPolicy placement;
  private final TokenFloor tokenFloor;
  private final long requestTimeoutNanos;
  private final Consumer<Call<?>> outcomeListener = this::queueOutcome;

  OutputDispatcher(DataContext context, ActorRuntime runtime) {
    super(context);
    placement = runtime.placement;
    tokenFloor = new TokenFloor(output);
    requestTimeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
    this.runtime = runtime;
    router = runtime.router;
    timers = new ActorTimers(context, runtime.mailboxes, runtime.claimChecks);
    nodeRequests = router.getNodeRequests();
    responder = router.getResponder();
    kinds = runtime.kinds;
    activations = runtime.activations;
    mailboxes = runtime.mailboxes;
    admission = runtime.admission;
    buffers = runtime.buffers;
    effects = runtime.effects;
    replicas = runtime.replicas;
    inheritances = runtime.inheritances;
    watches = runtime.watches;
    subscriptions = runtime.subscriptions;
  }

  /**
   * Returns false if {@code output} is a one-way message that is refused; {@code source} is null
   * for the node.
   */
  boolean release(@Nullable HostedActor source, Output output) {
    boolean canSend = source == null || source.isRunning();
    if (output instanceof Output.Tell tell) {
      return sendOneWay(source, tell, canSend);
    }
    if (output instanceof Output.Answer answer) {
      releaseReply(
          Objects.requireNonNull(source),
          (Delivery) answer.request(),
          answer.payload(),
          0,
          answer.payload().length);
    } else if (output instanceof Call<?> call) {
      startCall(source, call, canSend);
    } else if (output instanceof Output.StartTimer start) {
      if (source == null || !source.isEnded()) {
        timers.startTimer(source, start);
      }
    } else {
      releaseRareOutput(source, output, canSend);
    }
    return true;
  }

  void releaseReply(HostedActor source, Delivery request, byte[] buffer, int offset, int length) {
    request.markAnswered();
    if (source.isRunning() && request.hasCaller(cluster.getState())) {
      responder.reply(source, request.callerSlot, request.envelope.id(), buffer, offset, length);
      buffers.observeReply(source, request.envelope, request.queuedNanos);
    }
  }

  /** See {@link NodeRequestSender#trySend}. */
  boolean trySendNodeRequest(Call<?> request, WireWriter payload) {
    if (needsPlainPayload(request)) {
      return false;
    }
    request.listener = outcomeListener;
    runtime.nodeBatch.flushIfFull();
    return nodeRequests.trySend(request, payload);
  }

  /** Ends {@code request} as refused or unknown, or drops a one-way message. */
  void reject(Delivery request, Outcome<?> outcome) {
    request.markAnswered();
    if (!request.isRequest() || request.hasCaller(cluster.getState())) {
      responder.reject(request.callerSlot, request.envelope, outcome);
    }
  }

  void addOwedReply(HostedActor actor, Delivery request) {
    if (!request.isAnswered && !actor.isEnded()) {
      long timeoutNanos = Math.max(request.getTimeoutNanos(), requestTimeoutNanos);
      request.owedReply =
          new OwedReply(actor, request.copyWithoutPayload(cluster.getState()), time, timeoutNanos);
    }
  }

  private boolean sendOneWay(@Nullable HostedActor source, Output.Tell tell, boolean canSend) {
    Refusal refusal;
    if (source == null) {
      refusal = router.sendOneWay(tell.target(), tell.payload(), tell.stamp(), null, 0);
    } else {
      refusal =
          canSend
              ? runtime.localTargets.sendOneWay(source, tell, placement.starts.takeFlags(source))
              : Refusal.UNAVAILABLE;
    }
    observe(source, tell.target());
    timers.observeTell();
    if (refusal == null) {
      return true;
    }
    if (source == null) {
      lastNodeRefusal = refusal;
    } else if (tell.isAccepted() || source.hostedKind.isParallel) {
      // The tell of a parallel kind has already returned true.
      router
          .getDeadLetters()
          .drop(
              tell.target().key(),
              tell.payload(),
              canSend ? new Outcome.Refused<>(refusal) : DeadLetters.LEASE_LOST);
    }
    return false;
  }

  private void releaseRareOutput(@Nullable HostedActor source, Output output, boolean canSend) {
    if (output instanceof Output.Cancel cancel) {
      cancel.subscription().cancelRegistration();
    } else if (output instanceof Watch<?> watch) {
      watches.start(source, watch, canSend);
    } else if (output instanceof Output.Drop drop) {
      router.getDeadLetters().drop(drop.key(), drop.payload(), drop.refusal());
    } else if (output instanceof Output.RaiseTokenFloor floor) {
      tokenFloor.raise(floor.token());
    } else if (output instanceof Output.Failure failure) {
      events.onApplicationFailure(time.getNowNanos(), failure.subject(), failure.failure());
      if (source != null && failure.failure() instanceof OutOfMemoryError) {
        // Each retry would cost the node another full collection.
        admission.quarantine.add(source.getKey());
      } else if (source != null && failure.failure() instanceof StartFailedException) {
        mailboxes.getMailbox(source).isStarting = true;
      }
    } else if (source != null && !source.isEnded()) {
      releaseActorOutput(source, output);
    }
  }

  private void releaseActorOutput(HostedActor source, Output output) {
    if (output instanceof Output.Publish publish) {
      subscriptions.publish(source, publish.payload());
    } else if (output instanceof Output.Rejection rejection && source.isRunning()) {
      reject((Delivery) rejection.request(), rejection.outcome());
    } else if (output instanceof Output.RefuseRequests refusal) {
      refuseRequests(source, refusal.detail());
    } else if (output instanceof Output.Started) {
      activations.handleStarted(source);
    } else if (output instanceof Output.Stopped stopped) {
      endActivation(source, stopped);
    } else if (output instanceof Output.Declined declined) {
      activations.handleDeclined(source, declined);
    } else if (output instanceof Output.PlaceNear near) {
      placement.setAnchor(source, near.anchor());
      replicas.setAnchor(source, near.anchor().key());
    } else if (output instanceof Output.DrainGrace grace) {
      placement.setDrainGrace(source, grace.periodNanos());
    } else if (output instanceof Output.StopRequest) {
      mailboxes.addFirst(source, new Input.Stop(StopReason.FINISHED, null));
    }
  }

  private void endActivation(HostedActor actor, Output.Stopped stopped) {
    StoreClaim claim = stopped.claim() == null ? new StoreClaim() : stopped.claim();
    byte[] state = claim.finalState == null ? stopped.state() : claim.finalState;
    StateExport export = state == null ? null : HandOver.takeStateExport(actor.activation);
    StateTypes types = StateTypes.NONE;
    if (claim.finalState != null) {
      effects.finalWrites.markRedundant(actor);
    } else if (export != null) {
      state = export.getSentState();
      types =
          cluster.getView().getWireVersion() >= WireVersions.V7
              ? export.getTypes()
              : export.getTypes().withoutFingerprints();
    }
    if (claim.hasStoppedInStart) {
      activations.refuseDurableMessages(actor);
    }
    activations.end(
        actor,
        stopped.reason(),
        state == null
            ? null
            : MovedStates.encodeContent(
                new MovedStates.Content(
                    claim.encoded,
                    types,
                    replicas.tryStartMove(actor),
                    export == null ? new byte[0] : export.getSessions(),
                    state)),
        stopped.cause() == null ? claim.loss : stopped.cause());
  }

  private void refuseRequests(HostedActor actor, @Nullable String detail) {
    ActorMailbox mailbox = mailboxes.getMailbox(actor);
    Outcome.Refused<?> refusal =
        detail == null ? null : new Outcome.Refused<>(Refusal.UNAVAILABLE, detail);
    mailbox.requestRefusal = refusal;
    if (refusal != null) {
      mailbox.removeMessages(
          Input.Message::isRequest,
          request -> {
            mailboxes.release(actor, request);
            reject((Delivery) request, refusal);
          });
    }
  }

  private void startCall(@Nullable HostedActor source, Call<?> call, boolean canSend) {
    call.caller = source;
    call.listener = source == null ? outcomeListener : new PendingCall(source, call);
    if (call.outcome != null) {
      queueOutcome(call);
    } else if (call.isCallOf(ReplicaEffects.RESTORE) && runtime.acceptances.isTakenOver()) {
      // A start from a copy does not ask the store, whose new owner may have changed the state.
      call.finish(new Outcome.Refused<>(Refusal.UNAVAILABLE));
    } else if (source != null && !source.isEnded() && Replicas.isReplicaCall(call)) {
      handleReplicaCall(source, call);
    } else if (source != null && source.activation.isEnded() && effects.isStoreWrite(call)) {
      effects.finalWrites.add(source, call);
    } else if (!canSend && !call.isRetention()) {
      call.finish(new Outcome.Refused<>(Refusal.UNAVAILABLE));
    } else if (call.isCallOf(ReplicaEffects.DECIDE_LOSS)) {
      inheritances.decideLoss(call);
    } else if (call.type == Call.Type.EFFECT) {
      effects.start(call);
    } else if (call.type == Call.Type.CREATE_LOCALLY && canCreateLocally(call.getTarget().key())) {
      new LocalCreation(context, kinds, router, call).tryClaim();
    } else {
      convertKeyedPayload(call);
      router.sendRequest(call, placement.starts.takeFlags(source));
      if (call.type == Call.Type.ASK) {
        observe(source, call.getTarget());
      }
    }
  }

  private boolean canCreateLocally(ActorKey key) {
    return cluster.isLeased() && !cluster.isDraining() && kinds.canHost(key);
  }

  private void convertKeyedPayload(Call<?> call) {
    if (needsPlainPayload(call)) {
      call.payload =
          CanonicalBytes.convertValue(
              call.payload, call.getTarget().kind().messageCodec(), CanonicalBytes.Form.PLAIN);
    }
  }

  /** A host of release 0.4.0 hashes the whole payload of a keyed call without a caller's hash. */
  private boolean needsPlainPayload(Call<?> call) {
    InputHeader header = call.stamp == null ? null : call.stamp.input();
    return header != null
        && header.origin() == InputHeader.Origin.KEY
        && header.sessionId() >> Integer.SIZE == 0
        && cluster.getView().getWireVersion() < WireVersions.V7;
  }

  /** An actor has no replica, which could note its anchor, before it restores. */
  private void handleReplicaCall(HostedActor source, Call<?> call) {
    replicas.handleCall(source, call);
    if (call.isCallOf(ReplicaEffects.RESTORE)) {
      ActorRef<?, ?> anchor = KindAnchors.findRoot(source.hostedKind.kind, source.getKey());
      if (anchor != null) {
        replicas.setAnchor(source, anchor.key());
      }
    }
  }

  private void queueOutcome(Call<?> call) {
    if (call.id != 0 && call.outcome instanceof Outcome.Ok) {
      requestLatencies.add(time.getNowNanos() - call.deadlineNanos + call.timeoutNanos);
    }
    if (!admission.admitsOutcome()
        && call.outcome instanceof Outcome.Ok<?> ok
        && ok.value() instanceof byte[]) {
      call.setOutcome(new Outcome.Unknown<>("the caller's mailboxes had no room for the result"));
    }
    mailboxes.add((HostedActor) call.caller, call);
  }

  private void observe(@Nullable HostedActor source, ActorRef<?, ?> target) {
    if (source != null) {
      placement.observeMessage(source, target.key());
    }
  }
}
