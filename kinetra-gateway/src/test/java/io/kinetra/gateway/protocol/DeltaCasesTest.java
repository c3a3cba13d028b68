package io.kinetra.gateway.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.codec.DeltaCodec;
import io.kinetra.core.codec.MalformedMessageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** The server's delta codec agrees with the cases that test the clients. */
class DeltaCasesTest {
  private static JsonNode readCases(String name) throws IOException {
    JsonNode cases =
        Json.MAPPER.readTree(Path.of("../clients/conformance/frames.json").toFile()).path(name);
    assertThat(cases).as(name).isNotEmpty();
    return cases;
  }

  private static String applyEdits(JsonNode testCase) {
    HexFormat hex = HexFormat.of();
    return hex.formatHex(
        DeltaCodec.apply(
            hex.parseHex(testCase.path("base").asText()),
            hex.parseHex(testCase.path("edits").asText()),
            1_000));
  }

  @Test
  void appliesTheValidCases() throws IOException {
    for (JsonNode testCase : readCases("delta_valid")) {
      assertThat(applyEdits(testCase))
          .as("%s", testCase)
          .isEqualTo(testCase.path("result").asText());
    }
  }

  @Test
  void rejectsTheInvalidCases() throws IOException {
    for (JsonNode testCase : readCases("delta_invalid")) {
      assertThatThrownBy(() -> applyEdits(testCase), "%s", testCase)
          .isInstanceOf(MalformedMessageException.class);
    }
  }
}
