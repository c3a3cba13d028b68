package io.kinetra.store;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A value of PostgreSQL's {@code synchronous_standby_names}: each commit waits for {@code count} of
 * the standbys with these {@code names}, which are in lower case.
 */
record StandbySetting(int count, List<String> names) {
  private static final Pattern COUNTED_LIST =
      Pattern.compile("\\s*(?:(?:first|any)\\s+)?(\\d+)\\s*\\((.*)\\)\\s*", Pattern.DOTALL);
  private static final Pattern NAME = Pattern.compile("\"((?:[^\"]|\"\")*)\"|[^\\s,\"]+");

  /**
   * A connected standby, or another reader of the server's log.
   *
   * @param isSynchronous whether the server says so, which needs {@code pg_read_all_stats}
   */
  record Receiver(String name, boolean isSynchronous) {}

  static StandbySetting parse(String text) {
    String lowerText = text.toLowerCase(Locale.ROOT);
    Matcher list = COUNTED_LIST.matcher(lowerText);
    boolean isCounted = list.matches();
    return new StandbySetting(
        isCounted ? Integer.parseInt(list.group(1)) : 1,
        NAME.matcher(isCounted ? list.group(2) : lowerText)
            .results()
            .map(name -> name.group(1) == null ? name.group() : name.group(1).replace("\"\"", "\""))
            .toList());
  }

  boolean lacksStandby(List<Receiver> receivers) {
    return receivers.stream().filter(this::isListed).count() < count;
  }

  /** Returns the receivers without which no commit ends. */
  List<Receiver> selectRequired(List<Receiver> receivers) {
    List<Receiver> listed = receivers.stream().filter(this::isListed).toList();
    return listed.size() <= count
        ? listed
        : listed.stream().filter(Receiver::isSynchronous).toList();
  }

  /** Returns the names that only required receivers have. */
  List<String> listRequiredNames(List<Receiver> receivers) {
    List<Receiver> required = selectRequired(receivers);
    return required.stream()
        .map(Receiver::name)
        .filter(
            name ->
                receivers.stream()
                    .allMatch(other -> !other.name().equals(name) || required.contains(other)))
        .sorted()
        .toList();
  }

  private boolean isListed(Receiver receiver) {
    return names.contains("*") || names.contains(receiver.name());
  }
}
