package io.kinetra.cli.node;

import io.kinetra.config.BadInputException;
import io.kinetra.config.YamlReader;
import io.kinetra.config.YamlValue;
import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.gateway.GatewayConfig;
import io.kinetra.node.NodeConfig;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/**
 * A node's settings from a file, the environment and the command line; each source overrides the
 * previous one. Every error is a {@link BadInputException} that names the value's source.
 */
public final class Settings {
  /** Every key that is accepted below {@code config}. */
  public static final List<ConfigKey<?>> CONFIG_KEYS =
      Stream.concat(NodeConfig.ALL_KEYS.stream(), GatewayConfig.KEYS.stream()).toList();

  private static final String CONFIG_PREFIX = "config.";
  private static final ConfigKey<Boolean> BOOLEAN = ConfigKey.ofBoolean("", false, "");

  /** One scalar, with the directory against which it is resolved if it is a path. */
  private record Value(
      String text, Path baseDirectory, Function<String, BadInputException> errorFactory) {
    static Value of(String source, String text) {
      return new Value(
          text, Path.of(""), message -> new BadInputException(source + ": " + message));
    }

    <T> T parse(Function<String, T> parser) {
      try {
        return parser.apply(text.strip());
      } catch (IllegalArgumentException e) {
        throw errorFactory.apply(String.valueOf(e.getMessage()));
      }
    }

    Path parsePath() {
      return parse(baseDirectory::resolve);
    }

    Stream<Value> splitAtCommas() {
      return Stream.of(text.split(",", -1))
          .filter(part -> !part.isBlank())
          .map(part -> new Value(part, baseDirectory, errorFactory));
    }
  }

  private final Map<String, List<Value>> valuesByKey = new LinkedHashMap<>();

  /** Applies a YAML file, if there is one. Its relative paths start at its own directory. */
  public Settings addFile(@Nullable Path file) {
    if (file != null) {
      Path directory = file.toAbsolutePath().resolveSibling("");
      YamlReader.readFile(file)
          .getFlattenedEntries()
          .forEach(
              (key, value) -> {
                boolean isEmptySection =
                    !value.isList()
                        && value.getText().isEmpty()
                        && listKeys().anyMatch(accepted -> accepted.startsWith(key + "."));
                if (!isEmptySection) {
                  checkKey(key, value::createError);
                  List<YamlValue> items = value.isList() ? value.getItems() : List.of(value);
                  valuesByKey.put(
                      key,
                      items.stream()
                          .map(item -> new Value(item.getText(), directory, item::createError))
                          .toList());
                }
              });
    }
    return this;
  }

  /**
   * Applies the {@code KINETRA_} variables. Unknown ones are errors only below {@code
   * KINETRA_CONFIG_}, because Kubernetes adds its own for a service that is called kinetra.
   */
  public Settings addEnvironment(Map<String, String> environment) {
    Map<String, String> keysByVariable =
        listKeys().collect(Collectors.toMap(Setting::toVariableName, key -> key));
    new TreeMap<>(environment)
        .forEach(
            (variable, text) -> {
              if (keysByVariable.containsKey(variable)
                  || variable.startsWith(Setting.toVariableName(CONFIG_PREFIX))) {
                String unknownKey = CONFIG_PREFIX + variable;
                putValue(
                    keysByVariable.getOrDefault(variable, unknownKey), Value.of(variable, text));
              }
            });
    return this;
  }

  /**
   * Applies the options that are named after a {@link Setting}, and each {@code --set KEY=VALUE}.
   */
  public Settings addOptions(ParseResult options) {
    for (String assignment : options.<List<String>>matchedOptionValue("--set", List.of())) {
      String[] parts = assignment.split("=", 2);
      if (parts.length < 2) {
        throw new BadInputException("--set " + assignment + ": must have the form KEY=VALUE");
      }
      putValue(
          parts[0].strip().toLowerCase(Locale.ROOT), Value.of("--set " + assignment, parts[1]));
    }
    for (Setting setting : Setting.values()) {
      OptionSpec option = options.matchedOption(setting.getOptionName());
      if (option != null) {
        valuesByKey.put(
            setting.getKey(),
            option.stringValues().stream()
                .map(text -> Value.of(setting.getOptionName(), text))
                .toList());
      }
    }
    return this;
  }

