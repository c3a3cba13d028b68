package io.kinetra.system;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumValueDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Label;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Type;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.kinetra.system.TypePair.Leaf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Generates a Protobuf type, and a second one with one of the changes that Protobuf's language
 * guide lists under "Updating A Message Type", "Oneof", "Maps" and "Default Field Values".
 */
final class ProtobufPairs {
  /** The changes up to {@code MAP_TO_REPEATED} are compatible. */
  enum Change {
    ADD_FIELD,
    ADD_CONSTANT,
    RENAME_WITH_JSON_NAME,
    TOGGLE_PACKING,
    SPLIT_ONEOF,
    MAP_TO_REPEATED,
    SWAP_NUMBERS,
    REUSE_NUMBER,
    NARROW_INTEGER,
    INTEGER_TO_ZIGZAG,
    FIXED_TO_SIGNED,
    STRING_TO_BYTES,
    ENUM_TO_INTEGER,
    REPEATED_TO_SINGULAR,
    MOVE_INTO_ONEOF,
    MERGE_ONEOFS,
    SWAP_CONSTANTS,
    PREPEND_CONSTANT,
    CHANGE_DEFAULT,
    ADD_REQUIRED_FIELD,
    PROTO2_TO_PROTO3
  }

  private static final int VALUE_COUNT = 200;

  private final Random random;
  private final Change change;
  private final boolean isRollback;
  private final FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder();
  private final DescriptorProto.Builder inventory;
  private final EnumDescriptorProto.Builder action;
  private final Descriptor writer;
  private final Descriptor reader;

