package io.kinetra.node;

import io.kinetra.core.DataStatus;
import io.kinetra.core.data.DurationHistogram;
import io.kinetra.core.data.link.LinkCounters;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Adds the {@link DataStatus} of a node's cores. It follows the records' components, so a new
 * counter needs no code here.
 */
final class StatusSums {
  /** The values that every core repeats, of which the node has the highest. */
  private static final Set<String> SHARED_COMPONENTS = Set.of("quarantinedCount");

  private StatusSums() {}

  static DataStatus add(DataStatus first, DataStatus second) {
    return (DataStatus) addValues(first, second);
  }

  /** A fraction, such as the admit share, is the lowest core's. */
  private static Object addValues(Object first, Object second) {
    try {
      if (first instanceof Integer count) {
        return count + (Integer) second;
      } else if (first instanceof Long count) {
        return count + (Long) second;
      } else if (first instanceof Double share) {
        return Math.min(share, (Double) second);
      } else if (first instanceof DurationHistogram histogram) {
        return histogram.merge((DurationHistogram) second);
      } else if (first instanceof List<?> rows) {
        return addRows(rows, (List<?>) second);
      } else if (first instanceof LinkCounters) {
        return addFields(first, second);
      }
      return first instanceof Record ? addRecords(first, second) : first;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot add values of type=" + first.getClass().getName(), e);
    }
  }

  /** Adds the records that have equal names and reasons. */
  private static List<Object> addRows(List<?> first, List<?> second)
      throws ReflectiveOperationException {
    Map<List<Object>, Object> rowsByLabels = new LinkedHashMap<>();
    for (Object row : Stream.concat(first.stream(), second.stream()).toList()) {
      List<Object> labels = new ArrayList<>();
      for (RecordComponent component : row.getClass().getRecordComponents()) {
        if (component.getType() == String.class || component.getType().isEnum()) {
          labels.add(component.getAccessor().invoke(row));
        }
      }
      rowsByLabels.merge(labels, row, StatusSums::addValues);
    }
    return List.copyOf(rowsByLabels.values());
  }

  private static Object addRecords(Object first, Object second)
      throws ReflectiveOperationException {
    RecordComponent[] components = first.getClass().getRecordComponents();
    Object[] values = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      Object left = components[index].getAccessor().invoke(first);
      Object right = components[index].getAccessor().invoke(second);
      values[index] =
          SHARED_COMPONENTS.contains(components[index].getName())
              ? Math.max((Integer) left, (Integer) right)
              : addValues(left, right);
    }
    return first
        .getClass()
        .getConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
        .newInstance(values);
  }

  private static LinkCounters addFields(Object first, Object second) throws IllegalAccessException {
    LinkCounters sum = new LinkCounters();
    for (Field field : LinkCounters.class.getFields()) {
      field.set(sum, addValues(field.get(first), field.get(second)));
    }
    return sum;
  }
}
