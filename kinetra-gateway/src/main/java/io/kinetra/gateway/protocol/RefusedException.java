package io.kinetra.gateway.protocol;

/**
 * Refuses a client's request. It is expected input, so it has no stack; the client sees its
 * message.
 */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_MESSAGE_LENGTH = 500;

  private final Reason reason;

  /** Creates a refusal; a long {@code message} is truncated. */
  public RefusedException(Reason reason, String message) {
    super(message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)), null, false, false);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  public Result.Refused toResult() {
    return new Result.Refused(reason, String.valueOf(getMessage()));
  }
}
