package io.kinetra.config;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.events.Event;
import org.yaml.snakeyaml.events.NodeEvent;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.reader.UnicodeReader;
import org.yaml.snakeyaml.resolver.Resolver;

/** Reads YAML into {@link YamlValue} trees. Every failure is a {@link BadInputException}. */
public final class YamlReader {
  private static final int MAX_CHARACTER_COUNT = 16 << 20;
  private static final int MAX_DEPTH = 20;

  /** Counted while parsing, and again after alias expansion. */
  private static final int MAX_VALUE_COUNT = 2_000_000;

  private final String source;
  private final boolean hasLines;
  private int valueCount;

  private YamlReader(String source, boolean hasLines) {
    this.source = source;
    this.hasLines = hasLines;
  }

  /** Reads a UTF-8 file, or a UTF-16 file that starts with a byte order mark. */
  public static YamlValue readFile(Path file) {
    try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
      return new YamlReader(file.toString(), true).read(reader, "");
    } catch (NoSuchFileException e) {
      throw new BadInputException(file + ": no such file", e);
    } catch (IOException e) {
      throw new BadInputException(file + ": cannot read the file: " + e, e);
    }
  }

  /** Reads {@code text}; errors name {@code source} as the file. */
  public static YamlValue readText(String source, String text) {
    return new YamlReader(source, true).read(new StringReader(text), "");
  }

  /** Returns {@code root} with one {@code --set dotted.key=value} applied; the value is YAML. */
  public static YamlValue applyAssignment(YamlValue root, String assignment) {
    String source = "--set " + assignment;
    int separatorIndex = assignment.indexOf('=');
    String key =
        assignment.substring(0, Math.max(0, separatorIndex)).strip().toLowerCase(Locale.ROOT);
    List<String> path = List.of(key.replace("[", ".").replace("]", "").split("\\.", -1));
    if (path.contains("") || path.size() > MAX_DEPTH) {
      throw new BadInputException(source + ": must have the form KEY=VALUE with a dotted key");
    }
    Reader value = new StringReader(assignment.substring(separatorIndex + 1));
    return root.replace(path, new YamlReader(source, false).read(value, key));
  }

  private YamlValue read(Reader reader, String key) {
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(MAX_CHARACTER_COUNT);
    options.setNestingDepthLimit(MAX_DEPTH);
    options.setMergeOnCompose(true);
    NoBreakSpaceFinder finder = new NoBreakSpaceFinder(reader);
    try {
      Node root =
          new Composer(new CountingParser(finder, options), new Resolver(), options)
              .getSingleNode();
      return root == null
          ? YamlValue.ofText(getOrigin(null), key, "")
          : convert(root, getOrigin(root.getStartMark()), key, 0);
    } catch (MarkedYAMLException e) {
      Mark mark = e.getProblemMark();
      int line = mark == null ? -1 : finder.findFirstLine(mark.getLine());
      if (hasLines && line >= 0) {
        throw new BadInputException(
            source
                + ":"
                + (line + 1)
                + ": invalid YAML: replace the no-break space (U+00A0) with a space; line "
                + (mark.getLine() + 1)
                + ": "
                + e.getProblem(),
            e);
      }
      throw new BadInputException(
          getOrigin(e.getProblemMark())
              + ": invalid YAML: "
              + (e.getContext() == null ? "" : e.getContext() + ": ")
              + e.getProblem(),
          e);
    } catch (YAMLException e) {
      throw new BadInputException(
          source
              + (e.getCause() instanceof CharacterCodingException
                  ? ": invalid text; accepted encodings: UTF-8, or UTF-16 with a byte order mark"
                  : ": cannot read YAML: "
                      + Objects.requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    }
  }

  private YamlValue convert(Node node, String origin, String key, int depth) {
    if (depth > MAX_DEPTH || ++valueCount > MAX_VALUE_COUNT) {
      throw createLimitError(origin);
    }
    if (node instanceof MappingNode mapping) {
      return YamlValue.ofMapping(origin, key, convertEntries(mapping, key, depth));
    }
    if (node instanceof SequenceNode sequence) {
      List<YamlValue> items = new ArrayList<>();
      for (Node item : sequence.getValue()) {
        String itemKey = YamlValue.joinKeys(key, Integer.toString(items.size()));
        items.add(convert(item, getOrigin(item.getStartMark()), itemKey, depth + 1));
      }
      return YamlValue.ofList(origin, key, items);
    }
    boolean isNull = node.getTag().equals(Tag.NULL);
    return YamlValue.ofText(origin, key, isNull ? "" : ((ScalarNode) node).getValue());
  }

  private Map<String, YamlValue> convertEntries(MappingNode mapping, String key, int depth) {
    Map<String, YamlValue> entries = new LinkedHashMap<>();
    for (NodeTuple tuple : mapping.getValue()) {
      String origin = getOrigin(tuple.getKeyNode().getStartMark());
      String name = convert(tuple.getKeyNode(), origin, key, depth + 1).getText();
      String normalizedName = name.strip().toLowerCase(Locale.ROOT);
      YamlValue value =
          convert(tuple.getValueNode(), origin, YamlValue.joinKeys(key, name), depth + 1);
      if (entries.put(normalizedName, value) != null) {
        throw value.createError("duplicate key");
      }
    }
    return entries;
  }

  private String getOrigin(@Nullable Mark mark) {
    return hasLines ? source + ":" + (mark == null ? 1 : mark.getLine() + 1) : source;
  }

  private static BadInputException createLimitError(String origin) {
    return new BadInputException(
        origin
            + ": exceeds the limit of "
            + MAX_VALUE_COUNT
            + " values or "
            + MAX_DEPTH
            + " nesting levels");
  }

  /** Enforces the limit on values before the composer has built them all. */
  private final class CountingParser extends ParserImpl {
    private int nodeCount;

    CountingParser(Reader reader, LoaderOptions options) {
      super(new StreamReader(reader), options);
    }

    @Override
    public Event getEvent() {
      Event event = super.getEvent();
      if (event instanceof NodeEvent && ++nodeCount > MAX_VALUE_COUNT) {
        throw createLimitError(getOrigin(event.getStartMark()));
      }
      return event;
    }
  }
}
