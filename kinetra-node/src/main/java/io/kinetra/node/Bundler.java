package io.kinetra.node;

import io.kinetra.core.config.Config;
import io.kinetra.core.transport.Addresses;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.bundle.Bundles;
import io.kinetra.node.loop.BundlerDriver;
import io.kinetra.node.loop.ChannelHooks;
import io.kinetra.node.loop.ChannelStack;
import io.kinetra.node.loop.LoopObserver;
import io.kinetra.node.security.KeyFileWatcher;
import io.kinetra.node.socket.HostPort;
import io.kinetra.node.socket.UdpSocket;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Lets the nodes of one machine share their data datagrams to other machines. It holds no state
 * that matters: while it is down, the nodes send directly.
 */
public final class Bundler {
  /** A bundler receives for a whole machine. */
  private static final Config CONFIG =
      Config.DEFAULT.with(NodeConfig.ALL_KEYS, NodeConfig.SOCKET_BUFFER_SIZE.name(), "16MiB");

  private final KeyFileWatcher keys;
  private final UdpSocket socket;
  private final ChannelStack stack;
  private final BundlerDriver driver;

  /**
   * Binds a UDP port.
   *
   * @param bindAddress the host that the machine's nodes advertise, and their {@code
   *     node.bundler_port}
   */
  public Bundler(HostPort bindAddress, Path keyFile) throws IOException {
    long address = Bundles.getBundlerAddress(bindAddress.resolve(), bindAddress.port());
    if (Addresses.getIpv4(address) == 0) {
      throw new IllegalArgumentException(
          "bind=" + bindAddress + " must have the host that this machine's nodes advertise");
    }
    keys = new KeyFileWatcher(keyFile);
    socket = NodeSockets.openSocket(address, Channel.DATA, CONFIG);
    ChannelHooks hooks =
        new ChannelHooks(
            List.of(), LoopObserver.NONE, UnaryOperator.identity(), UnaryOperator.identity());
    stack = new ChannelStack(address, Channel.DATA, socket, keys, System::nanoTime, CONFIG, hooks);
    driver = new BundlerDriver(stack, address);
  }

  /** Forwards datagrams on the calling thread until {@link #stop}, then releases the port. */
  public void run() throws IOException {
    ScheduledExecutorService scheduler =
        Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("keys"));
    long intervalNanos = CONFIG.get(NodeConfig.KEY_RELOAD_INTERVAL);
    var unused =
        scheduler.scheduleWithFixedDelay(
            keys::reload, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    try (socket) {
      driver.run();
    } finally {
      scheduler.shutdown();
    }
  }

  /** Makes {@link #run} return; any thread may call it. */
  public void stop() {
    stack.getEventLoop().stop();
  }
}
