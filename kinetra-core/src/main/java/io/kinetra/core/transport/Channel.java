package io.kinetra.core.transport;

/** The two loops of a node. The data loop's UDP port is the control loop's port plus one. */
public enum Channel {
  CONTROL,
  DATA
}
