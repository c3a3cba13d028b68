package io.kinetra.gateway.server;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One message of a {@link Topic}, which the first I/O thread that needs it writes for all. */
final class Update {
  private final Supplier<byte[]> writer;
  private byte @Nullable [] message;

  Update(Supplier<byte[]> writer) {
    this.writer = writer;
  }

  synchronized byte[] getMessage() {
    if (message == null) {
      message = writer.get();
    }
    return message;
  }
}
