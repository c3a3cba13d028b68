package io.kinetra.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.GeneratedCodeInfo;
import com.google.protobuf.DescriptorProtos.UninterpretedOption.NamePart;
import com.google.protobuf.Field;
import com.google.protobuf.ListValue;
import com.google.protobuf.Message;
import com.google.protobuf.Struct;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.Value;
import com.google.protobuf.compiler.PluginProtos;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaComparison;
import io.kinetra.core.codec.StoredValues;
import io.kinetra.core.codec.UnsupportedValueException;
import io.kinetra.core.codec.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What the codec of a generated message writes, and what it refuses without a writer's schema. */
class ProtobufValueTest {
  /** Returns the encoding that release 0.4.0 gives to a message with these bytes. */
  private static byte[] wrapMessage(ByteString message) {
    byte[] content = new WireWriter().writeBytes(message.toByteArray()).toByteArray();
    return new WireWriter()
        .writeInt(content.length)
        .writeRawBytes(content, 0, content.length)
        .toByteArray();
  }

  private static <T> T decodeMessage(Class<T> type, ByteString message) {
    return Codecs.fromBytes(Codecs.forType(type), wrapMessage(message));
  }

  private static <T> T copyMessage(Class<T> type, T message) {
    Codec<T> codec = Codecs.forType(type);
    return Codecs.fromBytes(codec, Codecs.toBytes(codec, message));
  }

  /** The innermost message has depth {@code 2 * listCount}. */
  private static Value nestInLists(Value innermost, int listCount) {
    Value value = innermost;
    for (int count = 0; count < listCount; count++) {
      value = Value.newBuilder().setListValue(ListValue.newBuilder().addValues(value)).build();
    }
    return value;
  }

  private static Struct createStruct(String key, double number) {
    return Struct.newBuilder()
        .putFields(key, Value.newBuilder().setNumberValue(number).build())
        .build();
  }

  @Test
  void writesExactlyTheDepthThatTheLibraryParses() throws IOException {
    Value deepest = nestInLists(Value.getDefaultInstance(), 50);
    Value tooDeep =
        nestInLists(Value.newBuilder().setListValue(ListValue.getDefaultInstance()).build(), 50);

    assertThat(copyMessage(Value.class, deepest)).isEqualTo(Value.parseFrom(deepest.toByteArray()));
    assertThatThrownBy(() -> Value.parseFrom(tooDeep.toByteArray())).hasMessageContaining("nest");
    assertThatThrownBy(() -> Codecs.toBytes(Codecs.forType(Value.class), tooDeep))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("deeper than 100");
  }

  @Test
  void readsADeeperMessageThatRelease040HasStored() {
    Value stored = nestInLists(Value.getDefaultInstance(), 200);

    assertThat(decodeMessage(Value.class, stored.toByteString()).toByteString())
        .isEqualTo(stored.toByteString());
  }

  @Test
  void refusesToWriteKeysThatEncodeAlikeAndReadsThoseOfEarlierReleases() {
    Struct initials =
        createStruct("\ud83d", 1).toBuilder().mergeFrom(createStruct("\ud83e", 2)).build();

    assertThatThrownBy(() -> Codecs.toBytes(Codecs.forType(Struct.class), initials))
        .hasMessageContaining("unpaired surrogates");
    assertThat(decodeMessage(Struct.class, initials.toByteString()).getFieldsMap())
        .containsOnlyKeys("?");
  }

  @Test
  void refusesToWriteAMessageWithoutARequiredField() {
    NamePart partial = NamePart.newBuilder().setNamePart("a").buildPartial();

    assertThatThrownBy(() -> Codecs.toBytes(Codecs.forType(NamePart.class), partial))
        .hasMessageContaining("is_extension");
  }

  @Test
  void writesNoUnknownFieldThatTheApplicationHasParsed() {
    UnknownFieldSet.Field number = UnknownFieldSet.Field.newBuilder().addVarint(7).build();
    UnknownFieldSet group = UnknownFieldSet.newBuilder().addField(1, number).build();
    UnknownFieldSet unknown =
        UnknownFieldSet.newBuilder()
            .addField(9, number)
            .addField(10, UnknownFieldSet.Field.newBuilder().addGroup(group).build())
            .build();
    Value parsed = Value.newBuilder().setUnknownFields(unknown).build();
    Codec<Value> codec = Codecs.forType(Value.class);

    assertThat(Codecs.toBytes(codec, nestInLists(parsed, 1)))
        .isEqualTo(Codecs.toBytes(codec, nestInLists(Value.getDefaultInstance(), 1)));
    assertThat(decodeMessage(Value.class, parsed.toByteString()))
        .isEqualTo(Value.getDefaultInstance());
  }

