package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.recovery.HintWriter;
import io.kinetra.core.model.ClusterState;

/** The effects of the control loop other than datagrams and events. */
public interface ControlOutput extends HintWriter {
  /** Queues {@code state} for the data loop. */
  void publish(ClusterState state);

  /** Reports that the graceful stop is complete and the process may exit. */
  void onLeft();
}
