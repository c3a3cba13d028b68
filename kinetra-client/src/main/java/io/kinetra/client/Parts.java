package io.kinetra.client;

import io.kinetra.protocol.Frame;
import io.kinetra.protocol.MalformedFrameException;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/** The leading bytes of the next body or WebSocket message. */
final class Parts {
  private @Nullable ByteArrayOutputStream buffer;

  void addBytes(byte[] bytes) {
    if (buffer == null) {
      buffer = new ByteArrayOutputStream();
    }
    appendBytes(buffer, bytes);
  }

  /** Returns the leading bytes followed by {@code lastBytes}, and forgets them. */
  byte[] takeAll(byte[] lastBytes) {
    ByteArrayOutputStream leadingBytes = buffer;
    if (leadingBytes == null) {
      return lastBytes;
    }
    clear();
    appendBytes(leadingBytes, lastBytes);
    return leadingBytes.toByteArray();
  }

  void clear() {
    buffer = null;
  }

  private static void appendBytes(ByteArrayOutputStream output, byte[] bytes) {
    if (bytes.length > Frame.MAX_BODY_LENGTH - output.size()) {
      throw new MalformedFrameException("parts exceed " + Frame.MAX_BODY_LENGTH + " bytes");
    }
    output.writeBytes(bytes);
  }
}
