package io.kinetra.node.witness;

import io.kinetra.node.process.JvmLauncher;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The pipe to the script {@code exit-witness}, which takes the end of its input for the end of this
 * process. So the pipe is never closed, must stay reachable while its reader lives, and is no
 * channel, which an interrupt would close.
 */
final class WitnessPipe {
  /** Names the FIFO of a witness in another container, which replaces the child process. */
  static final String FIFO_PROPERTY = "kinetra.witness_fifo";

  private static final String SCRIPT_NAME = "exit-witness";

  private @Nullable Process child;
  private @Nullable OutputStream output;

  /** Returns whether the witness may lack the last line, as a restarted one does. */
  boolean needsRepeat() {
    return child == null || !child.isAlive();
  }

  /** Replaces the line that the witness holds, and first starts one if necessary. It can block. */
  void writeLine(String line) throws IOException {
    if (output == null || (child != null && !child.isAlive())) {
      String fifo = System.getProperty(FIFO_PROPERTY);
      output = fifo == null ? startChild() : openFifo(Path.of(fifo));
    }
    output.write((line + "\n").getBytes(StandardCharsets.US_ASCII));
    output.flush();
  }

  private OutputStream startChild() throws IOException {
    // In a session of its own, the witness outlives a signal to this process's group.
    List<String> command = new ArrayList<>(JvmLauncher.findUtility("setsid"));
    command.addAll(List.of("bash", "-c", readScript(), SCRIPT_NAME));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(new File(File.separator))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().keySet().retainAll(List.of("PATH"));
    builder.environment().put("NODE_PID", Long.toString(ProcessHandle.current().pid()));
    child = builder.start();
    return child.getOutputStream();
  }

  private static OutputStream openFifo(Path fifo) throws IOException {
    if (!Files.readAttributes(fifo, BasicFileAttributes.class).isOther()) {
      throw new IOException(FIFO_PROPERTY + "=" + fifo + " must name a FIFO");
    }
    return new FileOutputStream(fifo.toFile());
  }

  private static String readScript() throws IOException {
    try (InputStream input =
        Objects.requireNonNull(WitnessPipe.class.getResourceAsStream(SCRIPT_NAME))) {
      return new String(input.readAllBytes(), StandardCharsets.US_ASCII)
          .lines()
          .map(String::strip)
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .collect(Collectors.joining("\n"));
    }
  }
}
