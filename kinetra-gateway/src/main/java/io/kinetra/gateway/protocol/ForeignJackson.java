package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import java.io.IOException;
import java.lang.annotation.Annotation;
import org.jspecify.annotations.Nullable;

/**
 * Handles the types of an application that brings its own copy of Jackson. That copy's trees are
 * written as their text, and its databind annotations are an error instead of being ignored.
 */
final class ForeignJackson extends NopAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  @Override
  public boolean isAnnotationBundle(Annotation annotation) {
    Class<?> type = annotation.annotationType();
    if (type.getPackageName().equals(JsonSerialize.class.getPackageName())
        && type.getClassLoader() != JsonSerialize.class.getClassLoader()) {
      throw new IllegalStateException(
          "the gateway cannot apply @"
              + type.getSimpleName()
              + " from the application's own jackson-databind; give that library the scope provided, or convert the value in the route");
    }
    return false;
  }

  @Override
  public @Nullable Object findSerializer(Annotated annotated) {
    for (Class<?> type = annotated.getRawType(); type != null; type = type.getSuperclass()) {
      if (type != JsonNode.class && type.getName().equals(JsonNode.class.getName())) {
        return new TreeSerializer();
      }
    }
    return null;
  }

  private static final class TreeSerializer extends JsonSerializer<Object> {
    @Override
    public void serialize(Object tree, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeRawValue(tree.toString());
    }
  }
}
