package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.TreeSet;

/**
 * Requires the fields and setters of a class, which Jackson does only for constructor parameters.
 */
final class RequiredProperties extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  private final TreeSet<String> names = new TreeSet<>();

  private RequiredProperties(JsonDeserializer<?> delegate) {
    super(delegate);
    if (delegate instanceof BeanDeserializer bean) {
      bean.properties().forEachRemaining(this::addIfRequired);
    }
  }

  static JsonDeserializer<?> wrapIfNeeded(JsonDeserializer<?> deserializer) {
    RequiredProperties wrapper = new RequiredProperties(deserializer);
    return wrapper.names.isEmpty() ? deserializer : wrapper;
  }

  private void addIfRequired(SettableBeanProperty property) {
    Member member = property.getMember() == null ? null : property.getMember().getMember();
    boolean isRequired =
        member instanceof Field field
            ? OptionalFields.isRequired(field.getType(), field, field.getAnnotatedType())
            : member instanceof Method setter
                && setter.getParameterCount() == 1
                && OptionalFields.isRequired(setter.getParameters()[0]);
    // Such a property has other names in the body.
    if (isRequired
        && property.getAnnotation(JsonAlias.class) == null
        && property.getAnnotation(JsonUnwrapped.class) == null) {
      names.add(property.getName());
    }
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
    return new RequiredProperties(delegate);
  }

  @Override
  @SuppressWarnings("unchecked") // The delegate produces the values of this deserializer.
  public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer transformer) {
    return (JsonDeserializer<Object>) getDelegatee().unwrappingDeserializer(transformer);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    // After a type id, the parser is inside the object already.
    JsonToken token =
        parser.isExpectedStartObjectToken() ? parser.nextToken() : parser.currentToken();
    if (token != JsonToken.FIELD_NAME && token != JsonToken.END_OBJECT) {
      return super.deserialize(parser, context);
    }
    TreeSet<String> missingNames = new TreeSet<>(names);
    TokenBuffer buffer = context.bufferForInputBuffering(parser);
    buffer.writeStartObject();
    for (; token == JsonToken.FIELD_NAME; token = parser.nextToken()) {
      String name = parser.currentName();
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        missingNames.remove(name);
      }
      buffer.writeFieldName(name);
      buffer.copyCurrentStructure(parser);
    }
    buffer.writeEndObject();
    return missingNames.isEmpty()
        ? super.deserialize(buffer.asParserOnFirstToken(), context)
        : context.reportPropertyInputMismatch(
            handledType(), missingNames.first(), "Missing required property");
  }
}
