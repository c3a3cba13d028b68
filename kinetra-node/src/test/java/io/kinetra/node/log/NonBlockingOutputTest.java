package io.kinetra.node.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NonBlockingOutputTest {
  @Test
  void keepsOrCountsEveryLineWhileNobodyReads() throws Exception {
    Pipe pipe = Pipe.open();
    NonBlockingOutput output =
        NonBlockingOutput.start(
            new PrintStream(Channels.newOutputStream(pipe.sink()), false, UTF_8));
    PrintStream log = new PrintStream(output, true, UTF_8);
    String text = "x".repeat(10_000);
    int lineCount = 3 * NonBlockingOutput.CAPACITY_BYTES / text.length();

    IntStream.range(0, lineCount).forEach(index -> log.println(text));
    output.awaitWritten();

    try (BufferedReader reader = new BufferedReader(Channels.newReader(pipe.source(), UTF_8))) {
      int keptCount = 0;
      int droppedCount = 0;
      while (keptCount + droppedCount < lineCount) {
        String line = reader.readLine();
        keptCount += line.equals(text) ? 1 : 0;
        droppedCount += line.startsWith("Dropped") ? Integer.parseInt(line.split(" ")[1]) : 0;
      }
      assertThat(keptCount).isGreaterThan(lineCount / 4);
      assertThat(droppedCount).isPositive();
    }
  }
}
