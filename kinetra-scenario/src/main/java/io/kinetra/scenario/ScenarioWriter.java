package io.kinetra.scenario;

import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/** Writes a scenario as YAML that {@link ScenarioReader} reads back into the same values. */
public final class ScenarioWriter {
  /** The name of the scenario in the output of a run on real processes. */
  public static final String FILE_NAME = "scenario.yaml";

  private record Unit(String symbol, long factor) {}

  private static final List<Unit> TIME_UNITS =
      List.of(
          new Unit("s", 1_000_000_000),
          new Unit("ms", 1_000_000),
          new Unit("us", 1_000),
          new Unit("ns", 1));
  private static final List<Unit> SIZE_UNITS =
      List.of(new Unit("MiB", 1 << 20), new Unit("KiB", 1 << 10), new Unit("B", 1));
  private static final List<Unit> RATE_UNITS =
      List.of(
          new Unit("Gbit", 1_000_000_000),
          new Unit("Mbit", 1_000_000),
          new Unit("kbit", 1_000),
          new Unit("bit", 1));

  /** A YAML flow mapping under construction. */
  private static final class Mapping {
    private final StringJoiner entries = new StringJoiner(", ", "{", "}");

    Mapping add(String key, Object value) {
      return addIf(true, key, value);
    }

    Mapping addIf(boolean isPresent, String key, Object value) {
      if (isPresent) {
        entries.add(key + ": " + value);
      }
      return this;
    }

    @Override
    public String toString() {
      return entries.toString();
    }
  }

  private ScenarioWriter() {}

  public static String write(Scenario scenario) {
    Mapping config = new Mapping();
    scenario.config().getOverrides().forEach((key, value) -> config.add(key, quote(value)));
    List<String> lines =
        new ArrayList<>(
            List.of(
                "version: " + ScenarioReader.FORMAT_VERSION,
                "name: " + quote(scenario.name()),
                "seed: " + scenario.seed(),
                "duration: " + formatTime(scenario.durationNanos()),
                "cluster: "
                    + new Mapping()
                        .add("nodes", scenario.cluster().nodeCount())
                        .add("machines", scenario.cluster().machineCount())
                        .addIf(
                            scenario.cluster().zoneCount() > 0,
                            "zones",
                            scenario.cluster().zoneCount())
                        .addIf(
                            scenario.cluster().coreCount() > 0,
                            "cores",
                            scenario.cluster().coreCount())
                        .addIf(
                            scenario.cluster().layout().nodeCount() > 1,
                            "node_cores",
                            scenario.cluster().layout().nodeCount())
                        .addIf(scenario.cluster().layout().hasSerialKinds(), "serial_kinds", true)
                        .addIf(
                            !scenario.cluster().seeds().equals(Selection.ALL),
                            "seeds",
                            formatSelection(scenario.cluster().seeds()))
                        .addIf(
                            !scenario.cluster().nonHosts().equals(ClusterSpec.NO_NODES),
                            "non_hosts",
                            formatSelection(scenario.cluster().nonHosts())),
                "network: " + formatNetwork(scenario.network()),
                "config: " + config,
                "workload: " + formatWorkload(scenario.workload())));
    lines.removeIf(line -> line.endsWith(": {}"));
    if (!scenario.expectations().isEmpty()) {
      lines.add("expect: " + scenario.expectations().toString().toLowerCase(Locale.ROOT));
    }
    if (!scenario.faults().isEmpty()) {
      lines.add("faults:");
      scenario.faults().forEach(fault -> lines.add("  - " + formatFault(fault)));
    }
    return String.join("\n", lines) + "\n";
  }

