package io.kinetra.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ClosedPipeTest {
  @Test
  void letsACommandSeeThatNobodyReadsItsOutput() throws IOException {
    OutputStream pipe = OutputStream.nullOutputStream();
    PrintWriter writer =
        KinetraCommand.createWriter(new PrintStream(pipe, false, StandardCharsets.UTF_8));
    assertThat(writer.append("first").checkError()).isFalse();

    pipe.close();

    assertThat(writer.append("second").checkError()).isTrue();
  }
}
