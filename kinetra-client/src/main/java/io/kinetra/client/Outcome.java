package io.kinetra.client;

import io.kinetra.protocol.Status;

/** The end of a request or an input: handled, refused, or unknown. */
public sealed interface Outcome<T> {
  /**
   * The message was handled.
   *
   * @param fencingToken the token of the activation that replied; 0 for an input
   */
  record Ok<T>(T value, long fencingToken) implements Outcome<T> {}

  /** The message was certainly not handled, so it is safe to repeat. */
  record Refused<T>(Status reason, String message) implements Outcome<T> {}

  /** The message may or may not have been handled. */
  record Unknown<T>(String message) implements Outcome<T> {}
}
