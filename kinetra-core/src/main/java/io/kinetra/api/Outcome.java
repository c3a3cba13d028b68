package io.kinetra.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The end of a request: a reply, a refusal, or no knowledge of whether it was handled. */
public sealed interface Outcome<T> {
  /**
   * The request was handled.
   *
   * @param host the {@code host:port} of the node that handled it
   * @param fencingToken the token of the activation that handled it, or 0 for an effect
   */
  record Ok<T>(T value, String host, long fencingToken) implements Outcome<T> {}

  /**
   * The request was certainly not handled, so it is safe to repeat.
   *
   * @param detail an explanation for logs, or empty; refusals with the same reason are equal
   */
  record Refused<T>(Refusal reason, String detail) implements Outcome<T> {
    public Refused {
      Objects.requireNonNull(reason, "reason");
    }

    public Refused(Refusal reason) {
      this(reason, "");
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Refused<?> refused && refused.reason == reason;
    }

    @Override
    public int hashCode() {
      return reason.name().hashCode();
    }

    @Override
    public String toString() {
      return "Refused[reason=" + reason + (detail.isEmpty() ? "" : ", detail=" + detail) + "]";
    }
  }

  /**
   * The request may or may not have been handled.
   *
   * @param isFailure whether the actor or effect received it and failed, as {@code cause} says;
   *     otherwise no answer came
   */
  record Unknown<T>(String cause, boolean isFailure) implements Outcome<T> {
    /** Begins the cause if a durable actor has handled the request, and its write is overdue. */
    public static final String STORE_FAILURE_PREFIX = "the change is not saved yet: ";

    public Unknown(String cause) {
      this(cause, false);
    }
  }
}
