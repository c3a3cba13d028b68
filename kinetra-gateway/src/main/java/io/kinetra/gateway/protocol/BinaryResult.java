package io.kinetra.gateway.protocol;

import io.kinetra.protocol.Status;
import java.nio.charset.StandardCharsets;

/** A {@link Result} as the fields of a binary frame. */
public record BinaryResult(Status status, long fencingToken, byte[] body) {
  /** Throws if the reply cannot be written. */
  public static BinaryResult encode(Result result) {
    if (result instanceof Result.Ok ok) {
      return new BinaryResult(
          Status.OK,
          ok.fencingToken(),
          ok.value() == null ? new byte[0] : MessageWriter.writeBody(ok.value()));
    }
    return result instanceof Result.Refused refused
        ? new BinaryResult(
            refused.reason().getStatus(), 0, refused.message().getBytes(StandardCharsets.UTF_8))
        : new BinaryResult(
            Status.UNKNOWN,
            0,
            ((Result.Unknown) result).message().getBytes(StandardCharsets.UTF_8));
  }
}
