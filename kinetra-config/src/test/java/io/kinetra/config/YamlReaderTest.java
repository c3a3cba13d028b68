package io.kinetra.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class YamlReaderTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void readsByteOrderMarkAndCrlf(String encoding) throws IOException {
    Path file =
        Files.write(
            directory.resolve("a.yaml"),
            "\uFEFFName: caf\u00e9\r\n\r\nSIZE: 3\r\n".getBytes(encoding));
    YamlValue root = YamlReader.readFile(file);
    assertThat(root.getRequired("name").getText()).isEqualTo("caf\u00e9");
    assertThat(root.getRequired("size").createError("x")).hasMessage(file + ":3: SIZE: x");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a: 1\nb:\u00a02\n\nc: 3\n",
        "# a:\u00a0b\nb:\u00a02\n\nc: 3\n",
        "a:\n\u00a0\u00a0b: 2\n  c: 3\n"
      })
  void namesTheLineOfANoBreakSpace(String text) {
    assertThatThrownBy(() -> YamlReader.readText("a.yaml", text))
        .hasMessageStartingWith("a.yaml:2: invalid YAML: replace the no-break space");
  }

  @Test
  void refusesAnotherEncoding() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("a.yaml"), "name: caf\u00e9\n", StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> YamlReader.readFile(file))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("UTF-8");
  }

  @Test
  void refusesMissingFileAndDirectory() {
    assertThatThrownBy(() -> YamlReader.readFile(directory.resolve("b.yaml")))
        .isInstanceOf(BadInputException.class)
        .hasMessageEndingWith("b.yaml: no such file");
    assertThatThrownBy(() -> YamlReader.readFile(directory)).isInstanceOf(BadInputException.class);
  }

  @Test
  void keepsScalarsAsText() {
    YamlValue root = YamlReader.readText("a", "a: 010\nb: no\nc: 1:30");
    assertThat(root.getEntries().values())
        .map(YamlValue::getText)
        .containsExactly("010", "no", "1:30");
  }

  @Test
  void refusesDuplicateKeysInAnyLetterCase() {
    assertThatThrownBy(() -> YamlReader.readText("a", "key: 1\nKey: 2"))
        .hasMessage("a:2: Key: duplicate key");
    assertThatThrownBy(() -> YamlReader.readText("a", "a.b: 1\na: {b: 2}").getFlattenedEntries())
        .hasMessage("a:2: a.b: duplicate key");
  }

  @Test
  void refusesRecursiveAliasAndDeepNesting() {
    assertThatThrownBy(() -> YamlReader.readText("a", "a: &x [*x]"))
        .isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> YamlReader.readText("a", "[".repeat(10_000)))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void namesTheLineOfASyntaxError() {
    assertThatThrownBy(() -> YamlReader.readText("a", "a: 1\nb:\n\tc: 2"))
        .hasMessageStartingWith("a:3: invalid YAML");
  }

  @ParameterizedTest
  @ValueSource(strings = {"config: {a.b: old}", "config: {a: {b: old}}", "config:", "other: 1"})
  void assignsDottedAndNestedKeysAlike(String text) {
    YamlValue root = YamlReader.applyAssignment(YamlReader.readText("a", text), "config.a.b=new");
    assertThat(root.getRequired("config").getFlattenedEntries())
        .hasSize(1)
        .hasEntrySatisfying("a.b", value -> assertThat(value.getText()).isEqualTo("new"));
  }

  @Test
  void refusesAHugeListBeforeItHasReadAllOfIt() {
    // The syntax error at the end would be reported first if the whole list were built.
    for (String text : List.of("- 1\n".repeat(3_500_000) + "]", "[" + "1,".repeat(7_000_000))) {
      assertThatThrownBy(() -> YamlReader.readText("list.yaml", text))
          .hasMessageContaining("exceeds the limit of 2000000 values");
    }
  }
}
