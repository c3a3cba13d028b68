package io.kinetra.demo;

/** The meaning of a line of the demo, shown as an ANSI colour and as a mark for plain text. */
enum Tone {
  FAULT("1;31", ">>"),
  ACTION("1;36", ">>"),
  WARNING("33", " !"),
  SUCCESS("32", " +"),
  DETAIL("2", "  ");

  private final String ansiCode;
  private final String mark;

  Tone(String ansiCode, String mark) {
    this.ansiCode = ansiCode;
    this.mark = mark;
  }

  String getMark() {
    return mark;
  }

  String colorize(String text) {
    return "\033[" + ansiCode + "m" + text + "\033[0m";
  }
}
