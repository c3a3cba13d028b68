package io.kinetra.node.support;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates the background threads of a node, none of which keeps the JVM alive. */
public final class DaemonThreads {
  private static final long IDLE_TIMEOUT_SECONDS = 30;

  private DaemonThreads() {}

  /** Returns a factory of threads called {@code kinetra-<name>}. */
  public static ThreadFactory createFactory(String name) {
    return task -> {
      Thread thread = new Thread(task, "kinetra-" + name);
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Returns a pool whose threads exist only while there is work. */
  public static ThreadPoolExecutor createPool(
      String name, int threadCount, BlockingQueue<Runnable> queue) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            queue,
            createFactory(name));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /**
   * Lets {@code executor} finish its tasks for up to {@code timeoutSeconds}, then interrupts it.
   */
  public static void shutDown(ExecutorService executor, int timeoutSeconds) {
    executor.shutdown();
    try {
      executor.awaitTermination(timeoutSeconds, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    executor.shutdownNow();
  }

  /** Returns whether the JVM has begun to run its shutdown hooks. */
  public static boolean isShuttingDown() {
    Thread probe = new Thread(() -> {});
    try {
      Runtime.getRuntime().addShutdownHook(probe);
    } catch (IllegalStateException e) {
      return true;
    }
    return !removeShutdownHook(probe);
  }

  /** Removes {@code hook}; returns false if the JVM is already running its hooks. */
  public static boolean removeShutdownHook(Thread hook) {
    try {
      return Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException e) {
      return false;
    }
  }
}