  private void putValue(String key, Value value) {
    checkKey(key, value.errorFactory());
    valuesByKey.put(key, List.of(value));
  }

  private static Stream<String> listKeys() {
    return Stream.concat(
        Arrays.stream(Setting.values()).map(Setting::getKey),
        Stream.concat(CONFIG_KEYS.stream().map(ConfigKey::name), Config.REMOVED_KEY_NAMES.stream())
            .map(CONFIG_PREFIX::concat)
            .sorted());
  }

  private static void checkKey(String key, Function<String, BadInputException> errorFactory) {
    if (listKeys().noneMatch(key::equals)) {
      boolean isTuningKey = key.startsWith(CONFIG_PREFIX);
      throw errorFactory.apply(
          "unknown key; accepted keys: "
              + listKeys()
                  .filter(accepted -> accepted.startsWith(CONFIG_PREFIX) == isTuningKey)
                  .collect(Collectors.joining(", "))
              + (isTuningKey ? "" : ", and the tuning keys below config"));
    }
  }

  private Optional<Value> findScalar(String key) {
    List<Value> values = valuesByKey.getOrDefault(key, List.of());
    if (values.size() > 1) {
      throw values.get(1).errorFactory().apply("must be a single value, not a list");
    }
    return values.stream().filter(value -> !value.text().isBlank()).findFirst();
  }

  private Stream<Value> streamItems(Setting setting) {
    return valuesByKey.getOrDefault(setting.getKey(), List.of()).stream()
        .flatMap(Value::splitAtCommas);
  }

  /** Converts a scalar, if it is set; {@code parser} throws {@link IllegalArgumentException}. */
  public <T> Optional<T> find(Setting setting, Function<String, T> parser) {
    return findScalar(setting.getKey()).map(value -> value.parse(parser));
  }

  public Optional<Path> findPath(Setting setting) {
    return findScalar(setting.getKey()).map(Value::parsePath);
  }

  public boolean isEnabled(Setting setting) {
    return find(setting, BOOLEAN.parser()).orElse(false);
  }

  /** Converts a YAML list or a comma-separated one. */
  public <T> List<T> getList(Setting setting, Function<String, T> parser) {
    return streamItems(setting).map(value -> value.parse(parser)).toList();
  }

  public List<Path> getPaths(Setting setting) {
    return streamItems(setting).map(Value::parsePath).toList();
  }

  /** Returns all values by dotted key, as the content of a file in any directory. */
  public Map<String, Object> toMap() {
    Map<String, Object> content = new LinkedHashMap<>();
    for (Setting setting : Setting.values()) {
      List<String> items =
          (setting.isList() ? streamItems(setting) : findScalar(setting.getKey()).stream())
              .map(
                  value ->
                      setting.isPath()
                          ? value.parsePath().toAbsolutePath().toString()
                          : value.text())
              .toList();
      if (!items.isEmpty()) {
        content.put(setting.getKey(), items.size() == 1 ? items.get(0) : items);
      }
    }
    getConfig().getOverrides().forEach((name, text) -> content.put(CONFIG_PREFIX + name, text));
    return content;
  }

  /** Returns the tuning keys that are set. */
  public Config getConfig() {
    Config config = Config.DEFAULT;
    for (ConfigKey<?> key : CONFIG_KEYS) {
      Config base = config;
      config =
          findScalar(CONFIG_PREFIX + key.name())
              .map(value -> value.parse(text -> base.with(key, text)))
              .orElse(base);
    }
    return config;
  }
}
