package io.kinetra.viewer.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElementKeysTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a[0].team="x" a[0].id=7          | a=[7] a[7].team="x" a[7].id=7
          a[0]="p" a[1]="q"                | a=["p",_"q"] a["p"]="p" a["q"]="q"
          a[0].name="p" a[0].b[0].itemId=1 | a=["p"] a["p"].name="p" a["p"].b=[1] a["p"].b[1].itemId=1
          a[0].name="p" a[1].name="p"      | a[0].name="p" a[1].name="p"
          a[0]=5 a[1]=6 m["x[0].y"]=1 ...=z | a[0]=5 a[1]=6 m["x[0].y"]=1 ...=z
          """)
  void namesElementsByAUniqueKeyOrElseByIndex(String state, String expected) {
    assertThat(ElementKeys.renameElements(List.of(parseState(state), Map.of())))
        .containsExactly(parseState(expected), Map.of());
  }

  private static Map<String, String> parseState(String text) {
    Map<String, String> state = new LinkedHashMap<>();
    for (String field : text.split(" ")) {
      state.put(field.split("=")[0], field.split("=")[1].replace('_', ' '));
    }
    return state;
  }
}
