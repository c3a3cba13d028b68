package io.kinetra.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The delta decoder against the conformance cases, and against random edits. */
class DeltaTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final int MAX_LENGTH = 200;
  private static final int RUN_COUNT = 200_000;

  private static JsonNode readCases(String name) throws IOException {
    JsonNode cases =
        new ObjectMapper()
            .readTree(Path.of("../clients/conformance/frames.json").toFile())
            .path(name);
    assertThat(cases).as(name).isNotEmpty();
    return cases;
  }

  private static String applyCase(JsonNode testCase, int maxLength) {
    byte[] base = HEX.parseHex(testCase.path("base").asText());
    byte[] edits = HEX.parseHex(testCase.path("edits").asText());
    return HEX.formatHex(Delta.applyEdits(base, edits, maxLength));
  }

  @Test
  void appliesTheValidCasesUpToTheLimit() throws IOException {
    for (JsonNode testCase : readCases("delta_valid")) {
      String expected = testCase.path("result").asText();
      assertThat(applyCase(testCase, expected.length() / 2)).as("%s", testCase).isEqualTo(expected);
      assertThatThrownBy(() -> applyCase(testCase, expected.length() / 2 - 1), "%s", testCase)
          .isInstanceOf(MalformedFrameException.class);
    }
  }

  @Test
  void rejectsTheInvalidCases() throws IOException {
    for (JsonNode testCase : readCases("delta_invalid")) {
      assertThatThrownBy(() -> applyCase(testCase, MAX_LENGTH), "%s", testCase)
          .isInstanceOf(MalformedFrameException.class);
    }
  }

  @Test
  void rejectsRandomEditsOrStaysWithinTheLimit() {
    SplittableRandom random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int run = 0; run < RUN_COUNT; run++) {
      byte[] edits = new byte[1 + random.nextInt(12)];
      for (int index = 0; index < edits.length; index++) {
        edits[index] = (byte) random.nextInt(random.nextInt(4) == 0 ? 256 : 32);
      }
      try {
        byte[] result = Delta.applyEdits(new byte[random.nextInt(MAX_LENGTH)], edits, MAX_LENGTH);
        assertThat(result.length).isLessThanOrEqualTo(MAX_LENGTH);
        acceptedCount++;
      } catch (MalformedFrameException e) {
        assertThat(e.getMessage()).isNotEmpty();
      }
    }
    assertThat(acceptedCount).isBetween(RUN_COUNT / 20, RUN_COUNT * 19 / 20);
  }
}
