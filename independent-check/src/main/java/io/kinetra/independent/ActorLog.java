package io.kinetra.independent;

import io.kinetra.api.ActorContext;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** One line per actor event. Writes are unbuffered, so that SIGKILL loses none. */
final class ActorLog {
  private final OutputStream output;

  ActorLog() {
    try {
      output = new FileOutputStream("actors-" + ProcessHandle.current().pid() + ".tsv", true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The time is the machine's monotonic clock, which the clients read too. */
  void append(ActorContext<?, ?> context, String type, long count, Object detail) {
    String line =
        String.join(
            "\t",
            Long.toString(System.nanoTime()),
            context.getNodeAddress(),
            context.getSelf().toString(),
            Long.toString(context.getFencingToken()),
            type,
            Long.toString(count),
            detail + "\n");
    try {
      output.write(line.getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
