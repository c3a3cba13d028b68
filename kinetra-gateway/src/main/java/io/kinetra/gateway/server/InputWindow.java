package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.protocol.MalformedFrameException;

/** Counts the unconfirmed inputs of one connection. */
final class InputWindow {
  static final int MAX_COUNT = 1_024;

  private static final int MIN_SIZE = 256 << 10;
  private static final int INPUT_OVERHEAD_BYTES = 256;

  /** A connection that holds less is never closed for the gateway's memory. */
  private static final int MIN_SHARE_BYTES = 8 << 10;

  private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final GatewayContext gateway;
  private int count;
  private int size;

  InputWindow(GatewayContext gateway) {
    this.gateway = gateway;
  }

  int getMaxSize() {
    return Math.max(MIN_SIZE, gateway.limits.maxRequestSize());
  }

  /** Counts an input, or throws what ends the connection. */
  void addInput(int bodyLength) {
    if (count == MAX_COUNT || size + bodyLength > getMaxSize()) {
      throw new MalformedFrameException(
          "the limit is " + MAX_COUNT + " unconfirmed inputs with " + getMaxSize() + " bytes");
    }
    long heldBytes = size + bodyLength + (long) count * INPUT_OVERHEAD_BYTES;
    if (heldBytes > MIN_SHARE_BYTES
        && heldBytes * gateway.metrics.connectionCount.get() > MAX_TOTAL_BYTES
        && gateway.heldInputBytes.sum() > MAX_TOTAL_BYTES) {
      throw new RefusedException(
          Reason.OVERLOADED, "this gateway holds too many unconfirmed inputs");
    }
    count++;
    size += bodyLength;
    gateway.heldInputBytes.add(bodyLength + INPUT_OVERHEAD_BYTES);
  }

  void removeInput(int bodyLength) {
    count--;
    size -= bodyLength;
    gateway.heldInputBytes.add(-bodyLength - INPUT_OVERHEAD_BYTES);
  }
}
