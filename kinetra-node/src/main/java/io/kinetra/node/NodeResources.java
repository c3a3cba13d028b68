package io.kinetra.node;

import io.kinetra.node.support.DaemonThreads;
import java.io.Closeable;
import java.io.IOException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files, sockets and thread pools of one node, which it releases in reverse order. */
final class NodeResources {
  private static final Logger LOGGER = LoggerFactory.getLogger(KinetraNode.class);

  private final Deque<Closeable> resources = new ConcurrentLinkedDeque<>();

  <T extends Closeable> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Registers {@code executor}, whose tasks get {@code timeoutSeconds} to finish. */
  ExecutorService registerExecutor(ExecutorService executor, int timeoutSeconds) {
    resources.push(() -> DaemonThreads.shutDown(executor, timeoutSeconds));
    return executor;
  }

  ScheduledExecutorService createScheduler(String name) {
    ScheduledExecutorService scheduler =
        Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory(name));
    resources.push(scheduler::shutdown);
    return scheduler;
  }

  void closeAll() {
    for (Closeable resource : resources) {
      try {
        resource.close();
      } catch (IOException | RuntimeException e) {
        LOGGER.warn("Cannot release a resource of the node", e);
      }
    }
  }
}