  /** Returns one fault as a YAML flow mapping. */
  public static String formatFault(Fault fault) {
    FaultEffect effect = fault.effect();
    Mapping mapping =
        new Mapping()
            .add("at", formatTime(fault.atNanos()))
            .addIf(fault.forNanos() != Fault.UNBOUNDED, "for", formatTime(fault.forNanos()))
            .addIf(fault.everyNanos() > 0, "every", formatTime(fault.everyNanos()))
            .add("type", effect.getType());
    if (effect instanceof FaultEffect.OnNodes onNodes) {
      addNodeEffect(mapping.add("nodes", formatSelection(onNodes.nodes())), onNodes);
    } else if (effect instanceof FaultEffect.Directed directed) {
      addDirectedEffect(mapping, directed);
    } else if (effect instanceof FaultEffect.Bandwidth bandwidth) {
      mapping.add("rate", formatQuantity(bandwidth.bitsPerSecond(), RATE_UNITS));
    } else if (effect instanceof FaultEffect.StoreRollback rollback) {
      mapping.add("age", formatTime(rollback.ageNanos()));
    } else if (effect instanceof FaultEffect.SlowHandler slow) {
      mapping
          .add("length", formatTime(slow.handlerNanos()))
          .add("busy_share", formatNumber(slow.busyShare()))
          .addIf(slow.isParallel(), "parallel", true);
    } else if (effect instanceof FaultEffect.Partition partition) {
      mapping.add(
          "groups", partition.groups().stream().map(ScenarioWriter::formatSelection).toList());
    }
    return mapping.addIf(fault.isExternal(), "external", true).toString();
  }

  private static void addDirectedEffect(Mapping mapping, FaultEffect.Directed effect) {
    mapping.addIf(
        !(effect.from() instanceof Selection.All), "from", formatSelection(effect.from()));
    mapping.addIf(!(effect.to() instanceof Selection.All), "to", formatSelection(effect.to()));
    if (effect instanceof FaultEffect.Loss loss) {
      mapping
          .add("rate", formatNumber(loss.rate()))
          .addIf(loss.meanBurstLength() > 1, "burst", formatNumber(loss.meanBurstLength()))
          .addIf(
              loss.minSizeBytes() > 0, "min_size", formatQuantity(loss.minSizeBytes(), SIZE_UNITS));
    } else if (effect instanceof FaultEffect.Delay delay) {
      mapping
          .add("latency", formatTime(delay.latencyNanos()))
          .add("jitter", formatTime(delay.jitterNanos()));
    } else if (effect instanceof FaultEffect.Duplicate duplicate) {
      mapping.add("rate", formatNumber(duplicate.rate()));
    } else if (effect instanceof FaultEffect.Corrupt corrupt) {
      mapping.add("rate", formatNumber(corrupt.rate()));
    } else if (effect instanceof FaultEffect.BlockedPort blocked) {
      mapping.add("port", blocked.port().name().toLowerCase(Locale.ROOT));
    }
  }

  private static void addNodeEffect(Mapping mapping, FaultEffect.OnNodes effect) {
    if (effect instanceof FaultEffect.Pause pause) {
      mapping.add("length", formatTime(pause.lengthNanos()));
    } else if (effect instanceof FaultEffect.Slow slow) {
      mapping.add("factor", formatNumber(slow.factor()));
    } else if (effect instanceof FaultEffect.Crash crash) {
      addRestartDelay(mapping, crash.restartAfterNanos());
      mapping.addIf(
          crash.disk() != DiskState.INTACT, "disk", crash.disk().name().toLowerCase(Locale.ROOT));
      mapping.addIf(crash.isWitnessed(), "witnessed", true);
    } else if (effect instanceof FaultEffect.Leave leave) {
      addRestartDelay(mapping, leave.restartAfterNanos());
      mapping.addIf(leave.isForced(), "force", true);
      mapping.addIf(
          leave.timeoutNanos() != Fault.UNBOUNDED, "timeout", formatTime(leave.timeoutNanos()));
    } else if (effect instanceof FaultEffect.StoreFailure failure) {
      mapping.add("mode", failure.mode().name().toLowerCase(Locale.ROOT));
    } else if (effect instanceof FaultEffect.Recover recover) {
      mapping.addIf(recover.tokenFloor() > 0, "token_floor", recover.tokenFloor());
    } else if (effect instanceof FaultEffect.MaxPause change) {
      mapping.add("value", formatTime(change.valueNanos()));
    } else if (effect instanceof FaultEffect.Wire wire) {
      mapping.add(wire.isActivation() ? "activate" : "max_version", wire.version());
    } else if (effect instanceof FaultEffect.ClockStep step) {
      mapping.add("wall_step", formatTime(step.stepNanos()));
    } else if (effect instanceof FaultEffect.ClockDrift drift) {
      mapping.add("drift_ppm", drift.driftPpm());
    }
  }

