package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Reply;
import io.kinetra.core.actor.Tracing;
import io.kinetra.core.codec.TraceParent;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The outputs of one durable actor, in order, each waiting for a version of the state. */
final class OutputGate {
  private static final int MAX_HELD_BYTES = 32 << 20;

  /** What an output takes beside its payload, so that tiny outputs are bounded too. */
  private static final int OUTPUT_OVERHEAD_BYTES = 128;

  /** Past this, the actor's messages wait in its mailbox, where admission control sees them. */
  private static final int BACKLOG_BYTES = 1 << 20;

  private static final long UNSEALED = Long.MAX_VALUE;

  private static final class Output {
    final Runnable release;
    final @Nullable Reply<?> reply;
    final int byteCount;
    long version = UNSEALED;
    boolean isCall;
    @Nullable Consumer<String> drop;
    @Nullable TraceParent trace;

    Output(Runnable release, @Nullable Reply<?> reply, int byteCount) {
      this.release = release;
      this.reply = reply;
      this.byteCount = byteCount;
    }
  }

  private final ArrayDeque<Output> outputs = new ArrayDeque<>(2);
  private final ActorContext<?, ?> context;
  private final Runnable accessCheck;
  private long heldBytes;
  private int replyCount;

  /** {@code accessCheck} throws on a thread that must not add outputs. */
  OutputGate(ActorContext<?, ?> context, Runnable accessCheck) {
    this.context = context;
    this.accessCheck = accessCheck;
  }

  /**
   * Adds an output of the running callback; {@code reply} is the request that it answers, if any.
   */
  void addOutput(Runnable release, @Nullable Reply<?> reply, int payloadLength) {
    accessCheck.run();
    Output output = new Output(release, reply, payloadLength + OUTPUT_OVERHEAD_BYTES);
    output.trace = Tracing.getTrace(context);
    outputs.add(output);
    countOutput(output, 1);
    if (heldBytes > MAX_HELD_BYTES) {
      throw new IllegalStateException(
          "the outputs that wait for a write exceed " + MAX_HELD_BYTES + " bytes");
    }
  }

  /** Adds a one-way message; {@code drop} receives the cause if it is never released. */
  void addMessage(Runnable release, Consumer<String> drop, int payloadLength) {
    addOutput(release, null, payloadLength);
    outputs.getLast().drop = drop;
  }

  /** Marks the last output as a call, whose loss neither a caller nor a dead letter would show. */
  void markCall() {
    outputs.getLast().isCall = true;
  }

  /** Returns whether a caller waits for one of the outputs. */
  boolean hasReply() {
    return replyCount > 0;
  }

  boolean hasCall() {
    return outputs.stream().anyMatch(output -> output.isCall);
  }

  /** Makes the outputs of the callback that has just returned wait for {@code version}. */
  void sealOutputs(long version) {
    for (var iterator = outputs.descendingIterator(); iterator.hasNext(); ) {
      Output output = iterator.next();
      if (output.version != UNSEALED) {
        return;
      }
      output.version = version;
    }
  }

  void releaseOutputs(long durableVersion) {
    while (!outputs.isEmpty() && outputs.element().version <= durableVersion) {
      Output output = outputs.remove();
      countOutput(output, -1);
      Tracing.runInTrace(context, output.trace, output.release);
    }
  }

  /** Ends every waiting request as unknown. The other outputs go on waiting. */
  void failReplies(String cause) {
    for (Output output : outputs) {
      if (output.reply != null) {
        output.reply.fail(cause);
      }
    }
  }

  /** Discards the outputs of the running callback. */
  void discardUnsealedOutputs(String cause) {
    discardFrom(UNSEALED, cause);
  }

  void discardOutputs(String cause) {
    discardFrom(0, cause);
  }

  /** Returns whether the running callback has added an output. */
  boolean hasUnsealedOutput() {
    return !outputs.isEmpty() && outputs.getLast().version == UNSEALED;
  }

  int countUnsealedOutputs() {
    int count = 0;
    var iterator = outputs.descendingIterator();
    while (iterator.hasNext() && iterator.next().version == UNSEALED) {
      count++;
    }
    return count;
  }

  boolean isEmpty() {
    return outputs.isEmpty();
  }

  boolean isBacklogged() {
    return heldBytes > BACKLOG_BYTES;
  }

  private void countOutput(Output output, int sign) {
    heldBytes += (long) sign * output.byteCount;
    replyCount += output.reply != null && output.reply.isRequest() ? sign : 0;
  }

  private void discardFrom(long version, String cause) {
    for (Output output : outputs) {
      if (output.version >= version) {
        countOutput(output, -1);
        if (output.reply != null) {
          output.reply.fail(cause);
        } else if (output.drop != null) {
          output.drop.accept(cause);
        }
      }
    }
    outputs.removeIf(output -> output.version >= version);
  }
}
