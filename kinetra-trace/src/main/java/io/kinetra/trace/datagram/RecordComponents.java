package io.kinetra.trace.datagram;

import io.kinetra.core.wire.Encoded;
import java.lang.reflect.RecordComponent;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** Reads the components of any record. */
final class RecordComponents {
  private static final ClassValue<Map<String, RecordComponent>> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected Map<String, RecordComponent> computeValue(Class<?> type) {
          Map<String, RecordComponent> components = new LinkedHashMap<>();
          for (RecordComponent component : type.getRecordComponents()) {
            components.put(
                component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT),
                component);
          }
          return components;
        }
      };

  private RecordComponents() {}

  /** Returns the components that are present, in their order, by their names in snake case. */
  static Map<String, Object> getValues(Object record) {
    Map<String, Object> values = new LinkedHashMap<>();
    for (Map.Entry<String, RecordComponent> component :
        COMPONENTS.get(record.getClass()).entrySet()) {
      try {
        Object value = component.getValue().getAccessor().invoke(record);
        if (value != null && !isOmitted(component.getValue(), value)) {
          values.put(component.getKey(), value);
        }
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("component=" + component.getValue() + " is not accessible", e);
      }
    }
    return values;
  }

  private static boolean isOmitted(RecordComponent component, Object value) {
    Encoded encoded = component.getAnnotation(Encoded.class);
    return encoded != null
        && encoded.value() == Encoded.Form.TRAILING
        && (value.equals(false) || (value instanceof Enum<?> constant && constant.ordinal() == 0));
  }
}