  private static void addRestartDelay(Mapping mapping, long delayNanos) {
    mapping.addIf(delayNanos != Fault.UNBOUNDED, "restart_after", formatTime(delayNanos));
  }

  private static Mapping formatNetwork(NetworkSpec network) {
    Map<String, String> defaults = formatNetworkValues(NetworkSpec.DEFAULT);
    Mapping mapping = new Mapping();
    formatNetworkValues(network)
        .forEach(
            (key, value) ->
                mapping.addIf(
                    network.explicitKeys().contains(key) || !value.equals(defaults.get(key)),
                    key,
                    value));
    return mapping;
  }

  private static Map<String, String> formatNetworkValues(NetworkSpec network) {
    Map<String, String> values = new LinkedHashMap<>();
    values.put("latency", formatTime(network.latencyNanos()));
    values.put("jitter", formatTime(network.jitterNanos()));
    values.put("loss", formatNumber(network.lossRate()));
    values.put("bandwidth", formatQuantity(network.bitsPerSecond(), RATE_UNITS));
    values.put("queue", formatQuantity(network.queueBytes(), SIZE_UNITS));
    values.put("mtu", Integer.toString(network.mtuBytes()));
    values.put("datagram_rate", Integer.toString(network.datagramRate()));
    return values;
  }

  private static Mapping formatWorkload(WorkloadSpec workload) {
    double rate = workload.requestRate();
    MatchSpec match = workload.match();
    RelaySpec relay = workload.relay();
    AlarmSpec alarm = workload.alarm();
    InputSpec inputs = workload.inputs();
    TransferSpec transfers = workload.transfers();
    AccountSpec accounts = workload.accounts();
    return new Mapping()
        .addIf(workload.actorCount() > 0, "actors", workload.actorCount())
        .addIf(workload.lifetimeNanos() > 0, "lifetime", formatTime(workload.lifetimeNanos()))
        .addIf(rate > 0, "rate", rate == WorkloadSpec.MAX_RATE ? "max" : formatNumber(rate))
        .addIf(workload.lookupRate() > 0, "lookup_rate", formatNumber(workload.lookupRate()))
        .addIf(workload.zipfExponent() > 0, "zipf", formatNumber(workload.zipfExponent()))
        .addIf(
            workload.payloadBytes() != WorkloadSpec.NONE.payloadBytes(),
            "payload",
            formatQuantity(workload.payloadBytes(), SIZE_UNITS))
        .addIf(workload.fanOut() > 0, "fan_out", workload.fanOut())
        .addIf(workload.localShare() > 0, "local_share", formatNumber(workload.localShare()))
        .addIf(workload.rampNanos() > 0, "ramp", formatTime(workload.rampNanos()))
        .addIf(workload.durableShare() > 0, "durable_share", formatNumber(workload.durableShare()))
        .addIf(
            workload.tracedShare() != WorkloadSpec.AUTOMATIC,
            "traced_share",
            formatNumber(workload.tracedShare()))
        .addIf(match != null, "match", match == null ? "" : formatMatch(match))
        .addIf(relay != null, "relay", relay == null ? "" : formatRelay(relay))
        .addIf(alarm != null, "alarm", alarm == null ? "" : formatAlarm(alarm))
        .addIf(inputs != null, "inputs", inputs == null ? "" : formatInputs(inputs))
        .addIf(transfers != null, "transfers", transfers == null ? "" : formatTransfers(transfers))
        .addIf(accounts != null, "accounts", accounts == null ? "" : formatAccounts(accounts));
  }

  private static Mapping formatAccounts(AccountSpec accounts) {
    return new Mapping()
        .add("names", accounts.nameCount())
        .add("rate", formatNumber(accounts.rate()))
        .addIf(accounts.isParallel(), "parallel", true);
  }

  private static Mapping formatInputs(InputSpec inputs) {
    return new Mapping()
        .add("clients", inputs.clientCount())
        .add("rate", formatNumber(inputs.rate()))
        .addIf(inputs.failureShare() > 0, "failure_share", formatNumber(inputs.failureShare()))
        .addIf(inputs.isReplicated(), "replicated", true)
        .addIf(inputs.subscriberCount() > 0, "subscribers", inputs.subscriberCount());
  }

