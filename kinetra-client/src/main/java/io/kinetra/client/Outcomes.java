package io.kinetra.client;

import io.kinetra.protocol.Status;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Makes the results that need no gateway, and reports those that nobody handles. */
final class Outcomes {
  static final System.Logger LOGGER = System.getLogger("io.kinetra.client");

  /** Keeps a frame's names within the 16 KiB by which a message may exceed its body. */
  private static final int MAX_NAME_LENGTH = 2_000;

  private Outcomes() {}

  static void logRefusal(String subject, Outcome.Refused<?> refusal) {
    LOGGER.log(System.Logger.Level.WARNING, subject + " has ended with " + refusal);
  }

  /** Refuses names for which a gateway would end the connection, or which UTF-8 would change. */
  static @Nullable RawOutcome checkNames(String... names) {
    for (String name : names) {
      if (name.length() > MAX_NAME_LENGTH) {
        return RawOutcome.createRefusal(
            Status.MALFORMED, "a name exceeds " + MAX_NAME_LENGTH + " characters");
      }
      if (!new String(name.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8).equals(name)) {
        return RawOutcome.createRefusal(Status.MALFORMED, "a name has an unpaired surrogate");
      }
    }
    return null;
  }

  static @Nullable RawOutcome checkBodySize(byte[] body, long maxSize) {
    return body.length <= maxSize
        ? null
        : RawOutcome.createRefusal(
            Status.TOO_LARGE,
            "the body has " + body.length + " bytes, and the limit is " + maxSize);
  }
}
