package io.kinetra.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The decoders and encoders against the conformance cases, and against mutations of those. */
class FramesTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final HexFormat HEX = HexFormat.of();
  private static final int MUTATION_COUNT = 100_000;

  private static JsonNode readCases(String name) throws IOException {
    JsonNode cases =
        MAPPER.readTree(Path.of("../clients/conformance/frames.json").toFile()).path(name);
    assertThat(cases).as(name).isNotEmpty();
    return cases;
  }

  private static byte[] getMessage(JsonNode testCase) {
    return HEX.parseHex(testCase.path("hex").asText());
  }

  private static Frame[] decodeFrames(String sender, byte[] message) {
    List<Frame> frames = new ArrayList<>();
    for (FrameInput input = new FrameInput(message); input.hasFrame(); ) {
      frames.add(sender.equals("client") ? input.readClientFrame() : input.readGatewayFrame());
    }
    return frames.stream().filter(Objects::nonNull).toArray(Frame[]::new);
  }

  private static JsonNode describeFrames(Frame[] frames) throws Exception {
    ArrayNode descriptions = MAPPER.createArrayNode();
    for (Frame frame : frames) {
      ObjectNode description =
          descriptions
              .addObject()
              .put("type", frame.getClass().getSimpleName().toUpperCase(Locale.ROOT));
      for (RecordComponent component : frame.getClass().getRecordComponents()) {
        String name = component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
        Object value = component.getAccessor().invoke(frame);
        description.putPOJO(
            name, name.equals("fencing_token") ? value.toString() : describeValue(value));
      }
    }
    return MAPPER.readTree(MAPPER.writeValueAsString(descriptions));
  }

  private static Object describeValue(Object value) {
    if (value instanceof Enum<?> choice) {
      return value instanceof Status status ? status.getCode() : choice.ordinal();
    }
    return value instanceof byte[] bytes ? HEX.formatHex(bytes) : value;
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "gateway"})
  void decodesAndEncodesTheValidCases(String sender) throws Exception {
    for (JsonNode testCase : readCases(sender + "_valid")) {
      Frame[] frames = decodeFrames(sender, getMessage(testCase));

      assertThat(describeFrames(frames)).isEqualTo(testCase.path("frames"));
      if (!testCase.has("is_decode_only")) {
        assertThat(FrameOutput.encodeFrames(frames))
            .as("%s", testCase)
            .isEqualTo(getMessage(testCase));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "gateway"})
  void rejectsTheInvalidCases(String sender) throws IOException {
    for (JsonNode testCase : readCases(sender + "_invalid")) {
      assertThatThrownBy(() -> decodeFrames(sender, getMessage(testCase)), "%s", testCase)
          .isInstanceOf(MalformedFrameException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "gateway"})
  void rejectsAMutationOrDecodesItToFramesThatAreNoLonger(String sender) throws IOException {
    JsonNode cases = readCases(sender + "_valid");
    SplittableRandom random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int index = 0; index < MUTATION_COUNT; index++) {
      byte[] message = mutateMessage(getMessage(cases.get(random.nextInt(cases.size()))), random);
      try {
        byte[] encoded = FrameOutput.encodeFrames(decodeFrames(sender, message));
        assertThat(encoded.length).isLessThanOrEqualTo(message.length);
        assertThat(FrameOutput.encodeFrames(decodeFrames(sender, encoded))).isEqualTo(encoded);
        acceptedCount++;
      } catch (MalformedFrameException e) {
        assertThat(e.getMessage()).isNotEmpty();
      }
    }
    assertThat(acceptedCount).isBetween(MUTATION_COUNT / 20, MUTATION_COUNT * 19 / 20);
  }

  private static byte[] mutateMessage(byte[] message, SplittableRandom random) {
    byte[] mutated =
        Arrays.copyOf(
            message,
            random.nextInt(4) == 0 ? 1 + random.nextInt(message.length + 4) : message.length);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      mutated[random.nextInt(mutated.length)] =
          (byte) random.nextInt(random.nextBoolean() ? 256 : 12);
    }
    return mutated;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 126, 127, 254, 255, 16_382, 16_383, 2_097_151})
  void encodesEachSizeOfTheLengthPrefix(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    Frame[] frames = {
      new GatewayFrame.Renew(), new GatewayFrame.Part(1, bytes), new GatewayFrame.Ping(2)
    };

    assertThat(decodeFrames("gateway", FrameOutput.encodeFrames(frames)))
        .usingRecursiveComparison()
        .isEqualTo(frames);
  }

  @Test
  void keepsTheClassOfAStatusFromALaterRelease() {
    assertThat(Status.fromCode(15)).isEqualTo(Status.UNKNOWN);
    assertThat(Status.fromCode(99).isRefusal()).isTrue();
  }
}
