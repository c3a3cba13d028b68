package io.kinetra.gateway.protocol;

import io.kinetra.api.Refusal;
import io.kinetra.protocol.Status;
import java.util.Locale;

/**
 * Why a client's request was certainly not handled: each {@link Refusal}, and the gateway's own.
 */
public enum Reason {
  UNAVAILABLE(503, "no owner can be reached now; repeat the request"),
  NOT_FOUND(404, "the actor does not exist"),
  ALREADY_EXISTS(409, "the actor exists"),
  OVERLOADED(503, "a queue is full; repeat the request later"),
  TOO_LARGE(413, "the message exceeds actor.max_message_size"),
  UNKNOWN_KIND(404, "the actor kind is unknown"),
  MALFORMED(400, "the message cannot be encoded"),
  START_FAILED(500, "the actor threw an exception while it started"),
  QUARANTINED(503, "the actor has harmed its host and may not start now; repeat the request later"),
  STATE_LOST(410, "the actor's newest state may have been lost with several machines"),
  UNAUTHENTICATED(401, "the token is missing or invalid"),
  FORBIDDEN(403, "the token does not allow this"),
  UNKNOWN_METHOD(404, "the method is unknown"),
  RATE_LIMITED(429, "the requests are too frequent"),
  EXPIRED(408, "the input had expired when its turn came"),
  SUPERSEDED(409, "a later connection of this client has replaced this one"),
  INTERNAL_ERROR(500, "the application's route threw an exception; see the node's log");

  private final int httpStatus;
  private final String defaultMessage;

  Reason(int httpStatus, String defaultMessage) {
    this.httpStatus = httpStatus;
    this.defaultMessage = defaultMessage;
  }

  /** Returns the reason that has the name of {@code refusal}. */
  public static Reason of(Refusal refusal) {
    return switch (refusal) {
      case UNAVAILABLE -> UNAVAILABLE;
      case NOT_FOUND -> NOT_FOUND;
      case ALREADY_EXISTS -> ALREADY_EXISTS;
      case OVERLOADED -> OVERLOADED;
      case TOO_LARGE -> TOO_LARGE;
      case UNKNOWN_KIND -> UNKNOWN_KIND;
      case MALFORMED -> MALFORMED;
      case START_FAILED -> START_FAILED;
      case QUARANTINED -> QUARANTINED;
      case STATE_LOST -> STATE_LOST;
    };
  }

  /** Returns this reason in the binary protocol. */
  public Status getStatus() {
    return Status.valueOf(name());
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns whether the same request may succeed a moment later. */
  public boolean isTransient() {
    return httpStatus == 503 || httpStatus == 429;
  }

  public String getDefaultMessage() {
    return defaultMessage;
  }

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
