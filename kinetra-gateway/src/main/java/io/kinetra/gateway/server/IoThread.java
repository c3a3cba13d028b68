package io.kinetra.gateway.server;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks on a connection's thread, and discards those that come after the gateway has closed.
 */
record IoThread(EventLoop eventLoop) implements Executor {
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      LoggerFactory.getLogger(IoThread.class).debug("A task arrived after the gateway was closed");
    }
  }
}
