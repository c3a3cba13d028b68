package io.kinetra.protocol;

/** How a request, an input, a channel or a connection has ended. */
public enum Status {
  OK(0),
  /** The input was applied, but its reply is not available. */
  OK_WITHOUT_REPLY(1),
  UNKNOWN(2),
  /** The actor no longer has the channel's session. */
  SESSION_ENDED(3),
  UNAVAILABLE(16),
  NOT_FOUND(17),
  ALREADY_EXISTS(18),
  OVERLOADED(19),
  TOO_LARGE(20),
  UNKNOWN_KIND(21),
  MALFORMED(22),
  START_FAILED(23),
  UNAUTHENTICATED(24),
  FORBIDDEN(25),
  UNKNOWN_METHOD(26),
  RATE_LIMITED(27),
  INTERNAL_ERROR(28),
  QUARANTINED(29),
  EXPIRED(30),
  STATE_LOST(31),
  SUPERSEDED(32),
  /** Stands for each code from 16 on that this release does not know. */
  REFUSED(255);

  private static final Status[] VALUES = values();

  private final int code;

  Status(int code) {
    this.code = code;
  }

  /** Returns the status of {@code code}; one that a later release adds keeps its class. */
  public static Status fromCode(int code) {
    for (Status status : VALUES) {
      if (status.code == code) {
        return status;
      }
    }
    return code < UNAVAILABLE.code ? UNKNOWN : REFUSED;
  }

  public int getCode() {
    return code;
  }

  /** Returns whether the message was certainly not handled. */
  public boolean isRefusal() {
    return code >= UNAVAILABLE.code;
  }
}
