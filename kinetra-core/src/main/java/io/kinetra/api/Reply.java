package io.kinetra.api;

/** The return path of one request. It is valid on the data loop while its activation runs. */
public interface Reply<R> {
  /** Completes the request. Further calls, and calls for a one-way message, have no effect. */
  void send(R value);
}
