package io.kinetra.api;

/** The end of a request: a reply, a refusal, or no knowledge of whether it was handled. */
public sealed interface Outcome<T> {
  /**
   * The request was handled.
   *
   * @param host the {@code host:port} of the node that handled it
   * @param fencingToken the token of the activation that handled it, or 0 for an effect
   */
  record Ok<T>(T value, String host, long fencingToken) implements Outcome<T> {}

  /** The request was certainly not handled, so it is safe to repeat. */
  record Refused<T>(Refusal reason) implements Outcome<T> {}

  /** The request may or may not have been handled. */
  record Unknown<T>(String cause) implements Outcome<T> {}
}
