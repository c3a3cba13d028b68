package io.kinetra.trace.datagram;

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

  /** Returns the components that are not null, in their order, by their names in snake case. */
  static Map<String, Object> getValues(Object record) {
    Map<String, Object> values = new LinkedHashMap<>();
    for (Map.Entry<String, RecordComponent> component :
        COMPONENTS.get(record.getClass()).entrySet()) {
      try {
        Object value = component.getValue().getAccessor().invoke(record);
        if (value != null) {
          values.put(component.getKey(), value);
        }
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("component=" + component.getValue() + " is not accessible", e);
      }
    }
    return values;
  }
}
