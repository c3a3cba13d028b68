package io.kinetra.client;

import io.kinetra.protocol.ClientFrame;

/** One WebSocket. No method blocks, throws, or calls back into the core. */
interface Socket {
  void sendFrame(ClientFrame frame);

  /** Returns the number of bytes that wait to be sent. */
  long getQueuedSize();

  /** Runs when the gateway has sent its WELCOME, which one that is not ready never does. */
  void noteWelcome();

  /** Ends the socket at once. */
  void abort();
}