  private static Mapping formatTransfers(TransferSpec transfers) {
    return new Mapping()
        .add("wallets", transfers.walletCount())
        .add("rate", formatNumber(transfers.rate()))
        .addIf(
            transfers.failureShare() > 0, "failure_share", formatNumber(transfers.failureShare()))
        .addIf(transfers.isReplicated(), "replicated", true);
  }

  private static Mapping formatAlarm(AlarmSpec alarm) {
    return new Mapping()
        .add("names", alarm.nameCount())
        .add("rate", formatNumber(alarm.rate()))
        .addIf(alarm.failureShare() > 0, "failure_share", formatNumber(alarm.failureShare()))
        .add("idle_timeout", formatTime(alarm.idleTimeoutNanos()))
        .addIf(alarm.isParallel(), "parallel", true);
  }

  private static Mapping formatRelay(RelaySpec relay) {
    return new Mapping()
        .add("pairs", relay.pairCount())
        .add("rate", formatNumber(relay.rate()))
        .addIf(relay.stopShare() > 0, "stop_share", formatNumber(relay.stopShare()))
        .addIf(relay.isDurable(), "idle_timeout", formatTime(relay.idleTimeoutNanos()))
        .addIf(relay.isParallel(), "parallel", true);
  }

  private static Mapping formatMatch(MatchSpec match) {
    return new Mapping()
        .add("size", match.size())
        .add("tick_rate", formatNumber(match.tickRate()))
        .add("placement", match.placement().name().toLowerCase(Locale.ROOT))
        .addIf(match.fastShare() > 0, "fast_share", formatNumber(match.fastShare()))
        .addIf(match.isReplicated(), "replicated", true)
        .addIf(
            match.stateBytes() != MatchSpec.DEFAULT_STATE_BYTES,
            "state_size",
            formatQuantity(match.stateBytes(), SIZE_UNITS))
        .addIf(
            match.growthBytes() > 0,
            "state_growth",
            formatQuantity(match.growthBytes(), SIZE_UNITS));
  }

  private static String formatSelection(Selection selection) {
    if (selection instanceof Selection.Nodes nodes) {
      return formatIndexes(nodes.indexes());
    } else if (selection instanceof Selection.Machines machines) {
      return "{machines: " + formatIndexes(machines.indexes()) + "}";
    }
    return selection instanceof Selection.Random draw ? "{random: " + draw.count() + "}" : "all";
  }

  private static String formatIndexes(List<Integer> indexes) {
    BitSet bits = new BitSet();
    indexes.forEach(bits::set);
    StringJoiner ranges = new StringJoiner(", ", "[", "]");
    for (int first = bits.nextSetBit(0);
        first >= 0;
        first = bits.nextSetBit(bits.nextClearBit(first))) {
      int last = bits.nextClearBit(first) - 1;
      ranges.add(first == last ? Integer.toString(first) : "\"" + first + "-" + last + "\"");
    }
    return ranges.toString();
  }

  private static String formatTime(long nanos) {
    return formatQuantity(nanos, TIME_UNITS);
  }

  /** Uses the largest unit that divides {@code value}; the last unit's factor is 1. */
  private static String formatQuantity(long value, List<Unit> units) {
    Unit unit =
        units.stream()
            .filter(candidate -> value % candidate.factor() == 0)
            .findFirst()
            .orElseThrow();
    return value / unit.factor() + unit.symbol();
  }

  /**
   * Returns the shortest decimal that reads back exactly; {@code Double.toString} varies by JDK.
   */
  private static String formatNumber(double value) {
    BigDecimal exact = new BigDecimal(value);
    for (int precision = 1; ; precision++) {
      BigDecimal rounded = exact.round(new MathContext(precision));
      if (rounded.doubleValue() == value) {
        return rounded.toPlainString();
      }
    }
  }

  /** Leaves plain words as they are; a JSON string is also a YAML string. */
  private static String quote(String text) {
    return text.matches("(?!(?i)null$)\\w[\\w.-]*") ? text : TextNode.valueOf(text).toString();
  }
}
