package io.kinetra.core.control.lifecycle;

import io.kinetra.core.model.ClusterState;

/** The effects of the control loop other than datagrams and events. */
public interface ControlOutput {
  /** Queues {@code state} for the data loop. */
  void publish(ClusterState state);

  /**
   * Asks for {@code hint} to be stored and passed to the next process start. It returns at once,
   * and the driver sends {@link ControlCommand.ConfirmHints} when no earlier hint can reappear.
   */
  void storeHint(byte[] hint);

  /** Reports that the graceful stop is complete and the process may exit. */
  void onLeft();
}
