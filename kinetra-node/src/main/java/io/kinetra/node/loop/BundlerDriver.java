package io.kinetra.node.loop;

import io.kinetra.node.bundle.BundlerLoop;
import java.io.IOException;

/** Runs a bundler on a data channel's layers. */
public final class BundlerDriver {
  private final ChannelStack stack;
  private final BundlerLoop loop;

  /** Creates the bundler at {@code address}; {@code stack} must have no bundler of its own. */
  public BundlerDriver(ChannelStack stack, long address) {
    this.stack = stack;
    loop = new BundlerLoop(address, stack.createTransport(), stack.getEvents());
  }

  /** Drives the bundler on the calling thread until the event loop is stopped. */
  public void run() throws IOException {
    stack.runDecrypted(loop);
  }
}
