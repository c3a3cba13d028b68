package io.kinetra.core.cluster;

/** The effects of the control loop other than datagrams and events. */
public interface ControlOutput {
  /** Queues {@code state} for the data loop. */
  void publish(ClusterState state);

  /** Asks for {@code hint} to be stored, without waiting, and passed to the next process start. */
  void storeHint(byte[] hint);

  /** Reports that the graceful stop is complete and the process may exit. */
  void onLeft();
}
