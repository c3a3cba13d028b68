package io.kinetra.core;

import io.kinetra.core.config.Config;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Loop;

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

  /** Output of both loops. */
  default void onSend(NodeAddress destination, byte[] buffer, int offset, int length) {}

  /** Output of the control loop. */
  default void onPublish(ClusterState state) {}

  /** Output of the control loop. */
  default void onStoreHint(byte[] hint) {}

  /** Output of the control loop. */
  default void onLeft() {}

  /** Runs last, when the loop's thread ends. */
  default void onStop(long nowNanos) {}
}
