package io.kinetra.node.loop;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The permits of one effect's {@code maxConcurrency}, which all cores get in the order of asking.
 */
final class EffectLimit {
  private final Queue<Runnable> grantListeners = new ArrayDeque<>();
  private int freeCount;

  EffectLimit(int maxCount) {
    freeCount = maxCount;
  }

  /** If this returns false, a later {@link #release} passes its permit to {@code grantListener}. */
  synchronized boolean tryAcquire(Runnable grantListener) {
    if (freeCount == 0) {
      grantListeners.add(grantListener);
      return false;
    }
    freeCount--;
    return true;
  }

  void release() {
    Runnable grantListener;
    synchronized (this) {
      grantListener = grantListeners.poll();
      freeCount += grantListener == null ? 1 : 0;
    }
    if (grantListener != null) {
      grantListener.run();
    }
  }
}
