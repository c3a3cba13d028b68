package io.kinetra.core.wire;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.PairChange;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.model.SlotLists;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.Survivor;
import io.kinetra.core.model.ViewCompletion;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewRef;
import io.kinetra.core.model.ZoneChange;
import io.kinetra.core.wire.Encoded.Form;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the encoding of a record: its components in order, each by its type unless it is {@link
 * Encoded}. Numbers are unsigned varints, an enum is its ordinal (uint8), and a list follows its
 * count. The most frequent messages have code of their own, which needs no reflection.
 */
public final class Layouts {
  private static final Map<Type, Layout<?>> BASIC_LAYOUTS = new LinkedHashMap<>();

  private static final ClassValue<Layout<?>> RECORD_LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout<?> computeValue(Class<?> type) {
          Components components = new Components(type);
          return new Layout<>(components::read, components::write);
        }
      };

  static {
    addLayout(
        boolean.class, WireReader::readBoolean, (value, writer) -> writer.writeBoolean(value));
    addLayout(int.class, WireReader::readVarInt, (value, writer) -> writer.writeVarLong(value));
    addLayout(long.class, WireReader::readVarLong, (value, writer) -> writer.writeVarLong(value));
    addLayout(
        float.class,
        reader -> Float.intBitsToFloat(reader.readInt()),
        (value, writer) -> writer.writeInt(Float.floatToIntBits(value)));
    addLayout(String.class, WireReader::readString, (value, writer) -> writer.writeString(value));
    addLayout(byte[].class, WireReader::readBytes, (value, writer) -> writer.writeBytes(value));
    addLayout(IntList.class, SlotLists::read, SlotLists::write);
    addLayout(PauseSetting.class, PauseSetting::read, PauseSetting::write);
    addLayout(StoreEpoch.class, StoreEpoch::read, StoreEpoch::write);
    addLayout(ActorKey.class, ActorKey::read, ActorKey::write);
    addLayout(
        Envelope.class,
        reader -> Envelope.readWithType(new WireReader().wrap(reader.readBytes())),
        (envelope, writer) -> {
          WireWriter body = new WireWriter(0).setWireVersion(writer.getWireVersion());
          envelope.write(envelope.type().write(body));
          writer.writeBytes(body.toByteArray());
        });
    addLayout(EpochMessage.class, EpochMessage::read, ControlMessage::writeWithType);
    addLayout(MemberEntry.class, MemberEntry::read, MemberEntry::write);
    addLayout(MemberProfile.class, MemberProfile::read, MemberProfile::write);
    addLayout(MemberRecord.class, MemberRecord::read, MemberRecord::write);
    addLayout(Survivor.class, Survivor::read, Survivor::write);
    addLayout(NodeAddress.class, NodeAddress::read, NodeAddress::write);
    addLayout(
        ViewCompletion.class,
        reader -> new ViewCompletion(ViewRef.readNumber(reader), SlotLists.read(reader)),
        Layouts::write);
    addLayout(StreamStamp.class, StreamStamp::read, StreamStamp::write);
    addLayout(ViewDelta.class, ViewDelta::read, ViewDelta::write);
    addLayout(ZoneChange.class, ZoneChange::read, ZoneChange::write);
    addLayout(PairChange.class, PairChange::read, PairChange::write);
    addLayout(ViewRef.class, ViewRef::read, ViewRef::write);
    addLayout(
        LeaseMessages.Relayable.class, LeaseMessages::readRelayable, ControlMessage::writeWithType);
  }

  private Layouts() {}

  public static <T> T read(Class<T> type, WireReader reader) {
    return type.cast(RECORD_LAYOUTS.get(type).read(reader));
  }

  public static void write(Object record, WireWriter writer) {
    RECORD_LAYOUTS.get(record.getClass()).write(record, writer);
  }

  private static <T> void addLayout(
      Class<T> type, Function<WireReader, T> decoder, BiConsumer<T, WireWriter> encoder) {
    BASIC_LAYOUTS.put(type, new Layout<>(decoder, encoder));
  }

  private static Layout<?> createLayout(Type type, @Nullable Form form) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      Type element = list.getActualTypeArguments()[0];
      return form == Form.REST
          ? createLayout(element, null).toTrailingList()
          : createLayout(element, form).toList();
    }
    if (form == null) {
      return getDefaultLayout((Class<?>) type);
    }
    return switch (form) {
      case FIXED ->
          type == int.class || type == Integer.class
              ? new Layout<>(WireReader::readInt, (value, writer) -> writer.writeInt(value))
              : new Layout<>(WireReader::readLong, (value, writer) -> writer.writeLong(value));
      case BYTE ->
          new Layout<>(WireReader::readUnsignedByte, (value, writer) -> writer.writeByte(value));
      case SIGNED ->
          new Layout<>(
              WireReader::readSignedVarLong, (value, writer) -> writer.writeSignedVarLong(value));
      case SLOT -> new Layout<>(ViewRef::readSlot, (value, writer) -> writer.writeVarLong(value));
      case OPTIONAL_SLOT ->
          new Layout<Integer>(
              reader -> reader.readVarInt() - 1, (slot, writer) -> writer.writeVarLong(slot + 1L));
      case VIEW_NUMBER ->
          new Layout<>(ViewRef::readNumber, (value, writer) -> writer.writeVarLong(value));
      case TIME -> new Layout<>(Timestamps::read, Timestamps::write);
      case TIME_ROUNDED_UP -> new Layout<>(Timestamps::read, Timestamps::writeRoundedUp);
      case OPTIONAL -> createLayout(type, null).toOptional();
      case REST ->
          new Layout<byte[]>(
              reader -> reader.readRawBytes(reader.getRemaining()),
              (bytes, writer) -> writer.writeRawBytes(bytes, 0, bytes.length));
      case TRAILING -> createLayout(type, null).toTrailingByte();
      case PADDING -> new Layout<>(Padding::read, Padding::write);
    };
  }

  private static Layout<?> getDefaultLayout(Class<?> type) {
    if (type.isEnum()) {
      List<?> constants = List.of(type.getEnumConstants());
      return new Layout<Object>(
          reader -> reader.readChoice(constants),
          (constant, writer) -> writer.writeByte(constants.indexOf(constant)));
    }
    Layout<?> layout = BASIC_LAYOUTS.get(type);
    return layout != null ? layout : RECORD_LAYOUTS.get(type);
  }

  /** The components of one record type. It reads fields, since an accessor costs a JVM a class. */
  private static final class Components {
    private final Field[] fields;
    private final Layout<?>[] layouts;
    private final Constructor<?> constructor;

    Components(Class<?> type) {
      if (!type.isRecord()) {
        throw new IllegalArgumentException("type=" + type.getName() + " has no layout");
      }
      RecordComponent[] components = type.getRecordComponents();
      fields = new Field[components.length];
      layouts = new Layout<?>[components.length];
      try {
        for (int index = 0; index < components.length; index++) {
          Encoded encoded = components[index].getAnnotation(Encoded.class);
          fields[index] = type.getDeclaredField(components[index].getName());
          fields[index].setAccessible(true);
          Layout<?> layout =
              createLayout(
                  fields[index].getGenericType(), encoded == null ? null : encoded.value());
          Since since = components[index].getAnnotation(Since.class);
          if (since != null && since.value() != WireVersions.V6) {
            throw new LinkageError(
                "field=" + fields[index] + " needs a new message: TypeCode marks only version 6");
          }
          layouts[index] = since == null ? layout : layout.toAddedIn(since.value());
        }
        constructor =
            type.getConstructor(Stream.of(fields).map(Field::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("type=" + type.getName() + " is not accessible", e);
      }
    }

    Object read(WireReader reader) {
      Object[] values = new Object[layouts.length];
      for (int index = 0; index < layouts.length; index++) {
        values[index] = layouts[index].read(reader);
      }
      try {
        return constructor.newInstance(values);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("constructor=" + constructor + " failed", e);
      }
    }

    void write(Object record, WireWriter writer) {
      try {
        for (int index = 0; index < layouts.length; index++) {
          layouts[index].write(fields[index].get(record), writer);
        }
      } catch (IllegalAccessException e) {
        throw new LinkageError("record=" + record + " is not accessible", e);
      }
    }
  }
}
