package io.kinetra.harness.child;

/** How much of the traffic a socket run keeps in its trace. */
public enum DatagramDetail {
  /** No datagram, which gives the smallest output. */
  NONE,
  /**
   * Control datagrams in full, and, if all names are traced, the header of each delivered data
   * datagram.
   */
  CONTROL,
  /** Every datagram in full. */
  ALL
}
