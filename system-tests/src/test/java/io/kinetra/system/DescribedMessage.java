package io.kinetra.system;

import com.google.protobuf.AbstractMessage;
import com.google.protobuf.AbstractParser;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import java.util.List;
import java.util.Map;

/** A {@link DynamicMessage} with a generated class's static methods, so no test needs protoc. */
public final class DescribedMessage extends AbstractMessage {
  /** The type of the codec that {@link #createCodec} is deriving. */
  private static Descriptor currentDescriptor;

  private final Message message;

  DescribedMessage(Message message) {
    this.message = message;
  }

  @SuppressWarnings("unchecked")
  static synchronized Codec<Object> createCodec(Descriptor descriptor) {
    currentDescriptor = descriptor;
    return (Codec<Object>) (Codec<?>) Codecs.forType(DescribedMessage.class, List::of);
  }

  public static Descriptor getDescriptor() {
    return currentDescriptor;
  }

  public static Parser<DescribedMessage> parser() {
    Parser<DynamicMessage> parser =
        DynamicMessage.getDefaultInstance(currentDescriptor).getParserForType();
    return new AbstractParser<>() {
      @Override
      public DescribedMessage parsePartialFrom(
          CodedInputStream input, ExtensionRegistryLite registry)
          throws InvalidProtocolBufferException {
        return new DescribedMessage(parser.parsePartialFrom(input, registry));
      }
    };
  }

  @Override
  public Parser<? extends Message> getParserForType() {
    return message.getParserForType();
  }

  @Override
  public Message.Builder newBuilderForType() {
    return message.newBuilderForType();
  }

  @Override
  public Message.Builder toBuilder() {
    return message.toBuilder();
  }

  @Override
  public Message getDefaultInstanceForType() {
    return message.getDefaultInstanceForType();
  }

  @Override
  public Descriptor getDescriptorForType() {
    return message.getDescriptorForType();
  }

  @Override
  public Map<FieldDescriptor, Object> getAllFields() {
    return message.getAllFields();
  }

  @Override
  public boolean hasOneof(OneofDescriptor oneof) {
    return message.hasOneof(oneof);
  }

  @Override
  public FieldDescriptor getOneofFieldDescriptor(OneofDescriptor oneof) {
    return message.getOneofFieldDescriptor(oneof);
  }

  @Override
  public boolean hasField(FieldDescriptor field) {
    return message.hasField(field);
  }

  @Override
  public Object getField(FieldDescriptor field) {
    return message.getField(field);
  }

  @Override
  public int getRepeatedFieldCount(FieldDescriptor field) {
    return message.getRepeatedFieldCount(field);
  }

  @Override
  public Object getRepeatedField(FieldDescriptor field, int index) {
    return message.getRepeatedField(field, index);
  }

  @Override
  public UnknownFieldSet getUnknownFields() {
    return message.getUnknownFields();
  }
}
