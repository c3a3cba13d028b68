package io.kinetra.core.control.recovery;

/** Writes the stored state. It is a port and no lambda, because a snapshot cannot hold a lambda. */
public interface HintWriter {
  /**
   * Asks for {@code hint} to be stored and passed to the next process start. It returns at once,
   * and the driver sends {@code ControlCommand.ConfirmHints} when no earlier hint can reappear.
   */
  void storeHint(byte[] hint);
}
