package io.kinetra.viewer.server;

import io.kinetra.trace.EventType;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Translates the slots in a datagram, which are positions in a view, to the nodes that held them.
 */
final class SlotNames {
  private record Tenure(long startNanos, int node, int generation) {}

  private final Map<Integer, List<Tenure>> tenuresBySlot = new TreeMap<>();

  /** Learns the slots from the first installation of each view. */
  SlotNames(List<TraceEvent> overview) {
    for (TraceEvent event : overview) {
      if (event.getType() == EventType.VIEW) {
        Records.ViewChange view = Records.ViewChange.read(event);
        for (int i = 0; i < view.addedSlots().size(); i++) {
          tenuresBySlot
              .computeIfAbsent(view.addedSlots().getInt(i), unused -> new ArrayList<>())
              .add(
                  new Tenure(
                      event.getTimeNanos(),
                      view.added().getInt(2 * i),
                      view.added().getInt(2 * i + 1)));
        }
      }
    }
  }

  /** Returns {@code fields} with {@code node} before each {@code slot}, and so on, at any depth. */
  Map<String, Object> addNodes(Map<?, ?> fields, long timeNanos) {
    Map<String, Object> result = new LinkedHashMap<>();
    fields.forEach(
        (key, value) -> {
          String name = key.toString();
          if (name.matches("(.*_)?slot")
              && !name.equals("first_slot")
              && value instanceof Number slot) {
            result.put(
                name.replace("slot", "node"),
                findNode(slot, fields.get(name.replace("slot", "generation")), timeNanos));
          } else if (name.matches("(.*_)?slots") && value instanceof List<?> slots) {
            result.put(
                name.replace("slots", "nodes"),
                slots.stream()
                    .map(
                        slot ->
                            slot instanceof Number number
                                ? findNode(number, null, timeNanos)
                                : slot)
                    .toList());
          }
          // An admission gives its slot to a node that has none yet, and names it by its address.
          result.put(name, name.equals("admissions") ? value : translateValue(value, timeNanos));
        });
    return result;
  }

  private Object translateValue(Object value, long timeNanos) {
    if (value instanceof Map<?, ?> fields) {
      return addNodes(fields, timeNanos);
    }
    return value instanceof List<?> list
        ? list.stream().map(element -> translateValue(element, timeNanos)).toList()
        : value;
  }

  /** Returns the holder with the generation if that is known, and otherwise the latest one. */
  private Object findNode(Number slot, @Nullable Object generation, long timeNanos) {
    Object node = slot.intValue() < 0 ? "none" : "not recorded";
    for (Tenure tenure : tenuresBySlot.getOrDefault(slot.intValue(), List.of())) {
      if (generation instanceof Number number && number.intValue() == tenure.generation()) {
        return tenure.node();
      } else if (tenure.startNanos() <= timeNanos) {
        node = tenure.node();
      }
    }
    return node;
  }
}
