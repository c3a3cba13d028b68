package io.kinetra.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Api;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Method;
import com.google.protobuf.TextFormat;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** The repeated field with number 2 has become a map, and its keys have the byte of a '?'. */
class ProtobufMapKeyTest {
  private static final String MAP_TYPE =
      """
      name: "levels.proto" syntax: "proto3"
      message_type {
        name: "Levels"
        field { name: "scores" number: 2 label: LABEL_REPEATED type_name: "ScoresEntry" }
        nested_type {
          name: "ScoresEntry" options { map_entry: true }
          field { name: "key" number: 1 type: KEY_TYPE }
          field { name: "value" number: 2 type: TYPE_INT32 }
        }
      }
      """;

  private static byte[] encodeElements(String firstKey, String secondKey) throws Exception {
    Api message =
        Api.newBuilder()
            .addMethods(Method.newBuilder().setName(firstKey))
            .addMethods(Method.newBuilder().setName(secondKey))
            .build();
    ProtobufEncoding<Api> encoding = new ProtobufEncoding<>(Api.class);
    byte[] bytes = encoding.encodeMessage(message);
    assertThat(encoding.decodeMessage(bytes)).isEqualTo(message);
    return bytes;
  }

  private static ProtobufScan scanAsMap(String keyType, byte[] bytes) throws Exception {
    FileDescriptorProto file =
        TextFormat.parse(MAP_TYPE.replace("KEY_TYPE", keyType), FileDescriptorProto.class);
    Object type = FileDescriptor.buildFrom(file, new FileDescriptor[0]).getMessageTypes().get(0);
    return new ProtobufScan(ProtobufLayout.of(type), bytes, 2, /* isDecoding= */ true);
  }

  @Test
  void refusesEqualTextKeys() throws Exception {
    byte[] bytes = encodeElements("why?", "why?");

    assertThatThrownBy(() -> scanAsMap("TYPE_STRING", bytes))
        .hasMessageContaining("two entries with one key");
  }

  @Test
  void readsDifferentTextKeys() throws Exception {
    byte[] bytes = encodeElements("why?", "how?");

    assertThatCode(() -> scanAsMap("TYPE_STRING", bytes)).doesNotThrowAnyException();
  }

  @Test
  void refusesEqualIntegerKeysAlsoFromRelease040() {
    byte[] twoEntriesWithKey63 = HexFormat.of().parseHex("1204083f1001" + "1204083f1002");

    assertThatThrownBy(() -> scanAsMap("TYPE_INT32", twoEntriesWithKey63))
        .hasMessageContaining("two entries with one key");
  }
}
