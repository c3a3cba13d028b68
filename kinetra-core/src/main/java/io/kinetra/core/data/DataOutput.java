package io.kinetra.core.data;

import io.kinetra.core.model.ControlCommand;

/** The effects of the data loop other than datagrams and events. */
public interface DataOutput {
  /** Queues {@code command} for the control loop. */
  void sendCommand(ControlCommand command);

  /**
   * Starts an effect off the loop. The driver runs {@code ApplicationCatalog.executeEffect} and
   * passes the result to {@code DataLoop.handleEffectResult} with the same {@code effectId}.
   */
  void startEffect(long effectId, String effectName, byte[] input);

  /**
   * Cancels the stage of an asynchronous effect that has timed out, whose slot the next call takes.
   */
  default void cancelEffect(long effectId) {}

  /**
   * Takes one of the permits that the process's cores share for an effect of the application. If
   * this returns false, the driver later passes one to {@code DataLoop.handleEffectPermit}.
   */
  default boolean tryAcquireEffectPermit(String effectName) {
    return true;
  }

  default void releaseEffectPermit(String effectName) {}
}
