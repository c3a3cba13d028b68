package io.kinetra.trace;

/** The end of a request, as its sender saw it. */
public enum RequestResult {
  OK,
  REFUSED,
  UNKNOWN,
  /** A one-way message was accepted for sending; it has no other end. */
  SENT
}
