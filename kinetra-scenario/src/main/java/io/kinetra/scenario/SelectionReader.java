package io.kinetra.scenario;

import io.kinetra.config.YamlValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads selections of nodes and checks them against the cluster's size. */
final class SelectionReader {
  /** Accepts a hyphen, an en dash or two dots between the bounds. */
  private static final Pattern RANGE =
      Pattern.compile("(\\d{1,9})(?:\\s*(?:-|\u2013|\\.\\.)\\s*(\\d{1,9}))?");

  private final ClusterSpec cluster;

  SelectionReader(ClusterSpec cluster) {
    this.cluster = cluster;
  }

  /** Reads the entry {@code name} of {@code fault}; if it is absent, every node is selected. */
  Selection readOptional(YamlValue fault, String name) {
    YamlValue value = fault.find(name);
    return value == null ? Selection.ALL : read(value);
  }

  Selection read(YamlValue value) {
    if (!value.isMapping()) {
      return !value.isList() && value.getText().strip().equalsIgnoreCase("all")
          ? Selection.ALL
          : new Selection.Nodes(readIndexes(value, cluster.nodeCount()));
    }
    if (value.checkKeys(List.of("random", "machines", "zones")).getEntries().size() != 1) {
      throw value.createError("must have exactly one of the keys random, machines and zones");
    }
    YamlValue zones = value.find("zones");
    if (zones != null && cluster.zoneCount() == 0) {
      throw zones.createError("needs cluster.zones");
    } else if (zones != null) {
      return cluster.selectZones(readIndexes(zones, cluster.zoneCount()));
    }
    YamlValue count = value.find("random");
    return count != null
        ? new Selection.Random(
            count.parse(ValueParsers.createIntegerParser(1, cluster.nodeCount())))
        : new Selection.Machines(
            readIndexes(value.getRequired("machines"), cluster.machineCount()));
  }

  /** Reads the groups of a partition, which must be at least two and disjoint. */
  List<Selection> readGroups(YamlValue value) {
    if (value.getItems().size() < 2) {
      throw value.createError("must list at least 2 groups, such as [[\"0-2\"], [3, 4]]");
    }
    List<Selection> groups = new ArrayList<>();
    BitSet grouped = new BitSet();
    for (YamlValue item : value.getItems()) {
      Selection group = read(item);
      BitSet nodes = cluster.getFixedNodes(group);
      if (nodes.intersects(grouped)) {
        nodes.and(grouped);
        throw item.createError(
            "node "
                + nodes.nextSetBit(0)
                + " is also in an earlier group; groups must be disjoint");
      }
      grouped.or(nodes);
      groups.add(group);
    }
    return List.copyOf(groups);
  }

  private static List<Integer> readIndexes(YamlValue value, int count) {
    List<YamlValue> items = value.isList() ? value.getItems() : List.of(value);
    if (items.isEmpty()) {
      throw value.createError("must list at least one index between 0 and " + (count - 1));
    }
    BitSet indexes = new BitSet();
    for (YamlValue item : items) {
      Matcher range = RANGE.matcher(item.getText().strip());
      int first = range.matches() ? Integer.parseInt(range.group(1)) : count;
      int last =
          range.matches() && range.group(2) != null ? Integer.parseInt(range.group(2)) : first;
      if (first > last || last >= count) {
        throw item.createError(
            "value '"
                + item.getText()
                + "' must be an index or an ascending range within \"0-"
                + (count - 1)
                + "\"");
      }
      indexes.set(first, last + 1);
    }
    return indexes.stream().boxed().toList();
  }
}
