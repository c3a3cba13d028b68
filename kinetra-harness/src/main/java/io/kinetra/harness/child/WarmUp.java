package io.kinetra.harness.child;

import io.kinetra.node.KinetraNode;
import io.kinetra.node.security.KeyRing;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a node's classes and cipher in a JVM that waits to replace a crashed one. */
final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  private WarmUp() {}

  /**
   * Starts and stops a node that knows only itself and has its own key. It uses an ephemeral port,
   * because any other free port may belong to a node that is down.
   */
  static void runThrowawayNode() {
    try {
      String address;
      try (DatagramSocket probe = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
        address = "127.0.0.1:" + probe.getLocalPort();
      }
      LOGGER.info("Warming up this JVM with a throwaway node at {}", address);
      KinetraNode.builder()
          .bind(address)
          .seeds(List.of(address))
          .keyRing(KeyRing.generate())
          .start()
          .close();
    } catch (IOException e) {
      LOGGER.info("The restart will be slower, because the warm-up failed: {}", e.toString());
    }
  }
}
