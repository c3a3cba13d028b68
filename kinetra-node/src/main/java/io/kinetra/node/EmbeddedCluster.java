package io.kinetra.node;

import io.kinetra.api.Application;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.support.ResourceUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;

/** Real nodes in this JVM, on free loopback ports, for integration tests and benchmarks. */
public final class EmbeddedCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration BIND_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration BIND_RETRY_DELAY = Duration.ofMillis(50);

  private final List<String> addresses;
  private final Application application;
  private final List<KinetraNode> nodes = new ArrayList<>();

  /** Finds addresses for {@code nodeCount} nodes, but starts none. */
  public EmbeddedCluster(int nodeCount, Application application) throws IOException {
    this(nodeCount, 1, application);
  }

  /** Leaves each node the ports for a {@code node.cores} of up to {@code maxCoreCount}. */
  public EmbeddedCluster(int nodeCount, int maxCoreCount, Application application)
      throws IOException {
    this.application = application;
    addresses =
        FreePorts.findNodePorts(nodeCount, maxCoreCount).stream()
            .map(port -> "127.0.0.1:" + port)
            .toList();
  }

  /** Polls {@code condition} until it holds; fails after a minute. */
  public static void waitUntil(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new TimeoutException("the condition is false after timeout=" + TIMEOUT);
      }
      Thread.sleep(10);
    }
  }

  /** Returns the {@code host:port} with {@code index}. */
  public String getAddress(int index) {
    return addresses.get(index);
  }

  /** Starts a node on the address with {@code index}, which does not found a cluster. */
  public KinetraNode startNode(int index, UnaryOperator<NodeBuilder> customizer)
      throws IOException {
    NodeBuilder builder =
        KinetraNode.builder()
            .bind(addresses.get(index))
            .seeds(addresses)
            .addApplication(application);
    KinetraNode node = startWithRetries(customizer.apply(builder));
    nodes.add(node);
    return node;
  }

  /**
   * A process that another thread is starting holds copies of this JVM's sockets until it runs its
   * program, so a port can stay bound briefly after {@link FreePorts} or a node has closed it.
   */
  private static KinetraNode startWithRetries(NodeBuilder builder) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return builder.start();
      } catch (ResourceUnavailableException e) {
        boolean isBindFailure = String.valueOf(e.getMessage()).startsWith("cannot bind");
        if (!isBindFailure || System.nanoTime() - startNanos > BIND_TIMEOUT.toNanos()) {
          throw e;
        }
        LockSupport.parkNanos(BIND_RETRY_DELAY.toNanos());
      }
    }
  }

  /** Starts every node, founds the cluster and waits until all are ready members of one view. */
  public List<KinetraNode> startAll(UnaryOperator<NodeBuilder> customizer) throws Exception {
    for (int index = 0; index < addresses.size(); index++) {
      startNode(index, customizer);
    }
    nodes.get(0).runtime.submitCommand(new ControlCommand.Initialize());
    for (KinetraNode node : nodes) {
      waitUntil(() -> node.isReady() && node.getStatus().members().size() == addresses.size());
    }
    return List.copyOf(nodes);
  }

  @Override
  public void close() {
    nodes.forEach(KinetraNode::abort);
  }
}
