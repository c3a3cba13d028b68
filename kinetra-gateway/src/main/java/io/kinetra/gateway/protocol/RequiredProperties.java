package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BuilderBasedDeserializer;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.SetterlessProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Requires the fields and setters of a class, which Jackson does only for constructor parameters.
 */
final class RequiredProperties extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  /** The required names, by themselves and by their aliases. */
  private final TreeMap<String, String> namesBySpelling;

  private RequiredProperties(
      JsonDeserializer<?> delegate, SortedMap<String, String> namesBySpelling) {
    super(delegate);
    this.namesBySpelling = new TreeMap<>(namesBySpelling);
  }

  static JsonDeserializer<?> wrapIfNeeded(
      DeserializationConfig config, JsonDeserializer<?> deserializer, BeanDescription type) {
    if (!(deserializer instanceof BeanDeserializerBase bean)) {
      return deserializer;
    }
    TreeMap<String, String> names =
        new TreeMap<>(bean.isCaseInsensitive() ? String.CASE_INSENSITIVE_ORDER : null);
    for (BeanPropertyDefinition definition : type.findProperties()) {
      String name = definition.getName();
      SettableBeanProperty property = bean.findProperty(name);
      if (property != null
          && !definition.hasConstructorParameter()
          && isInput(property, type)
          && isRequired(definition, type)
          && !(bean instanceof BuilderBasedDeserializer
              && isOptionalInProduct(config, type, name))) {
        names.put(name, name);
        property.findAliases(config).forEach(alias -> names.put(alias.getSimpleName(), name));
      }
    }
    return names.isEmpty() ? deserializer : new RequiredProperties(deserializer, names);
  }

  /**
   * Jackson also lists getters of collections, final fields, and values that it supplies itself.
   */
  private static boolean isInput(SettableBeanProperty property, BeanDescription type) {
    JsonTypeInfo typeInfo = type.getClassAnnotations().get(JsonTypeInfo.class);
    return !(property instanceof SetterlessProperty)
        && !(property.getMember() instanceof AnnotatedField field
            && Modifier.isFinal(field.getModifiers())
            && hasInitializer(field.getAnnotated(), type))
        && property.getAnnotation(JsonUnwrapped.class) == null
        && property.getAnnotation(JsonBackReference.class) == null
        && (typeInfo == null || !typeInfo.property().equals(property.getName()));
  }

  private static boolean hasInitializer(Field field, BeanDescription type) {
    try {
      Object instance = type.instantiateBean(/* fixAccess= */ true);
      Object zero = field.getType().isPrimitive() ? ClassUtil.defaultValue(field.getType()) : null;
      return instance == null
          || !field.trySetAccessible()
          || !Objects.equals(field.get(instance), zero);
    } catch (IllegalAccessException | IllegalArgumentException e) {
      return true;
    }
  }

  private static boolean isOptionalInProduct(
      DeserializationConfig config, BeanDescription builder, String name) {
    JsonPOJOBuilder.Value settings = builder.findPOJOBuilderConfig();
    AnnotatedMethod build =
        builder.findMethod(
            settings == null ? JsonPOJOBuilder.DEFAULT_BUILD_METHOD : settings.buildMethodName,
            null);
    BeanDescription product = config.introspect(build.getType());
    return product.findProperties().stream()
        .anyMatch(
            definition -> definition.getName().equals(name) && !isRequired(definition, product));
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
    return (field == null
            || OptionalFields.isRequired(field.getType(), field, field.getAnnotatedType()))
        && (getter == null
            || OptionalFields.isRequired(
                getter.getReturnType(), getter, getter.getAnnotatedReturnType()))
        && (setter == null || OptionalFields.isRequired(setter.getParameters()[0]));
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
    return new RequiredProperties(delegate, namesBySpelling);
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
    TreeSet<String> missingNames = new TreeSet<>(namesBySpelling.values());
    TokenBuffer buffer = context.bufferForInputBuffering(parser);
    buffer.writeStartObject();
    for (; token == JsonToken.FIELD_NAME; token = parser.nextToken()) {
      String name = parser.currentName();
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        missingNames.remove(namesBySpelling.getOrDefault(name, name));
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
