package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.util.Arrays;

/** The body of a call, which is parsed once its method, and so its type, is known. */
public final class Payload {
  static final Payload EMPTY = new Payload(new byte[0], 0, 0);

  private final byte[] buffer;
  private final int offset;
  private final int length;

  /** Wraps a range of {@code buffer} without copying it. */
  public Payload(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.offset = offset;
    this.length = length;
  }

  public byte[] copyBytes() {
    return Arrays.copyOfRange(buffer, offset, offset + length);
  }

  /** Returns the value, or throws a {@link RefusedException}. */
  public Object read(ObjectReader reader) {
    try {
      Object value = length == 0 ? null : reader.readValue(buffer, offset, length);
      if (value == null) {
        throw new RefusedException(Reason.MALFORMED, "this method requires a JSON body");
      }
      return value;
    } catch (IOException e) {
      throw JsonErrors.convertFailure(e);
    }
  }
}
