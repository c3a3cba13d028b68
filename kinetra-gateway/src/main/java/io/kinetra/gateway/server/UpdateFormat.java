package io.kinetra.gateway.server;

/** How the updates of a connection are encoded. */
enum UpdateFormat {
  /** A whole message of the JSON protocol. */
  JSON_MESSAGE,
  /** The body of a binary frame. */
  BODY
}
