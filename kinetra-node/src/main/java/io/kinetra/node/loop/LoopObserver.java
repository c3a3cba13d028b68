package io.kinetra.node.loop;

import io.kinetra.api.ActorSystem;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.config.Config;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Loop;
import java.util.function.Consumer;

/**
 * Sees every input of one loop just before the loop handles it, and every output as the loop emits
 * it. Calls never overlap, buffers hold plaintext and are valid only during the call, and no method
 * may block or throw.
 */
public interface LoopObserver {
  /** Observes nothing. */
  LoopObserver NONE = new LoopObserver() {};

  /** Reports the loop's constructor arguments; {@code hint} is empty for the data loop. */
  default void onStart(long nowNanos, NodeIdentity identity, Config config, byte[] hint) {}

  /** Input of both loops. */
  default void onDatagram(
      long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {}

  /** Input of both loops. */
  default void onPoll(long nowNanos) {}

  /** Runs after each poll, when {@code loop} is between inputs and may be snapshotted. */
  default void onPollComplete(long nowNanos, Loop loop) {}

  /** Input of the control loop. */
  default void onCommand(long nowNanos, ControlCommand command) {}

  /** Input of the data loop. */
  default void onClusterState(long nowNanos, ClusterState state) {}

  /** Input of the data loop. */
  default void onEffectResult(long nowNanos, long effectId, EffectResult result) {}

  /** Input of the data loop: a task from another thread. Returns the task that runs instead. */
  default Consumer<ActorSystem> onTask(long nowNanos, Consumer<ActorSystem> task) {
    return task;
  }

  /** Output of both loops. */
  default void onSend(NodeAddress destination, byte[] buffer, int offset, int length) {}

  /** Output of the control loop. */
  default void onPublish(ClusterState state) {}

  /** Output of the control loop. */
  default void onStoreHint(byte[] hint) {}

  /** Output of the control loop. */
  default void onLeft() {}

  /** Output of the data loop. */
  default void onSendCommand(ControlCommand command) {}

  /** Output of the data loop. */
  default void onStartEffect(long effectId, String effectName, byte[] input) {}

  /** Runs last, when the loop's thread ends. */
  default void onStop(long nowNanos) {}
}
