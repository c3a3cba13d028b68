package io.kinetra.client;

import io.kinetra.protocol.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** An outcome before its codec has run. {@code body} is a message unless the status is OK. */
record RawOutcome(Status status, long fencingToken, byte[] body) {
  static RawOutcome createUnknown(String message) {
    return new RawOutcome(Status.UNKNOWN, 0, message.getBytes(StandardCharsets.UTF_8));
  }

  static RawOutcome createRefusal(Status status, String message) {
    return new RawOutcome(
        status.isRefusal() ? status : Status.REFUSED, 0, message.getBytes(StandardCharsets.UTF_8));
  }

  String getMessage() {
    return new String(body, StandardCharsets.UTF_8);
  }

  <T> Outcome.Refused<T> toRefused() {
    return new Outcome.Refused<>(status, getMessage());
  }

  /** Applies {@code decoder} if the message was handled. */
  <T> Outcome<T> toOutcome(BodyCodec.Converter<RawOutcome, T> decoder) {
    if (status != Status.OK && status != Status.OK_WITHOUT_REPLY) {
      return status.isRefusal() ? toRefused() : new Outcome.Unknown<>(getMessage());
    }
    try {
      return new Outcome.Ok<>(decoder.convert(this), fencingToken);
    } catch (IOException | RuntimeException e) {
      return new Outcome.Unknown<>("the message was handled, but its reply is invalid: " + e);
    }
  }
}
