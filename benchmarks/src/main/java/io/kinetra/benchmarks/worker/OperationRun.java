package io.kinetra.benchmarks.worker;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.Watcher;
import io.kinetra.node.KinetraNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Repeats one {@link Operation} in batches and checks each result. */
final class OperationRun {
  static final ActorKind<byte[], byte[]> KIND =
      ActorKind.of("operation", Codecs.BYTES, Codecs.BYTES, CountingActor::new);

  private static final int WATCHER_COUNT = 16;
  private static final int MAX_BATCH_COUNT = 1_000;
  private static final int MAX_BATCH_BYTES = 2 << 20;

  // The first byte of a message.
  private static final byte COUNT = 0;
  private static final byte PUBLISH = 1;

  private final KinetraNode node;
  private final Operation operation;
  private final byte[] payload;
  private final String namePrefix = Long.toHexString(ThreadLocalRandom.current().nextLong()) + "-";
  private final List<Cancellable> watches = new ArrayList<>();
  private final Measurement counts = new Measurement();
  private final ActorRef<byte[], byte[]> target;
  private int nameCount;
  private long sentBytes;
  private int pendingCount;
  private CompletableFuture<Boolean> batchCompletion = new CompletableFuture<>();

  /**
   * Answers with the total length of all its messages, so a reply reveals any loss or reordering.
   */
  private static final class CountingActor implements Actor<byte[], byte[]> {
    private long receivedBytes;

    @Override
    public void onMessage(
        ActorContext<byte[], byte[]> context, byte[] message, Reply<byte[]> reply) {
      receivedBytes += message.length;
      if (message[0] == PUBLISH) {
        context.publish(message);
      }
      reply.send(ByteBuffer.allocate(Long.BYTES).putLong(receivedBytes).array());
    }
  }

  OperationRun(KinetraNode node, Operation operation) {
    this.node = node;
    this.operation = operation;
    payload = new byte[operation.payloadLength()];
    payload[0] = operation.kind() == Operation.Kind.FAN_OUT ? PUBLISH : COUNT;
    ActorRef<byte[], byte[]> candidate;
    boolean isLocal;
    do {
      candidate = KIND.getRef(namePrefix + nameCount++);
      isLocal =
          ((Outcome.Ok<Owner>) node.create(candidate).join())
              .host()
              .equals(node.getAddress().toString());
    } while (isLocal == operation.isRemote());
    target = candidate;
  }

  Measurement run(Step step) {
    if (operation.kind() == Operation.Kind.FAN_OUT) {
      node.execute(this::attachWatchers);
      batchCompletion.join();
    }
    ProcessMeter meter = ProcessMeter.startAt(step.startNanos());
    while (System.nanoTime() < step.startNanos() + step.load().durationNanos()) {
      runBatch();
    }
    Measurement result = meter.stop();
    node.execute(system -> watches.forEach(Cancellable::cancel));
    result.add(counts);

    return result;
  }

  private void runBatch() {
    int resultsPerCall = operation.kind() == Operation.Kind.FAN_OUT ? WATCHER_COUNT : 1;
    int callCount =
        Math.max(1, Math.min(MAX_BATCH_COUNT, MAX_BATCH_BYTES / payload.length) / resultsPerCall);
    boolean isOneWay =
        operation.kind() == Operation.Kind.TELL || operation.kind() == Operation.Kind.FAN_OUT;
    pendingCount = isOneWay ? 1 : callCount;
    // A watcher behind a full link skips updates, so a fan-out counts those that arrive.
    counts.timelyReplyCount += operation.kind() == Operation.Kind.FAN_OUT ? 0 : callCount;
    batchCompletion = new CompletableFuture<>();
    if (operation.kind() == Operation.Kind.FUTURE_ASK) {
      List<CompletableFuture<Outcome<byte[]>>> replies = new ArrayList<>();
      for (int i = 0; i < callCount; i++) {
        replies.add(node.ask(target, payload));
      }
      replies.get(callCount - 1).join();
      replies.forEach(reply -> checkReply(reply.join(), addSentPayload()));
    } else {
      node.execute(
          system -> {
            for (int i = 1; i <= callCount; i++) {
              startCall(system, /* isLast= */ i == callCount);
            }
          });
    }
    batchCompletion.join();
  }

  private void startCall(ActorSystem system, boolean isLast) {
    switch (operation.kind()) {
      case TELL, FAN_OUT -> {
        if (isLast) {
          sendRequest(system);
        } else {
          addSentPayload();
          system.tell(target, payload);
        }
      }

      case LOOKUP -> system.lookup(target, outcome -> recordResult(outcome instanceof Outcome.Ok));
      case CREATE ->
          system.create(
              KIND.getRef(namePrefix + nameCount++),
              operation.isRemote() ? Placement.PRIMARY : Placement.LOCAL,
              outcome -> recordResult(outcome instanceof Outcome.Ok));
      case TIMER ->
          system.schedule(1 + system.getRandom().nextInt(1_000_000), () -> recordResult(true));
      default -> sendRequest(system);
    }
  }

  private void sendRequest(ActorSystem system) {
    long expectedBytes = addSentPayload();
    system.ask(target, payload, outcome -> checkReply(outcome, expectedBytes));
  }

  private long addSentPayload() {
    sentBytes += payload.length;
    return sentBytes;
  }

  private void checkReply(Outcome<byte[]> outcome, long expectedBytes) {
    recordResult(
        outcome instanceof Outcome.Ok<byte[]> ok
            && ByteBuffer.wrap(ok.value()).getLong() == expectedBytes);
  }

  private void recordResult(boolean isCorrect) {
    counts.wrongReplyCount += isCorrect ? 0 : 1;
    if (--pendingCount == 0) {
      batchCompletion.complete(true);
    }
  }

  private void attachWatchers(ActorSystem system) {
    pendingCount = WATCHER_COUNT;
    for (int i = 0; i < WATCHER_COUNT; i++) {
      watches.add(
          system.watch(
              target,
              new Watcher<>() {
                @Override
                public void onAttached(Owner owner) {
                  recordResult(true);
                }

                @Override
                public void onUpdate(long fencingToken, long sequence, byte[] update) {
                  counts.timelyReplyCount++;
                  counts.wrongReplyCount += update.length == payload.length ? 0 : 1;
                }

                @Override
                public void onTerminated() {
                  batchCompletion.completeExceptionally(
                      new IllegalStateException("the watch of " + target + " ended"));
                }
              }));
    }
  }
}
