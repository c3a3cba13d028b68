package io.kinetra.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the relative links in the Markdown files. */
class DocumentLinkTest {
  private static final List<String> ROOTS =
      List.of("README.md", "CHANGELOG.md", "docs", "journal", "independent-check/PROMISES.md");
  private static final Pattern RELATIVE_LINK =
      Pattern.compile("]\\((?<path>[^)#:\\s]*)(#(?<anchor>[^)]+))?\\)");

  @Test
  void everyLinkHasAnExistingFileAndHeading() throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    int linkCount = 0;
    for (Path document : listDocuments()) {
      Matcher link = RELATIVE_LINK.matcher(Files.readString(document));
      while (link.find()) {
        linkCount++;
        String path = link.group("path");
        String anchor = link.group("anchor");
        Path target = path.isEmpty() ? document : document.resolveSibling(path);
        if (!Files.exists(target) || (anchor != null && !listAnchors(target).contains(anchor))) {
          brokenLinks.add(document + ": " + link.group());
        }
      }
    }
    assertThat(linkCount).isPositive();
    assertThat(brokenLinks).isEmpty();
  }

  private static List<Path> listDocuments() throws IOException {
    List<Path> documents = new ArrayList<>();
    for (String root : ROOTS) {
      try (Stream<Path> paths = Files.walk(Path.of("..", root))) {
        paths.filter(path -> path.toString().endsWith(".md")).forEach(documents::add);
      }
    }
    return documents;
  }

  private static List<String> listAnchors(Path document) throws IOException {
    return Files.readAllLines(document).stream()
        .filter(line -> line.matches("#+ .*"))
        .map(line -> line.replaceAll("^#+ |[^\\w -]", "").replace(' ', '-'))
        .map(anchor -> anchor.toLowerCase(Locale.ROOT))
        .toList();
  }
}
