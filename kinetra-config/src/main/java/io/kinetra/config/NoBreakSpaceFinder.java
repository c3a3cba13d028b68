package io.kinetra.config;

import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;

/**
 * Notes the first no-break space in an indentation or after a colon or dash. YAML takes it for
 * text, so the parser reports a later line.
 */
final class NoBreakSpaceFinder extends FilterReader {
  private int line;
  private int firstLine = Integer.MAX_VALUE;
  private boolean isInComment;

  /** The last character of this line that is no space. */
  private char previous = '\n';

  NoBreakSpaceFinder(Reader reader) {
    super(reader);
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = super.read(buffer, offset, length);
    for (int i = offset; i < offset + count; i++) {
      char next = buffer[i];
      if (next == '\u00a0' && !isInComment && "\n:-".indexOf(previous) >= 0) {
        firstLine = Math.min(firstLine, line);
      }
      line += next == '\n' ? 1 : 0;
      isInComment = next == '#' || (isInComment && next != '\n');
      previous = next == ' ' ? previous : next;
    }
    return count;
  }

  /** Returns that space's line, counted from 0, or -1 if none is at or before {@code maxLine}. */
  int findFirstLine(int maxLine) {
    return firstLine <= maxLine ? firstLine : -1;
  }
}
