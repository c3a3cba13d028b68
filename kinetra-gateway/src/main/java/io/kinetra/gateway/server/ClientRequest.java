package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Payload;

/**
 * A client's request, in either protocol.
 *
 * @param isResultExpected false for a {@code TELL} whose client hears only of a refusal
 */
record ClientRequest(
    Operation operation, String actor, String method, Payload body, boolean isResultExpected) {
  enum Operation {
    CALL,
    TELL,
    CREATE,
    LOOKUP,
    WATCH,
    UNWATCH
  }
}
