package io.kinetra.node.loop;

import io.kinetra.core.LoopObserver;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.lifecycle.ControlLoop;
import io.kinetra.core.control.lifecycle.ControlOutput;
import io.kinetra.core.control.lifecycle.ControlStatus;
import io.kinetra.core.control.recovery.MissingMembers;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeIdentity;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Constructs the {@link ControlLoop} and passes other threads' inputs to it. */
public final class ControlDriver {
  private final ChannelStack stack;
  private final LoopObserver observer;
  private final ControlLoop loop;

  /** Creates the loop; {@code output} is called on the loop's thread. */
  public ControlDriver(
      ChannelStack stack,
      NodeIdentity identity,
      Config config,
      byte[] hint,
      ControlOutput output,
      long nowNanos) {
    this.stack = stack;
    observer = stack.getObserver();
    observer.onStart(nowNanos, identity, config, hint);
    loop =
        new ControlLoop(
            identity,
            config,
            hint,
            stack.createTransport(),
            new ObservedOutput(output, observer),
            stack.getEvents(),
            nowNanos);
  }

  /** Drives the loop on the calling thread until its event loop is stopped. */
  public void run() throws IOException {
    stack.run(loop);
  }

  /** Queues {@code command} from any thread. */
  public void submitCommand(ControlCommand command) {
    submitCommands(List.of(command));
  }

  /** Queues {@code commands} from any thread, and wakes the loop at most once. */
  public void submitCommands(List<ControlCommand> commands) {
    stack
        .getEventLoop()
        .submitProtocolInput(
            nowNanos -> {
              for (ControlCommand command : commands) {
                observer.onCommand(nowNanos, command);
                loop.handleCommand(nowNanos, command);
              }
            });
  }

  public CompletableFuture<ControlStatus> requestStatus() {
    return stack.runQuery(loop::getStatus);
  }

  public CompletableFuture<MissingMembers> requestMissingMembers() {
    return stack.runQuery(nowNanos -> loop.findMissingMembers());
  }

  private record ObservedOutput(ControlOutput next, LoopObserver observer)
      implements ControlOutput {
    @Override
    public void publish(ClusterState state) {
      observer.onPublish(state);
      next.publish(state);
    }

    @Override
    public void storeHint(byte[] hint) {
      observer.onStoreHint(hint);
      next.storeHint(hint);
    }

    @Override
    public void onLeft() {
      observer.onLeft();
      next.onLeft();
    }
  }
}
