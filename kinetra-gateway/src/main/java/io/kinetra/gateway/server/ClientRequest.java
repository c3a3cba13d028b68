package io.kinetra.gateway.server;

import io.kinetra.core.codec.TraceParent;
import io.kinetra.gateway.protocol.Payload;
import org.jspecify.annotations.Nullable;

/**
 * A client's request, in either protocol.
 *
 * @param isResultExpected false for a {@code TELL} whose client hears only of a refusal
 * @param trace the sampled trace that a {@code CALL} continues
 */
record ClientRequest(
    Operation operation,
    String actor,
    String method,
    Payload body,
    boolean isResultExpected,
    @Nullable TraceParent trace) {
  enum Operation {
    CALL,
    TELL,
    CREATE,
    LOOKUP,
    WATCH,
    UNWATCH
  }
}
