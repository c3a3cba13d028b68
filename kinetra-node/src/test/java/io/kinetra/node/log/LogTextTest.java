package io.kinetra.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogTextTest {
  @Test
  void keepsANameOnOneLineAndFreeOfTerminalControls() {
    assertThat(LogText.quote("é\"\\\n\u001b[2J\u202e"))
        .isEqualTo("\"é\\\"\\\\\\u000a\\u001b[2J\\u202e\"");
  }

  @Test
  void indentsEveryLineOfAnExceptionMessage() {
    String text =
        LogText.formatStackTrace(new IllegalStateException("a\nWARN forged\rWARN forged"));
    assertThat(text.lines().skip(1)).isNotEmpty().allMatch(line -> line.startsWith("\t"));
  }
}
