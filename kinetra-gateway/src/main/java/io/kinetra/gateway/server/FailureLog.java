package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.node.log.LogQueue;
import io.kinetra.node.log.LogText;
import io.kinetra.node.log.LogThrottle;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs unexpected exceptions of the I/O threads at a bounded rate, and says what the client is
 * told.
 */
final class FailureLog {
  private static final Logger LOGGER = LoggerFactory.getLogger("io.kinetra.gateway");

  private final LogQueue queue = new LogQueue();
  private final LogThrottle throttle = new LogThrottle(5);
  private final long originNanos = System.nanoTime();

  synchronized void logFailure(String context, Throwable failure) {
    if (throttle.tryAdmit(System.nanoTime() - originNanos)) {
      queue.submit(() -> LOGGER.error("{}:{}", context, LogText.formatStackTrace(failure)));
    }
  }

  /** Converts an exception that was thrown before the request reached the data loop. */
  Result.Refused toRefusal(Throwable failure) {
    if (failure instanceof RefusedException refusal) {
      return refusal.toResult();
    }
    logFailure("A request failed in the gateway", failure);
    return new Result.Refused(Reason.INTERNAL_ERROR);
  }

  /** The actor has handled the request, so the client must not be told that it was refused. */
  Result reportUnwritableReply(Throwable failure) {
    logFailure("A reply cannot be written as JSON", failure);
    return new Result.Unknown("the reply cannot be written as JSON; see the node's log");
  }

  /**
   * Passes {@code refusal} to {@code onRefused}, or else runs {@code action} and passes its
   * failure.
   */
  void runUnlessRefused(
      Result.@Nullable Refused refusal, Runnable action, Consumer<Result.Refused> onRefused) {
    if (refusal != null) {
      onRefused.accept(refusal);
      return;
    }
    try {
      action.run();
    } catch (Throwable e) {
      onRefused.accept(toRefusal(e));
    }
  }
}
