package io.kinetra.testkit;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActivationRecord;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.Watch;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.StreamStamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One name of a {@link LocalNode}, through all its activations. */
final class LocalActor implements ActivationRecord {
  /** The store's wake-up of a stopped actor takes this long at least, as a poll does. */
  private static final long WAKE_UP_DELAY_MILLIS = 1_000;

  private static final class Delivery extends Input.Message {
    final @Nullable Call<?> call;

    Delivery(byte[] payload, @Nullable Call<?> call) {
      super(payload, call != null);
      this.call = call;
    }

    @Override
    public @Nullable StreamStamp getStamp() {
      return call == null ? null : call.stamp;
    }

    @Override
    public long getTimeoutNanos() {
      return call == null ? 0 : call.timeoutNanos;
    }

    void finish(Outcome<?> outcome) {
      if (call != null) {
        call.finish(outcome);
      }
    }
  }

  /** The encoded updates that the actor has published. */
  final List<byte[]> updates = new ArrayList<>();

  private final LocalNode node;
  private final ActorKind<?, ?> kind;
  private final ActorKey key;
  private final ArrayDeque<Delivery> mailbox = new ArrayDeque<>();
  private final List<Delivery> openRequests = new ArrayList<>();
  private final Map<Watch<?>, Consumer<Input>> watches = new LinkedHashMap<>();
  private @Nullable Activation<?, ?> activation;
  private @Nullable String requestRefusal;
  private long fencingToken;
  private long updateCount;
  private boolean hasHandledMessage;

  LocalActor(LocalNode node, ActorKind<?, ?> kind, ActorKey key) {
    this.node = node;
    this.kind = kind;
    this.key = key;
  }

  @Override
  public ActorKey getKey() {
    return key;
  }

  @Override
  public long getFencingToken() {
    return fencingToken;
  }

  boolean isRunning() {
    return activation != null;
  }

  void handleCall(Call<?> call) {
    long pinnedToken = call.getTarget().pinnedToken();
    if (call.type == Call.Type.ASK
        && (pinnedToken == 0 || (isRunning() && pinnedToken == fencingToken))) {
      addMessage(call.takePayload(), call);
    } else if (call.type == Call.Type.ASK || (call.type == Call.Type.LOOKUP && !isRunning())) {
      call.finish(new Outcome.Refused<>(Refusal.NOT_FOUND));
    } else if (call.type != Call.Type.LOOKUP && isRunning()) {
      call.finish(new Outcome.Refused<>(Refusal.ALREADY_EXISTS));
    } else {
      start(StartReason.CREATED);
      call.finish(new Outcome.Ok<>(getOwner(), LocalNode.ADDRESS, fencingToken));
    }
  }

  void addMessage(byte[] payload, @Nullable Call<?> call) {
    mailbox.add(new Delivery(payload, call));
    node.scheduleAt(0, this::deliverMessages);
  }

  /** Passes {@code payload} to the watchers of this name. */
  void publish(byte[] payload) {
    updateCount++;
    watches.forEach(
        (watch, inbox) ->
            inbox.accept(new Input.Update(watch, fencingToken, updateCount, payload)));
  }

  /** Like {@link #end}, but the messages that wait are lost too. */
  void crash() {
    String cause = "the node crashed";
    List<Delivery> lost = List.copyOf(mailbox);
    mailbox.clear();
    end(cause);
    lost.forEach(delivery -> delivery.finish(new Outcome.Unknown<>(cause, true)));
  }

  /** Ends the activation without any further callback. */
  private void end(String cause) {
    activation = null;
    requestRefusal = null;
    openRequests.forEach(request -> request.finish(new Outcome.Unknown<>(cause, true)));
    openRequests.clear();
    watches.forEach((watch, inbox) -> inbox.accept(new Input.WatchChange(watch, null)));
    watches.clear();
    while (!hasHandledMessage && !mailbox.isEmpty()) {
      mailbox.remove().finish(new Outcome.Refused<>(Refusal.START_FAILED, cause));
    }
    node.scheduleAt(0, this::deliverMessages);
    long delayMillis =
        node.effects.getWakeMillis(kind.name(), key.getName()) - node.readWallMillis();
    long endedToken = fencingToken;
    if (delayMillis < TimeUnit.DAYS.toMillis(100 * 365)) {
      node.scheduleAt(
          node.readNanos()
              + TimeUnit.MILLISECONDS.toNanos(Math.max(delayMillis, WAKE_UP_DELAY_MILLIS)),
          () -> {
            if (fencingToken == endedToken) {
              start(StartReason.CREATED);
            }
          });
    }
  }