  @Test
  void readsAnEnumValueForWhichItsWriterHadNoConstantEither() {
    Field open = Field.newBuilder().setKindValue(99).build();

    assertThat(copyMessage(Field.class, open)).isEqualTo(open);
    assertThat(decodeMessage(Field.class, open.toByteString())).isEqualTo(open);
  }

  @Test
  void refusesAConstantThatOnlyItsWriterHas() {
    Codec<GeneratedCodeInfo.Annotation> codec = Codecs.forType(GeneratedCodeInfo.Annotation.class);
    GeneratedCodeInfo.Annotation message =
        GeneratedCodeInfo.Annotation.newBuilder()
            .setSemantic(GeneratedCodeInfo.Annotation.Semantic.ALIAS)
            .build();
    byte[] bytes = Codecs.toBytes(codec, message);
    bytes[Integer.BYTES + message.getSerializedSize()] = 3;

    assertThatThrownBy(() -> Codecs.fromBytes(codec, bytes))
        .isInstanceOf(UnsupportedValueException.class)
        .hasMessageContaining("Annotation.semantic is the constant with number=3");
  }

  @Test
  void refusesTwoMembersOfOneOneof() {
    ByteString text = Value.newBuilder().setStringValue("sword").build().toByteString();
    ByteString flag = Value.newBuilder().setBoolValue(true).build().toByteString();

    assertThatThrownBy(() -> decodeMessage(Value.class, text.concat(flag)))
        .isInstanceOf(UnsupportedValueException.class)
        .hasMessageContainingAll("string_value", "bool_value");
  }

  @Test
  void refusesOnlyEqualKeysOfAMap() {
    ByteString potions = createStruct("potion", 20).toByteString();

    assertThat(
            decodeMessage(Struct.class, potions.concat(createStruct("scroll", 7).toByteString()))
                .getFieldsCount())
        .isEqualTo(2);
    assertThatThrownBy(
            () ->
                decodeMessage(
                    Struct.class, potions.concat(createStruct("potion", 7).toByteString())))
        .isInstanceOf(UnsupportedValueException.class)
        .hasMessageContaining("Struct.fields");
  }

  static Stream<Message> listFixtureMessages() {
    return Stream.of(
        createStruct("", 0),
        PluginProtos.Version.newBuilder().setMajor(0).setSuffix("rc").build(),
        Field.newBuilder().setKind(Field.Kind.TYPE_BOOL).build(),
        GeneratedCodeInfo.newBuilder()
            .addAnnotation(GeneratedCodeInfo.Annotation.newBuilder().addPath(0).setBegin(0))
            .build());
  }

  @ParameterizedTest
  @MethodSource("listFixtureMessages")
  void agreesWithTheSchemaOfRelease040(Message message) throws IOException {
    byte[] stored = readSchemaFixture(message.getClass());
    Codec<?> codec = Codecs.forType(message.getClass());
    Schema own = ((Schema.Provider) codec).getSchema();

    assertThat(
            Stream.of(
                new SchemaComparison(Schema.fromBytes(stored), own),
                new SchemaComparison(own, Schema.fromBytes(stored))))
        .allMatch(both -> both.getConflicts().isEmpty() && both.getRestrictions().isEmpty());
    assertThat(StoredValues.isFullyReadable(wrapMessage(message.toByteString()), stored, codec))
        .isTrue();
    assertThat(decodeMessage(message.getClass(), message.toByteString())).isEqualTo(message);
  }

  @Test
  void opensARowOfRelease040WhoseUnsetEnumHasARenamedDefault() throws IOException {
    Codec<Field> codec = Codecs.forType(Field.class);
    byte[] stored = renameDefaultConstant(readSchemaFixture(Field.class));
    byte[] current = renameDefaultConstant(StoredValues.getSchema(codec));
    byte[] row = wrapMessage(Field.newBuilder().setNumber(7).build().toByteString());

    assertThat(StoredValues.findConflict(row, stored, codec)).isNull();
    assertThat(StoredValues.findConflict(row, current, codec)).contains("'UNSPECIFIED'");
  }

  private static byte[] renameDefaultConstant(byte[] encodedSchema) {
    Schema schema = Schema.fromBytes(encodedSchema);
    for (Schema.Node node : schema.nodes()) {
      node.members()
          .replaceAll(
              member ->
                  member.name().equals("TYPE_UNKNOWN")
                      ? new Schema.Member(
                          "UNSPECIFIED", member.formerName(), member.nodeIndex(), false)
                      : member);
    }
    return schema.toBytes();
  }

  private static byte[] readSchemaFixture(Class<?> type) throws IOException {
    Properties fixtures = new Properties();
    try (InputStream input =
        ProtobufValueTest.class.getResourceAsStream("/release-0.4.0/protobuf-schemas.properties")) {
      fixtures.load(input);
    }
    return HexFormat.of().parseHex(fixtures.getProperty(type.getSimpleName()));
  }
}