  /** Consecutive seeds have each change in turn, first as a deploy and then as a rollback. */
  ProtobufPairs(long seed) throws DescriptorValidationException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    Change[] all = Change.values();
    change = all[(int) (seed % all.length)];
    isRollback = seed / all.length % 2 == 1;
    boolean isProto2 = change.compareTo(Change.PREPEND_CONSTANT) >= 0 || random.nextBoolean();
    file.setName("pair.proto").setSyntax(isProto2 ? "proto2" : "proto3");
    action = file.addEnumTypeBuilder().setName("Action");
    action.addValue(createConstant("CHARGE", 0)).addValue(createConstant("GRANT", 1));
    inventory = file.addMessageTypeBuilder().setName("Inventory");
    defineInventory();
    if (random.nextBoolean()) {
      DescriptorProto.Builder player = file.addMessageTypeBuilder().setName("Player");
      addField(player, "inventory", Type.TYPE_MESSAGE).setTypeName("Inventory");
    }
    Descriptor first = buildRoot();
    applyChange();
    Descriptor second = buildRoot();
    writer = isRollback ? second : first;
    reader = isRollback ? first : second;
  }

  private void defineInventory() {
    addField(inventory, "coins", Type.TYPE_INT64);
    addField(inventory, "gems", Type.TYPE_INT64);
    addField(inventory, "mask", Type.TYPE_FIXED32);
    addField(inventory, "title", Type.TYPE_STRING);
    addField(inventory, "action", Type.TYPE_ENUM).setTypeName("Action");
    addField(inventory, "history", Type.TYPE_ENUM)
        .setTypeName("Action")
        .setLabel(Label.LABEL_REPEATED);
    addField(inventory, "tags", Type.TYPE_STRING).setLabel(Label.LABEL_REPEATED);
    addField(inventory, "items", Type.TYPE_MESSAGE)
        .setTypeName("ItemsEntry")
        .setLabel(Label.LABEL_REPEATED);
    DescriptorProto.Builder entry = inventory.addNestedTypeBuilder().setName("ItemsEntry");
    entry.getOptionsBuilder().setMapEntry(true);
    addField(entry, "key", Type.TYPE_STRING);
    addField(entry, "value", Type.TYPE_INT64);
    inventory.addOneofDeclBuilder().setName("main_hand");
    inventory.addOneofDeclBuilder().setName("off_hand");
    addField(inventory, "sword", Type.TYPE_STRING).setOneofIndex(0);
    addField(inventory, "shield", Type.TYPE_STRING).setOneofIndex(1);
    addField(inventory, "torch", Type.TYPE_STRING).setOneofIndex(1);
    addField(inventory, "ring", Type.TYPE_STRING);
  }

  private void applyChange() {
    switch (change) {
      case ADD_FIELD -> addField(inventory, "keys", Type.TYPE_INT32);
      case ADD_CONSTANT -> action.addValue(createConstant("REFUND", -2));
      case RENAME_WITH_JSON_NAME -> getField("coins").setName("gold").setJsonName("coins");
      case TOGGLE_PACKING ->
          getField("history").getOptionsBuilder().setPacked(file.getSyntax().equals("proto2"));
      case SPLIT_ONEOF -> {
        inventory.addOneofDeclBuilder().setName("belt");
        getField("torch").setOneofIndex(2);
      }
      case MAP_TO_REPEATED -> inventory.getNestedTypeBuilder(0).clearOptions();
      case SWAP_NUMBERS -> {
        getField("coins").setNumber(2);
        getField("gems").setNumber(1);
      }
      case REUSE_NUMBER -> getField("gems").setName("debt");
      case NARROW_INTEGER -> getField("coins").setType(Type.TYPE_INT32);
      case INTEGER_TO_ZIGZAG -> getField("coins").setType(Type.TYPE_SINT64);
      case FIXED_TO_SIGNED -> getField("mask").setType(Type.TYPE_SFIXED32);
      case STRING_TO_BYTES -> getField("title").setType(Type.TYPE_BYTES);
      case ENUM_TO_INTEGER -> getField("action").setType(Type.TYPE_INT32).clearTypeName();
      case REPEATED_TO_SINGULAR -> getField("tags").setLabel(Label.LABEL_OPTIONAL);
      case MOVE_INTO_ONEOF -> getField("ring").setOneofIndex(1);
      case MERGE_ONEOFS -> getField("shield").setOneofIndex(0);
      case SWAP_CONSTANTS ->
          action.setValue(0, createConstant("GRANT", 0)).setValue(1, createConstant("CHARGE", 1));
      case PREPEND_CONSTANT -> action.addValue(0, createConstant("REFUND", 2));
      case CHANGE_DEFAULT -> {
        String name = List.of("coins", "title", "action").get(random.nextInt(3));
        getField(name).setDefaultValue(name.equals("action") ? "GRANT" : "7");
      }
      case ADD_REQUIRED_FIELD ->
          addField(inventory, "keys", Type.TYPE_INT32).setLabel(Label.LABEL_REQUIRED);
      case PROTO2_TO_PROTO3 -> file.setSyntax("proto3");
    }
  }

  private static EnumValueDescriptorProto createConstant(String name, int number) {
    return EnumValueDescriptorProto.newBuilder().setName(name).setNumber(number).build();
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, String name, Type type) {
    int number = message.getFieldCount() + 1;
    return message
        .addFieldBuilder()
        .setName(name)
        .setNumber(number)
        .setType(type)
        .setLabel(Label.LABEL_OPTIONAL);
  }

  private FieldDescriptorProto.Builder getField(String name) {
    return inventory.getFieldBuilderList().stream()
        .filter(field -> field.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private Descriptor buildRoot() throws DescriptorValidationException {
    List<Descriptor> types =
        FileDescriptor.buildFrom(file.build(), new FileDescriptor[0]).getMessageTypes();
    return types.get(types.size() - 1);
  }

  /** Prefers a value that the library alone would misread, or lose in a rewrite. */
  TypePair createPair() {
    Message value = createMessage(writer);
    for (int count = 1; count < VALUE_COUNT && isKeptByLibrary(value); count++) {
      value = createMessage(writer);
    }
    return new TypePair(
        change + " " + writer.getFile().toProto().getSyntax() + (isRollback ? " rolled back" : ""),
        DescribedMessage.createCodec(writer),
        DescribedMessage.createCodec(reader),
        new DescribedMessage(value),
        !isRollback && change.compareTo(Change.MAP_TO_REPEATED) <= 0,
        message -> listLeaves((Message) message));
  }

  private boolean isKeptByLibrary(Message value) {
    try {
      return listLeaves(DynamicMessage.parseFrom(reader, value.toByteString()))
          .equals(listLeaves(value));
    } catch (InvalidProtocolBufferException e) {
      return false;
    }
  }

  private Message createMessage(Descriptor type) {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
    List<FieldDescriptor> fields = new ArrayList<>(type.getFields());
    Collections.shuffle(fields, random);
    for (FieldDescriptor field : fields) {
      if (field.isRepeated()) {
        List<Object> elements = new ArrayList<>();
        for (int count = random.nextInt(4); count > 0; count--) {
          elements.add(createValue(field));
        }
        message.setField(field, field.isMapField() ? removeEqualKeys(elements) : elements);
      } else if (field.isRequired() || type.getOptions().getMapEntry() || random.nextInt(3) > 0) {
        message.setField(field, createValue(field));
      }
    }
    return message.build();
  }

  private Object createValue(FieldDescriptor field) {
    int number = random.nextInt(3);
    return switch (field.getJavaType()) {
      case INT -> -number;
      case LONG -> (long) number << 40;
      case STRING -> "x".repeat(number);
      case BYTE_STRING -> ByteString.copyFrom(new byte[] {(byte) -number});
      case ENUM -> {
        List<EnumValueDescriptor> constants = field.getEnumType().getValues();
        yield constants.get(random.nextInt(constants.size()));
      }
      default -> createMessage(field.getMessageType());
    };
  }

  /** A generated class keeps the last entry of each key, unlike a {@link DynamicMessage}. */
  private static List<Object> removeEqualKeys(List<?> entries) {
    Map<Object, Object> entriesByKey = new LinkedHashMap<>();
    for (Object element : entries) {
      Message entry = (Message) element;
      entriesByKey.put(entry.getField(entry.getDescriptorForType().findFieldByNumber(1)), entry);
    }
    return new ArrayList<>(entriesByKey.values());
  }

  private static Map<String, Leaf> listLeaves(Message message) {
    Map<String, Leaf> leaves = new TreeMap<>();
    addLeaves(message, "", leaves);
    return leaves;
  }

  private static void addLeaves(Message message, String path, Map<String, Leaf> leaves) {
    boolean isEntry = message.getDescriptorForType().getName().endsWith("Entry");
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      String fieldPath = path + "." + field.getJsonName();
      Object value = message.getField(field);
      if (value instanceof List<?> list) {
        List<?> elements = field.isMapField() ? removeEqualKeys(list) : list;
        leaves.put(fieldPath, new Leaf("size=" + elements.size(), !elements.isEmpty()));
        for (int index = 0; index < elements.size(); index++) {
          addValue(field, elements.get(index), true, fieldPath + "[" + index + "]", leaves);
        }
      } else {
        addValue(field, value, isEntry || message.hasField(field), fieldPath, leaves);
      }
    }
  }

  private static void addValue(
      FieldDescriptor field, Object value, boolean isSet, String path, Map<String, Leaf> leaves) {
    if (value instanceof Message nested) {
      addLeaves(nested, path, leaves);
    } else if (field.getType() == FieldDescriptor.Type.FIXED32) {
      leaves.put(path, new Leaf(Integer.toUnsignedString((Integer) value), isSet));
    } else {
      String text = value instanceof ByteString bytes ? bytes.toStringUtf8() : value.toString();
      leaves.put(path, new Leaf(text, isSet));
    }
  }
}