  private Owner getOwner() {
    return new Owner(LocalNode.ADDRESS, 1, 1, fencingToken);
  }

  void start(StartReason reason) {
    if (!isRunning()) {
      fencingToken++;
      hasHandledMessage = false;
      activation = new Activation<>(kind, this, node.executor);
      createInbox().accept(new Input.Start(reason, null, null));
    }
  }

  /** Returns what queues an input for the present activation only. */
  private Consumer<Input> createInbox() {
    long token = fencingToken;
    return input -> node.scheduleAt(0, () -> runInput(token, input));
  }

  private void runInput(long token, Input input) {
    if (token == fencingToken && isRunning()) {
      runTurn(input);
      deliverMessages();
    }
  }

  private void deliverMessages() {
    while (!mailbox.isEmpty()) {
      if (activation == null && !kind.isActivatedOnDemand()) {
        mailbox.remove().finish(new Outcome.Refused<>(Refusal.NOT_FOUND));
      } else if (activation == null
          || activation.getActor() == null
          || activation.isHoldingMessages()) {
        start(StartReason.ON_DEMAND);
        refuseWaitingRequests();
        return;
      } else {
        Delivery delivery = mailbox.remove();
        openRequests.add(delivery);
        hasHandledMessage = true;
        runTurn(delivery);
        openRequests.removeIf(request -> request.call == null || request.call.outcome != null);
      }
    }
  }

  private void refuseWaitingRequests() {
    String detail = requestRefusal;
    if (detail != null) {
      mailbox.forEach(
          request -> request.finish(new Outcome.Refused<>(Refusal.UNAVAILABLE, detail)));
      mailbox.removeIf(Delivery::isRequest);
    }
  }

  private void runTurn(Input input) {
    node.turn.setActivation(Objects.requireNonNull(activation));
    node.turn.setNodeState(node.getClusterId(), Long.MAX_VALUE, false, node.getWallOffsetNanos());
    node.turn.addInput(input);
    node.executor.run(node.turn, node.readNanos());
    releaseOutputs();
    node.turn.clear();
  }

  void releaseOutputs() {
    node.turn.outputs.forEach(this::releaseOutput);
    node.turn.clearOutputs();
  }

  void releaseOutput(Output output) {
    if (output instanceof Output.StartTimer start) {
      long token = fencingToken;
      start
          .timer()
          .setRegistration(
              node.scheduleAt(
                  start.dueNanos(), () -> runInput(token, new Input.Expiry(start.timer()))));
    } else if (output instanceof Call<?> call) {
      call.listener = createInbox()::accept;
      node.startCall(call);
    } else if (output instanceof Output.Tell tell) {
      node.getActor(tell.target()).addMessage(tell.payload(), null);
    } else if (output instanceof Output.Answer answer) {
      ((Delivery) answer.request())
          .finish(new Outcome.Ok<>(answer.payload(), LocalNode.ADDRESS, fencingToken));
    } else if (output instanceof Output.Rejection rejection) {
      ((Delivery) rejection.request()).finish(rejection.outcome());
    } else if (output instanceof Output.Publish update) {
      updates.add(update.payload());
    } else if (output instanceof Watch<?> watch) {
      LocalActor target = node.getActor(watch.getTarget());
      target.watches.put(watch, createInbox());
      createInbox().accept(new Input.WatchChange(watch, target.getOwner()));
    } else if (output instanceof Output.Cancel cancel) {
      cancel.subscription().cancelRegistration();
    } else if (output instanceof Output.RefuseRequests refusal) {
      requestRefusal = refusal.detail();
    } else if (output instanceof Output.Failure failure) {
      node.failures.add(failure.failure());
    } else if (output instanceof Output.Stopped stopped) {
      end("the actor stopped as " + stopped.reason());
    }
  }
}
