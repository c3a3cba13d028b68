package io.kinetra.core.actor;

import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.TraceParent;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs turns on one thread. Like a loop it does no I/O: its outputs are a function of each
 * activation's inputs and of the clock readings between them.
 */
public final class ActorExecutor {
  static final int MAX_RETAINED_BUFFER_BYTES = 64 << 10;

  /** The operations of one handler that precede the first stack probe, and those between two. */
  private static final int FIRST_PROBE_OPERATION_COUNT = 64;

  private static final int PROBE_STRIDE = 16;

  /** At least 16 KiB of stack. */
  private static final int PROBE_FRAME_COUNT = 1_024;

  final ExecutorEnvironment environment;
  final WireReader reader = new WireReader();
  WireWriter writer = new WireWriter();

  /** Whether a codec is writing to {@link #writer}. */
  boolean isEncoding;

  /** The text of the last exception from a codec. */
  String codecFailure = "";

  /** The activation whose start callback is running. */
  @Nullable Scope startingScope;

  /** The scope that runs the callback of a restartable {@link Call}. */
  @Nullable Scope restartableScope;

  /** When a durable actor last completed its restore on this executor. */
  long lastRestoreNanos = Long.MIN_VALUE;

  /** The sampled trace of the running code; always null without a tracer. */
  @Nullable TraceParent trace;

  /** That of the running input, if its actor is not durable. */
  @Nullable InputWork inputWork;

  /** When the running handler began. */
  long nowNanos;

  private final @Nullable DirectPort port;
  private final HandlerTypes handlerTypes = new HandlerTypes(this);
  @Nullable Turn turn;
  private int operationsUntilProbe;

  /** The only thread that may use this executor's buffers and scopes. */
  private volatile @Nullable Object thread;

  /** Creates an executor for kinds with parallel execution. */
  public ActorExecutor(ExecutorEnvironment environment) {
    this(environment, null);
  }

  /** Creates the executor of the node's tasks and the other kinds, if {@code port} is not null. */
  public ActorExecutor(ExecutorEnvironment environment, @Nullable DirectPort port) {
    this.environment = environment;
    this.port = port;
  }

  /**
   * Handles inputs of {@code next} until its quantum or its lease ends, or the actor stops or opens
   * or closes its gate. One clock reading follows each handler and precedes the next.
   *
   * @param startNanos a clock reading since which this thread has run no application code
   */
  public void run(Turn next, long startNanos) {
    Activation<?, ?> activation = next.getActivation();
    boolean wasHoldingMessages = activation.isHoldingMessages();
    bindThread();
    turn = next;
    next.inputNanos[0] = startNanos;
    nowNanos = startNanos;
    if (activation.executor != this) {
      activation.executor = this;
    }
    activation.isInTurn = true;
    CodecInterceptor.swapCurrent(handlerTypes);
    do {
      Input input = next.getInput(next.handledCount);
      if ((nowNanos >= next.leaseExpiryNanos || next.isCancelled())
          && (!input.isUrgent() || input instanceof Input.Resume)) {
        break;
      }
      operationsUntilProbe = FIRST_PROBE_OPERATION_COUNT;
      ActivationLifecycle.handleInput(activation, input);
      next.handledCount++;
      nowNanos = environment.clock().readNanos();
      next.inputNanos[next.handledCount] = nowNanos;
    } while (next.handledCount < next.inputCount
        && nowNanos - startNanos + next.extraNanos < next.quantumNanos
        && !activation.isEnded()
        && activation.isHoldingMessages() == wasHoldingMessages
        && next.outputBytes < environment.maxOutputBytes() / 2);
    CodecInterceptor.swapCurrent(null);
    activation.isInTurn = false;

    turn = null;
  }

  /** Makes the calling thread the only one that may use this executor. */
  public void bindThread() {
    if (!isCurrentThread()) {
      thread = environment.threads().getCurrentThread();
    }
  }

  boolean isCurrentThread() {
    return thread == environment.threads().getCurrentThread();
  }

  /**
   * Makes a handler that recurses around its operations overflow the stack here, and not while it
   * changes the data loop's state.
   */
  void probeStackIfDue() {
    if (turn != null && --operationsUntilProbe <= 0) {
      operationsUntilProbe = PROBE_STRIDE;
      pushFrames(PROBE_FRAME_COUNT);
    }
  }

  private static void pushFrames(int frameCount) {
    if (frameCount > 0) {
      pushFrames(frameCount - 1);
    }
  }

  DirectPort getPort() {
    return Objects.requireNonNull(port, "only the serial executor has a port");
  }

  boolean isReady() {
    return turn == null
        ? getPort().isReady()
        : nowNanos < turn.leaseExpiryNanos && !turn.isDraining;
  }

  long getClusterId() {
    return turn == null ? getPort().getClusterId() : turn.clusterId;
  }

  long getWallNanos() {
    return nowNanos + (turn == null ? getPort().getWallOffsetNanos() : turn.wallOffsetNanos);
  }

  void addOutput(Output output) {
    Turn running = Objects.requireNonNull(turn);
    if (output instanceof Output.Publish && isOutputFull()) {
      // Beyond the limit, a turn keeps only its newest update.
      if (running.excessUpdateIndex >= 0) {
        running.outputs.set(running.excessUpdateIndex, output);
        return;
      }
      running.excessUpdateIndex = running.outputs.size();
    }
    running.outputs.add(output);
  }

  boolean isOutputFull() {
    return turn != null && turn.outputBytes > environment.maxOutputBytes();
  }

  /** Passes what {@link Scope#encode} wrote to the running turn as its first output, if it can. */
  boolean tryKeepReply(Input.Message request) {
    Turn running = Objects.requireNonNull(turn);
    WireWriter spare = running.replyWriter;
    if (spare == null || running.hasOutputs() || writer.getLength() > MAX_RETAINED_BUFFER_BYTES) {
      return false;
    }
    running.answeredRequest = request;
    running.outputBytes += writer.getLength() + Input.OVERHEAD_BYTES;
    running.replyWriter = writer;
    writer = spare;
    return true;
  }

  /**
   * Lends what {@link Scope#encode} wrote to {@code call} until the turn's outputs are released, if
   * it can. An observer of the activation needs a payload instead.
   */
  boolean tryLendEncoded(Scope caller, Call<?> call) {
    Turn running = turn;
    if (running == null
        || running.callWriter == null
        || running.isCallWriterLent
        || !caller.equals(running.getActivation())
        || writer.getLength() > MAX_RETAINED_BUFFER_BYTES
        || running.getActivation().getExtras().observer != null) {
      return false;
    }
    WireWriter spare = running.callWriter;
    running.isCallWriterLent = true;
    running.outputBytes += writer.getLength() + Input.OVERHEAD_BYTES;
    running.callWriter = writer;
    call.lentPayload = writer;
    writer = spare;
    return true;
  }

  /** Returns a copy of what {@link Scope#encode} wrote. */
  byte[] takeEncoded() {
    byte[] payload = writer.toByteArray();
    if (turn != null) {
      turn.outputBytes += payload.length + Input.OVERHEAD_BYTES;
    }
    if (payload.length > MAX_RETAINED_BUFFER_BYTES) {
      writer = new WireWriter();
    }
    return payload;
  }
}
