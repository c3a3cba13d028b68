package io.kinetra.api;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.ScalarFormat;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.ValueFormats;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.function.Supplier;

/** The codec that {@link Codecs#forType} derives from a class. */
final class DerivedCodec<T> implements Codec<T>, ValueFormats.Provider {
  private final ValueFormats formats;
  private final Schema schema;
  private final byte[] encodedSchema;

  DerivedCodec(Class<T> type, Supplier<List<ActorKind<?, ?>>> kinds) {
    ScalarFormat<?> refFormat =
        new ScalarFormat<>(
            Schema.Kind.ACTOR_REF,
            ActorRef.class,
            (writer, ref) -> writeRef(ref, writer, kinds),
            reader -> readRef(reader, kinds),
            null);
    formats = new ValueFormats(type, List.of(refFormat), DerivedCodec::getFormerName);
    schema = formats.getSchema();
    encodedSchema = schema.toBytes();
  }

  @Override
  public void encode(T value, WireWriter writer) {
    CodecInterceptor.encode(this, value, writer);
  }

  @Override
  @SuppressWarnings("unchecked") // The format was derived from Class<T>.
  public T decode(WireReader reader) {
    return (T) CodecInterceptor.decode(this, reader);
  }

  @Override
  public ValueFormats getFormats() {
    return formats;
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  public byte[] getEncodedSchema() {
    return encodedSchema;
  }

  private static String getFormerName(RecordComponent component) {
    RenamedFrom annotation = component.getAnnotation(RenamedFrom.class);
    return annotation == null ? "" : annotation.value();
  }

  private static void writeRef(
      ActorRef<?, ?> ref, WireWriter writer, Supplier<List<ActorKind<?, ?>>> kinds) {
    int kindId = ref.key().getKindId();
    getKind(kindId, kinds);
    writer.writeInt(kindId).writeVarLong(ref.pinnedToken()).writeString(ref.getName());
  }

  private static ActorRef<?, ?> readRef(WireReader reader, Supplier<List<ActorKind<?, ?>>> kinds) {
    ActorKind<?, ?> kind = getKind(reader.readInt(), kinds);
    long pinnedToken = reader.readVarLong();
    try {
      return kind.getRef(reader.readString()).pinTo(pinnedToken);
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException("an ActorRef has an invalid name: " + e.getMessage());
    }
  }

  private static ActorKind<?, ?> getKind(int kindId, Supplier<List<ActorKind<?, ?>>> kinds) {
    for (ActorKind<?, ?> kind : kinds.get()) {
      if (ActorKey.computeKindId(kind.name()) == kindId) {
        return kind;
      }
    }
    throw new MalformedMessageException(
        "an ActorRef has kindId="
            + kindId
            + ", which was not passed to Codecs.forType(type, kinds)");
  }
}
