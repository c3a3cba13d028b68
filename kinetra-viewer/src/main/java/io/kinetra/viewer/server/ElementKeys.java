package io.kinetra.viewer.server;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the elements of the lists in several states by what identifies them, so that {@code
 * players[0].score} of one and {@code players[1].score} of another both become {@code
 * players["ada"].score}. The order of such a list becomes a field of its own.
 */
final class ElementKeys {
  /** A field's name, or an index or a map's key, which may be a string with brackets in it. */
  private static final Pattern SEGMENT =
      Pattern.compile("\\[\".*?\"]|\\[[^]]*]|.[^.\\[]*", Pattern.DOTALL);

  private static final Pattern IDENTIFIER_FIELD = Pattern.compile("\\.(id|name|key|\\w+Id)");

  /** A scalar, or the parts of a value by the next segment of their paths. */
  private static final class Value {
    final Map<String, Value> children = new LinkedHashMap<>();
    @Nullable String text;

    /** Returns the scalar in a field, or for the empty name this one. */
    @Nullable String findScalar(String field) {
      Value value = field.isEmpty() ? this : children.get(field);
      return value == null ? null : value.text;
    }

    boolean isList() {
      return IntStream.range(0, children.size())
          .allMatch(index -> children.containsKey("[" + index + "]"));
    }
  }

  private ElementKeys() {}

  /** Returns each of {@code states}, which map paths to scalars, with the new paths. */
  static List<Map<String, String>> renameElements(List<Map<String, String>> states) {
    List<Value> roots = states.stream().map(ElementKeys::parseState).toList();
    renameBelow(roots);
    return roots.stream().map(root -> addFields(new LinkedHashMap<>(), "", root)).toList();
  }

  private static Value parseState(Map<String, String> state) {
    Value root = new Value();
    state.forEach(
        (path, text) -> {
          Value value = root;
          for (Matcher segment = SEGMENT.matcher(path); segment.find(); ) {
            value = value.children.computeIfAbsent(segment.group(), unused -> new Value());
          }
          value.text = text;
        });
    return root;
  }

  private static Map<String, String> addFields(
      Map<String, String> fields, String path, Value value) {
    if (value.text != null) {
      fields.put(path, value.text);
    }
    value.children.forEach((segment, child) -> addFields(fields, path + segment, child));
    return fields;
  }

  /** Handles the values that one path has in the states. */
  private static void renameBelow(List<Value> values) {
    if (values.stream().allMatch(Value::isList)) {
      findKeyField(values).ifPresent(field -> values.forEach(list -> renameChildren(list, field)));
    }
    Map<String, List<Value>> childrenBySegment = new LinkedHashMap<>();
    for (Value value : values) {
      value.children.forEach(
          (segment, child) ->
              childrenBySegment.computeIfAbsent(segment, unused -> new ArrayList<>()).add(child));
    }
    childrenBySegment.values().forEach(ElementKeys::renameBelow);
  }

  /** Prefers a field with an identifier's name to other strings; its values must be unique. */
  private static Optional<String> findKeyField(List<Value> lists) {
    return lists.stream()
        .flatMap(list -> list.children.values().stream())
        .limit(1)
        .flatMap(ElementKeys::streamCandidateFields)
        .filter(
            field ->
                lists.stream()
                    .allMatch(list -> indexChildren(list, field).size() == list.children.size()))
        .findFirst();
  }

  private static Stream<String> streamCandidateFields(Value element) {
    Set<String> fields = element.children.isEmpty() ? Set.of("") : element.children.keySet();
    return Stream.concat(
        fields.stream().filter(IDENTIFIER_FIELD.asMatchPredicate()),
        fields.stream()
            .filter(field -> String.valueOf(element.findScalar(field)).startsWith("\"")));
  }

  private static Map<String, Value> indexChildren(Value list, String field) {
    Map<String, Value> elementsByKey = new LinkedHashMap<>();
    for (Value element : list.children.values()) {
      String key = element.findScalar(field);
      if (key != null) {
        elementsByKey.put(key, element);
      }
    }
    return elementsByKey;
  }

  private static void renameChildren(Value list, String field) {
    Map<String, Value> elementsByKey = indexChildren(list, field);
    if (!elementsByKey.isEmpty()) {
      list.text = elementsByKey.keySet().toString();
      list.children.clear();
      elementsByKey.forEach((key, element) -> list.children.put("[" + key + "]", element));
    }
  }
}
