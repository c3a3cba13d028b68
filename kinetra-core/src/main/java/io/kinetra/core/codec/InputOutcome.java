package io.kinetra.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * How a numbered input has ended.
 *
 * @param reason the name of a refusal's reason, and otherwise empty
 * @param body the encoded reply, or a message in UTF-8
 */
public record InputOutcome(Type type, String reason, byte[] body) {
  /** Checkpoints store the index. */
  public enum Type {
    /** The handler has run, and no reply is available. */
    APPLIED,
    REPLIED,
    REFUSED,
    UNKNOWN
  }

  public static final InputOutcome APPLIED = new InputOutcome(Type.APPLIED, "", new byte[0]);
  public static final InputOutcome EXPIRED = createRefusal("EXPIRED", "");

  private static final List<Type> TYPES = List.of(Type.values());

  public static InputOutcome createRefusal(String reason, String message) {
    return new InputOutcome(Type.REFUSED, reason, message.getBytes(StandardCharsets.UTF_8));
  }

  public static InputOutcome createUnknown(String cause) {
    return new InputOutcome(Type.UNKNOWN, "", cause.getBytes(StandardCharsets.UTF_8));
  }

  public static InputOutcome read(WireReader reader) {
    Type type = reader.readChoice(TYPES);
    return type == Type.APPLIED
        ? APPLIED
        : new InputOutcome(type, reader.readString(), reader.readBytes());
  }

  public WireWriter write(WireWriter writer) {
    writer.writeByte(type.ordinal());
    return type == Type.APPLIED ? writer : writer.writeString(reason).writeBytes(body);
  }

  /** Returns the body of a refusal or an unknown outcome. */
  public String getMessage() {
    return new String(body, StandardCharsets.UTF_8);
  }

  public boolean isSameAs(InputOutcome other) {
    return type == other.type && reason.equals(other.reason) && Arrays.equals(body, other.body);
  }
}
