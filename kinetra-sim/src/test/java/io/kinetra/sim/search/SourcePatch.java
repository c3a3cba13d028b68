package io.kinetra.sim.search;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A patch file: {@code --- PATH} names a source file, and each {@code @@} hunk has {@code -} and
 * {@code +} lines. The removed text may be part of a line and is matched without regard to
 * whitespace, so a patch survives reformatting and nearby edits. It must occur exactly once.
 */
final class SourcePatch {
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

  private SourcePatch() {}

  /** Returns the patched text of each changed file, by its path relative to {@code root}. */
  static Map<Path, String> apply(Path patchFile, Path root) throws IOException {
    Map<Path, String> sources = new TreeMap<>();
    String[] sections = Files.readString(patchFile).split("(?m)^--- ");
    for (String section : List.of(sections).subList(1, sections.length)) {
      String[] hunks = section.split("(?m)^@@.*\\R");
      Path file = Path.of(hunks[0].strip());
      String source =
          sources.containsKey(file) ? sources.get(file) : Files.readString(root.resolve(file));
      for (String hunk : List.of(hunks).subList(1, hunks.length)) {
        source =
            replaceOnce(
                source, joinLines(hunk, "-"), joinLines(hunk, "+"), patchFile + ": " + file);
      }
      sources.put(file, source);
    }
    return sources;
  }

  private static String joinLines(String hunk, String prefix) {
    return hunk.lines()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(1))
        .collect(Collectors.joining("\n"));
  }

  private static String replaceOnce(String source, String removed, String added, String subject) {
    Pattern pattern =
        Pattern.compile(
            TOKEN
                .matcher(removed)
                .results()
                .map(token -> Pattern.quote(token.group()))
                .collect(Collectors.joining("\\s*")));
    long matchCount = pattern.matcher(source).results().count();
    if (matchCount != 1) {
      throw new IllegalStateException(
          subject + " has " + matchCount + " occurrences of '" + removed + "'; expected 1");
    }
    return pattern.matcher(source).replaceFirst(Matcher.quoteReplacement(added));
  }
}
