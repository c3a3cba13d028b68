package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Set;
import java.util.TreeSet;

/**
 * Requires the fields and setters of a class, which Jackson does only for constructor parameters.
 */
final class RequiredProperties extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  private final TreeSet<String> names;

  private RequiredProperties(JsonDeserializer<?> delegate, Set<String> names) {
    super(delegate);
    this.names = new TreeSet<>(names);
  }

  static JsonDeserializer<?> wrapIfNeeded(JsonDeserializer<?> deserializer, BeanDescription type) {
    TreeSet<String> names = new TreeSet<>();
    if (deserializer instanceof BeanDeserializer bean) {
      for (BeanPropertyDefinition definition : type.findProperties()) {
        SettableBeanProperty property = bean.findProperty(definition.getName());
        if (property != null && hasOneName(property) && isRequired(definition, type)) {
          names.add(property.getName());
        }
      }
    }
    return names.isEmpty() ? deserializer : new RequiredProperties(deserializer, names);
  }

  private static boolean hasOneName(SettableBeanProperty property) {
    return property.getAnnotation(JsonAlias.class) == null
        && property.getAnnotation(JsonUnwrapped.class) == null;
  }

  private static boolean isRequired(BeanPropertyDefinition definition, BeanDescription type) {
    // The definition may lack a private field.
    Field field = null;
    for (AnnotatedField candidate : type.getClassInfo().fields()) {
      field =
          candidate.getName().equals(definition.getInternalName())
              ? candidate.getAnnotated()
              : field;
    }
    Method getter = definition.hasGetter() ? definition.getGetter().getAnnotated() : null;
    Method setter = definition.hasSetter() ? definition.getSetter().getAnnotated() : null;
    return !definition.hasConstructorParameter()
        && (field == null
            || OptionalFields.isRequired(field.getType(), field, field.getAnnotatedType()))
        && (getter == null
            || OptionalFields.isRequired(
                getter.getReturnType(), getter, getter.getAnnotatedReturnType()))
        && (setter == null || OptionalFields.isRequired(setter.getParameters()[0]));
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
    return new RequiredProperties(delegate, names);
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
