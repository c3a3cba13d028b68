package io.kinetra.independent;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.DeadLetter;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** One line per actor event. Writes are unbuffered, so that SIGKILL loses none. */
final class ActorLog {
  private final OutputStream output;

  /** Opens the file {@code prefix-PID.tsv}. */
  ActorLog(String prefix) {
    try {
      output = new FileOutputStream(prefix + "-" + ProcessHandle.current().pid() + ".tsv", true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The time is the machine's monotonic clock, which the clients read too. */
  void append(ActorContext<?, ?> context, String type, long count, Object detail) {
    appendLine(
        context.getNodeAddress(),
        context.getSelf().toString(),
        context.getFencingToken(),
        type,
        count,
        detail);
  }

  /** The line has {@code senderId} in the column of the token. */
  void appendDeadLetter(ActorSystem system, DeadLetter letter, long senderId, long id) {
    appendLine(
        system.getNodeAddress(),
        letter.kindName() + "/" + letter.getName(),
        senderId,
        "drop",
        id,
        letter.reason() + " " + letter.detail().replaceAll("\\s", " "));
  }

  /** Names the gateway thread that has read the request {@code id}. */
  void appendThread(long id) {
    appendLine("", "", 0, "read", id, Thread.currentThread().getId());
  }

  private void appendLine(
      String address, String actor, long token, String type, long count, Object detail) {
    String line =
        String.join(
            "\t",
            Long.toString(System.nanoTime()),
            address,
            actor,
            Long.toString(token),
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
