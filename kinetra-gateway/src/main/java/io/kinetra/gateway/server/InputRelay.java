package io.kinetra.gateway.server;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.data.stream.InputSender;
import io.kinetra.gateway.protocol.BinaryResult;
import io.kinetra.gateway.protocol.Payload;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.Status;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one channel's {@link InputSender} on the data loop, and passes calls in both directions in
 * order.
 */
final class InputRelay<M, R> implements IoThread.NodeTask, InputSender.Listener {
  private static final long RETRY_MILLIS = 10;

  private final InputChannel channel;
  private final Target<M, R> target;
  private final InputSender.Position position;
  private final GatewayContext gateway;
  private final IoThread ioThread;

  /** They stay here if the data loop's queue is full. */
  private final Queue<Consumer<InputSender<M>>> commands = new ConcurrentLinkedQueue<>();

  /** Only the data loop uses it. */
  private @Nullable InputSender<M> sender;

  private boolean isRetryScheduled;
  private boolean isPaused;

  /** The activation for which the recording has had this caller within the last second. */
  private long notedToken;

  InputRelay(InputChannel channel, Target<M, R> target, InputSender.Position position) {
    this.channel = channel;
    this.target = target;
    this.position = position;
    gateway = channel.connection.gateway;
    ioThread = channel.connection.ioThread;
    ioThread.submitInBatch(this);
  }

  /** {@code acceptedMessage} is what the route has already returned for {@code frame}, or null. */
  @SuppressWarnings("unchecked") // That was the route of the same actor.
  void addInput(
      ClientFrame.Input frame, @Nullable Object acceptedMessage, InputSender.Options options) {
    try {
      M message =
          acceptedMessage != null
              ? (M) acceptedMessage
              : target.createMessage(
                  channel.session.getCaller(),
                  frame.method(),
                  new Payload(frame.body(), 0, frame.body().length));
      submitCommand(started -> started.addInput(message, options));
    } catch (Throwable e) {
      // The wire name is in lower case, which tells it from a refusal by the actor.
      Result.Refused refusal = gateway.failures.toRefusal(e);
      InputOutcome outcome =
          InputOutcome.createRefusal(refusal.reason().getWireName(), refusal.message());
      submitCommand(started -> started.addRefusal(outcome, options));
    }
  }

  /** Runs about once a second, because each segment of the recording needs its own notes. */
  void forgetNotedToken() {
    notedToken = 0;
  }

  /** Pauses the sender while the caller has no grant, and resumes it otherwise. */
  void updatePause() {
    boolean isGrantMissing = !channel.session.grants.isGranted(target);
    if (isPaused != isGrantMissing) {
      isPaused = isGrantMissing;
      submitCommand(started -> started.setPaused(isGrantMissing));
    }
  }

  void stop(boolean endsSession) {
    submitCommand(endsSession ? InputSender::closeSession : InputSender::stop);
  }

  private void submitCommand(Consumer<InputSender<M>> command) {
    commands.add(command);
    ioThread.wakeUpPolicy.addItems(1);
    ioThread.submitInBatch(this);
  }

  @Override
  public void accept(ActorSystem system) {
    if (sender == null) {

      sender = new InputSender<>(system, target.ref(), position, this);
    }
    for (var command = commands.poll(); command != null; command = commands.poll()) {
      command.accept(sender);
    }
  }

  @Override
  public void handleRefusal() {
    if (!isRetryScheduled && !gateway.node.getTermination().isDone() && !gateway.isClosing) {
      isRetryScheduled = true;
      ioThread.schedule(
          RETRY_MILLIS,
          () -> {
            isRetryScheduled = false;
            ioThread.submitInBatch(this);
          });
    }
  }

  private void runInChannel(Runnable task) {
    ioThread.execute(
        () -> {
          if (!channel.isEnded()) {
            task.run();
          }
        });
  }

  @Override
  public void onOpened(long sessionId) {
    runInChannel(() -> channel.handleSession(sessionId));
  }

  @Override
  public void onOutcome(
      long sequence, boolean isReplyExpected, InputOutcome outcome, long fencingToken) {
    runInChannel(
        () -> {
          if (fencingToken != notedToken) {
            notedToken = fencingToken;
            gateway.node.noteCaller(target.ref(), fencingToken, channel.session.getCaller().id());
          }
          if (outcome.type() != InputOutcome.Type.APPLIED) {
            channel.handleOutcome(
                sequence, gateway.encodeResult(convertOutcome(outcome), BinaryResult::encode));
          } else {
            gateway.metrics.countResult(Result.DONE);
            channel.handleOutcome(
                sequence,
                isReplyExpected
                    ? new BinaryResult(Status.OK_WITHOUT_REPLY, 0, outcome.body())
                    : null);
          }
        });
  }

  @Override
  public void onEnded(long firstUnapplied, Outcome.@Nullable Refused<?> refusal) {
    runInChannel(
        () ->
            channel.handleEnd(
                firstUnapplied,
                refusal == null ? null : Explanations.explainRefusal(refusal, isTrusted())));
  }

  private boolean isTrusted() {
    return gateway.authenticator.canSeeCauses(channel.session.getCaller());
  }

  private Result convertOutcome(InputOutcome outcome) {
    try {
      return switch (outcome.type()) {
        case APPLIED -> Result.DONE;
        case REPLIED ->
            new Result.Ok(
                target.render(
                    channel.session.getCaller(),
                    Codecs.fromBytes(target.ref().kind().replyCodec(), outcome.body())),
                0);
        case UNKNOWN ->
            Explanations.explainUnknown(
                new Outcome.Unknown<>(outcome.getMessage(), true), isTrusted());
        case REFUSED -> convertRefusal(outcome);
      };
    } catch (Throwable e) {
      return gateway.failures.reportUnwritableReply(e);
    }
  }

  private Result convertRefusal(InputOutcome outcome) {
    Reason reason = Reason.valueOf(outcome.reason().toUpperCase(Locale.ROOT));
    return outcome.reason().equals(reason.getWireName())
        ? new Result.Refused(reason, outcome.getMessage())
        : Explanations.explainRefusal(reason, outcome.getMessage(), isTrusted());
  }
}
