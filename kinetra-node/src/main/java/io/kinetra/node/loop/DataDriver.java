package io.kinetra.node.loop;

import io.kinetra.api.ActorSystem;
import io.kinetra.core.DataLoop;
import io.kinetra.core.DataStatus;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeIdentity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Constructs the {@link DataLoop}, passes other threads' inputs to it, and runs its effects. */
public final class DataDriver {
  private final ChannelStack stack;
  private final LoopObserver observer;
  private final ApplicationCatalog catalog;
  private final Executor effectExecutor;
  private final Consumer<ControlCommand> commandConsumer;
  private final DataLoop loop;

  /** Creates the loop; {@code commandConsumer} is called on the loop's thread. */
  public DataDriver(
      ChannelStack stack,
      NodeIdentity identity,
      Config config,
      ApplicationCatalog catalog,
      Executor effectExecutor,
      Consumer<ControlCommand> commandConsumer,
      long nowNanos) {
    this.stack = stack;
    this.catalog = catalog;
    this.effectExecutor = effectExecutor;
    this.commandConsumer = commandConsumer;
    observer = stack.getObserver();
    observer.onStart(nowNanos, identity, config, new byte[0]);
    loop =
        new DataLoop(
            identity,
            config,
            catalog,
            stack.createTransport(),
            new Output(),
            stack.getEvents(),
            stack.getClock(),
            nowNanos);
  }

  /** Drives the loop on the calling thread until its event loop is stopped. */
  public void run() throws IOException {
    stack.run(loop);
  }

  /** Queues {@code state} from any thread; it is never dropped. */
  public void submitClusterState(ClusterState state) {
    stack
        .getEventLoop()
        .submitProtocolInput(
            nowNanos -> {
              observer.onClusterState(nowNanos, state);
              loop.handleClusterState(nowNanos, state);
            });
  }

  /** Queues {@code task} from any thread; returns false if the queue is full or the loop ended. */
  public boolean offerTask(Consumer<ActorSystem> task) {
    return stack
        .getEventLoop()
        .offerTask(nowNanos -> loop.execute(nowNanos, observer.onTask(nowNanos, task)));
  }

  public CompletableFuture<DataStatus> requestStatus() {
    return stack.runQuery(nowNanos -> loop.getStatus());
  }

  /** Returns, on any thread, the actor whose callback is running, or null. */
  public @Nullable String getRunningActorName() {
    return loop.getRunningActorName();
  }

  private void submitEffectResult(long effectId, EffectResult result) {
    stack
        .getEventLoop()
        .submitProtocolInput(
            nowNanos -> {
              observer.onEffectResult(nowNanos, effectId, result);
              loop.handleEffectResult(nowNanos, effectId, result);
            });
  }

  private void runEffect(long effectId, String effectName, byte[] input) {
    EffectResult result = createFailure("the effect's handler threw an Error");
    try {
      result = catalog.executeEffect(effectName, input);
    } finally {
      submitEffectResult(effectId, result);
    }
  }

  private static EffectResult createFailure(String cause) {
    return new EffectResult(false, cause.getBytes(StandardCharsets.UTF_8));
  }

  private final class Output implements DataOutput {
    @Override
    public void sendCommand(ControlCommand command) {
      observer.onSendCommand(command);
      commandConsumer.accept(command);
    }

    @Override
    public void startEffect(long effectId, String effectName, byte[] input) {
      observer.onStartEffect(effectId, effectName, input);
      try {
        effectExecutor.execute(() -> runEffect(effectId, effectName, input));
      } catch (RejectedExecutionException e) {
        submitEffectResult(effectId, createFailure("node.effect_queue_capacity is exceeded"));
      }
    }
  }
}
