package io.kinetra.core.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text form of a {@link NodeAddress}. The JDK's parser may resolve names, and its formatter
 * does not give the canonical form of RFC 5952.
 */
final class AddressText {
  private static final Pattern SYNTAX =
      Pattern.compile("(?:(\\d{1,3}(?:\\.\\d{1,3}){3})|\\[([0-9a-fA-F:]{2,39})]):(\\d{1,5})");
  private static final int GROUP_COUNT = 8;

  private AddressText() {}

  static NodeAddress parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    checkSyntax(matcher.matches() && Integer.parseInt(matcher.group(3)) <= 0xFFFF, text);
    int port = Integer.parseInt(matcher.group(3));
    if (matcher.group(1) == null) {
      return parseIpv6(matcher.group(2), port, text);
    }
    int ipv4 = 0;
    for (String part : matcher.group(1).split("\\.", -1)) {
      checkSyntax(Integer.parseInt(part) <= 0xFF, text);
      ipv4 = ipv4 << Byte.SIZE | Integer.parseInt(part);
    }
    return NodeAddress.ofIpv4(ipv4, port);
  }

  private static NodeAddress parseIpv6(String host, int port, String text) {
    String[] halves = host.split("::", -1);
    List<String> groups = splitGroups(halves[0]);
    if (halves.length > 1) {
      List<String> lastGroups = splitGroups(halves[1]);
      do {
        groups.add("0");
      } while (groups.size() + lastGroups.size() < GROUP_COUNT);
      groups.addAll(lastGroups);
    }
    checkSyntax(halves.length <= 2 && groups.size() == GROUP_COUNT, text);
    long[] words = new long[2];
    for (int index = 0; index < GROUP_COUNT; index++) {
      String group = groups.get(index);
      checkSyntax(!group.isEmpty() && group.length() <= 4, text);
      words[index / 4] = words[index / 4] << Short.SIZE | Integer.parseInt(group, 16);
    }
    return new NodeAddress(words[0], words[1], port);
  }

  private static List<String> splitGroups(String text) {
    return new ArrayList<>(text.isEmpty() ? List.of() : Arrays.asList(text.split(":", -1)));
  }

  private static void checkSyntax(boolean isValid, String text) {
    if (!isValid) {
      throw new IllegalArgumentException(
          "address=" + text + " must have the form a.b.c.d:port or [IPv6]:port");
    }
  }

  static String formatHost(NodeAddress address) {
    if (address.isIpv4()) {
      int ipv4 = address.getIpv4();
      return (ipv4 >>> 24)
          + "."
          + (ipv4 >>> 16 & 0xFF)
          + "."
          + (ipv4 >>> 8 & 0xFF)
          + "."
          + (ipv4 & 0xFF);
    }
    List<String> groups = new ArrayList<>();
    int longestRunEnd = 0;
    int longestRunLength = 0;
    int runLength = 0;
    for (int index = 0; index < GROUP_COUNT; index++) {
      long word = index < 4 ? address.high() : address.low();
      int group = (int) (word >>> Short.SIZE * (3 - index % 4)) & 0xFFFF;
      groups.add(Integer.toHexString(group));
      runLength = group == 0 ? runLength + 1 : 0;
      if (runLength > longestRunLength) {
        longestRunLength = runLength;
        longestRunEnd = index + 1;
      }
    }
    if (longestRunLength < 2) {
      return String.join(":", groups);
    }
    return String.join(":", groups.subList(0, longestRunEnd - longestRunLength))
        + "::"
        + String.join(":", groups.subList(longestRunEnd, GROUP_COUNT));
  }
}
