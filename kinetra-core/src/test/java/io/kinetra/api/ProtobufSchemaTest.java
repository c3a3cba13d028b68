package io.kinetra.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Duration;
import com.google.protobuf.Empty;
import com.google.protobuf.Field;
import com.google.protobuf.Int64Value;
import com.google.protobuf.ListValue;
import com.google.protobuf.Timestamp;
import com.google.protobuf.Type;
import com.google.protobuf.UInt64Value;
import com.google.protobuf.Value;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaComparison;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.WireReader;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Protobuf's own messages, and edited copies of their schemas, stand for two releases. */
class ProtobufSchemaTest {
  private static final Type TYPE =
      Type.newBuilder()
          .setName("wallet")
          .addFields(Field.newBuilder().setKind(Field.Kind.TYPE_BOOL).setNumber(-7).setPacked(true))
          .build();

  private static Schema getSchema(Class<?> type) {
    return Schema.fromBytes(((Schema.Provider) Codecs.forType(type)).getEncodedSchema());
  }

  private static SchemaComparison compare(Class<?> writer, Class<?> reader) {
    return new SchemaComparison(getSchema(writer), getSchema(reader));
  }

  /** Compares {@link Type} with a release in which {@code editor} replaces or removes a member. */
  private static SchemaComparison compareWithEdit(
      String name, UnaryOperator<Schema.Member> editor) {
    Schema edited = getSchema(Type.class);
    for (Schema.Node node : edited.nodes()) {
      node.members()
          .replaceAll(member -> member.name().equals(name) ? editor.apply(member) : member);
      node.members().remove(null);
    }
    return new SchemaComparison(getSchema(Type.class), edited);
  }

  private static <T> String findLoss(Class<T> type, T value, SchemaComparison comparison) {
    byte[] bytes = Codecs.toBytes(Codecs.forType(type), value);
    return new UnknownComponents(new WireReader().wrap(bytes), comparison).getNestedPath();
  }

  @Test
  void refusesAFieldWithAnotherNameTypeOrNumber() {
    assertThat(compare(Int64Value.class, Timestamp.class).getConflicts())
        .singleElement()
        .asString()
        .contains("'value' (1 int64) and read as 'seconds' (1 int64)");
    assertThat(compare(Int64Value.class, UInt64Value.class).getConflicts())
        .singleElement()
        .asString()
        .contains("(1 uint64)");
    SchemaComparison renumbered =
        compareWithEdit(
            "packed", member -> new Schema.Member("packed", "99 bool", member.nodeIndex(), false));
    assertThat(renumbered.getConflicts()).singleElement().asString().contains("message.fields");
    assertThatThrownBy(() -> findLoss(Type.class, TYPE, renumbered))
        .isInstanceOf(IncompatibleSchemaException.class);
  }

  @Test
  void acceptsARenamedMessageANewFieldAndARecursiveType() {
    Value nested =
        Value.newBuilder()
            .setListValue(ListValue.newBuilder().addValues(Value.newBuilder().setNumberValue(1)))
            .build();

    assertThat(compare(Timestamp.class, Duration.class).getConflicts()).isEmpty();
    assertThat(compare(Empty.class, Timestamp.class).getConflicts()).isEmpty();
    assertThat(findLoss(Value.class, nested, compare(Value.class, Value.class))).isNull();
  }

  @Test
  void findsOnlyTheSetFieldsThatARollbackWouldLose() {
    SchemaComparison withoutPacked = compareWithEdit("packed", member -> null);

    assertThat(withoutPacked.getUnknownNestedPaths())
        .containsExactly("value.message.fields.packed");
    assertThat(findLoss(Type.class, TYPE, withoutPacked)).isEqualTo("state.message.fields.packed");
    assertThat(findLoss(Type.class, TYPE, compareWithEdit("typeUrl", member -> null))).isNull();
  }

  @Test
  void discardsAnUnknownFieldSoThatNoRewriteSavesItWithoutItsSchema() {
    byte[] bytes =
        Codecs.toBytes(Codecs.forType(Timestamp.class), Timestamp.newBuilder().setNanos(7).build());

    assertThat(Codecs.fromBytes(Codecs.forType(Empty.class), bytes).toByteArray()).isEmpty();
  }

  @Test
  void refusesOnlyAValueWithAnUnknownConstant() {
    assertThat(findLoss(Type.class, TYPE, compareWithEdit("TYPE_BYTES", member -> null))).isNull();
    assertThatThrownBy(
            () -> findLoss(Type.class, TYPE, compareWithEdit("TYPE_BOOL", member -> null)))
        .hasMessage("state.message.fields.kind is TYPE_BOOL, which this release does not have");
  }
}
