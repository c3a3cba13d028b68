package io.kinetra.node.loop;

import io.kinetra.core.actor.ThreadAbandonedError;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The threads that take turns at driving the data loop. The first to run a serial actor is the only
 * one that ever does, and runs no parallel actor from then on. The other is started only on a node
 * with both, and is replaced if an actor keeps it.
 */
final class LoopThreads {
  /** Null while a thread is being started or replaced. */
  private volatile @Nullable Thread owner;

  private volatile boolean isStopped;

  // Only the owner uses these.
  private @Nullable Thread serialThread;
  private @Nullable Thread waitingThread;

  @Nullable Thread getOwner() {
    return owner;
  }

  /** Makes the calling thread, which is new, the owner. */
  void adoptLoop() {
    owner = Thread.currentThread();
  }

  /** Takes the loop from an owner that an actor keeps. */
  void revokeLoop() {
    owner = null;
  }

  boolean canRun(boolean isParallel) {
    return serialThread == null || isParallel != serialThread.equals(Thread.currentThread());
  }

  void recordSerialTurn() {
    serialThread = Thread.currentThread();
  }

  /**
   * Passes the loop to the other thread, and returns once that passes it back.
   *
   * @param threadStarter starts a thread that calls {@link #adoptLoop}
   * @throws ThreadAbandonedError if the loop has ended on the other thread
   */
  void switchThread(Runnable threadStarter) {
    Thread current = Thread.currentThread();
    Thread next = waitingThread;
    waitingThread = current;
    owner = next;
    if (next == null) {
      threadStarter.run();
    } else {
      LockSupport.unpark(next);
    }
    while (!current.equals(owner)) {
      if (isStopped) {
        throw new ThreadAbandonedError();
      }
      LockSupport.park(this);
      boolean unused = Thread.interrupted(); // The flag would end every further wait at once.
    }
  }

  /** Ends the waiting thread; the owner calls it when the loop has ended. */
  void stop() {
    isStopped = true;
    LockSupport.unpark(waitingThread);
  }
}
