package io.kinetra.gateway.protocol;

import org.jspecify.annotations.Nullable;

/** The end of a client's request, which is the same over HTTP and WebSocket. */
public sealed interface Result {
  /** The result of a request that involves no activation. */
  Result DONE = new Ok(null, 0);

  /** Returns the status of an HTTP response that carries this result. */
  int getHttpStatus();

  /** The request was handled; {@code fencingToken} is 0 if no activation took part. */
  record Ok(@Nullable Object value, long fencingToken) implements Result {
    @Override
    public int getHttpStatus() {
      return 200;
    }
  }

  /** The request was certainly not handled. */
  record Refused(Reason reason, String message) implements Result {
    /** Creates a refusal with the reason's default message. */
    public Refused(Reason reason) {
      this(reason, reason.getDefaultMessage());
    }

    @Override
    public int getHttpStatus() {
      return reason.getHttpStatus();
    }
  }

  /** The request may or may not have been handled. */
  record Unknown(String message) implements Result {
    @Override
    public int getHttpStatus() {
      return 504;
    }
  }
}
