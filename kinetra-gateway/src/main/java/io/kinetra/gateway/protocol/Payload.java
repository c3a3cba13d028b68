package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;

/** The body of a call, which is parsed once its method, and so its type, is known. */
public final class Payload {
  static final Payload EMPTY = new Payload(new byte[0], 0, 0);

  private static final ObjectReader STRING_READER = Json.MAPPER.readerFor(String.class);

  private final byte[] buffer;
  private final int offset;
  private final int length;

  /** Whether a route's own bytes are in it as a JSON string in Base64. */
  private final boolean isJson;

  /** Wraps a range of {@code buffer} without copying it. */
  public Payload(byte[] buffer, int offset, int length) {
    this(buffer, offset, length, /* isJson= */ false);
  }

  public Payload(byte[] buffer, int offset, int length, boolean isJson) {
    this.isJson = isJson;
    this.buffer = buffer;
    this.offset = offset;
    this.length = length;
  }

  /** Returns a route's own bytes, or throws a {@link RefusedException}. */
  public byte[] copyBytes() {
    if (!isJson || length == 0) {
      return Arrays.copyOfRange(buffer, offset, offset + length);
    }
    try {
      return Base64.getDecoder().decode((String) read(STRING_READER));
    } catch (RefusedException | IllegalArgumentException e) {
      throw new RefusedException(
          Reason.MALFORMED,
          "this method requires a JSON string in Base64, or over HTTP the Content-Type application/octet-stream");
    }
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
