package io.kinetra.scenario;

import static io.kinetra.scenario.ValueParsers.FRACTION;
import static io.kinetra.scenario.ValueParsers.NETWORK_DELAY;
import static io.kinetra.scenario.ValueParsers.createDurationParser;
import static io.kinetra.scenario.ValueParsers.createIntegerParser;
import static io.kinetra.scenario.ValueParsers.createNumberParser;
import static io.kinetra.scenario.ValueParsers.createSizeParser;

import io.kinetra.config.YamlReader;
import io.kinetra.config.YamlValue;
import io.kinetra.core.CoreConfigKeys;
import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.model.Core;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and validates scenario files. Every failure is a {@code BadInputException}. */
public final class ScenarioReader {
  /** The version of the format, which a file may state as {@code version}. */
  public static final int FORMAT_VERSION = 1;

  public static final int MAX_NODE_COUNT = 8_192;
  private static final int MAX_ACTOR_COUNT = 100_000_000;
  private static final int MAX_FAN_OUT = 1_000;
  private static final int MAX_ZIPF_EXPONENT = 10;
  private static final double MIN_TICK_RATE = 0.01;
  private static final int MAX_TICK_RATE = 1_000;
  private static final Function<String, Double> RATE = createNumberParser(0, 10_000_000);
  private static final List<String> KEYS =
      List.of(
          "version",
          "name",
          "seed",
          "duration",
          "cluster",
          "network",
          "config",
          "workload",
          "faults",
          "expect");
  private static final List<String> NETWORK_KEYS =
      List.of("latency", "jitter", "loss", "bandwidth", "queue", "mtu", "datagram_rate");
  private static final List<String> WORKLOAD_KEYS =
      List.of(
          "actors",
          "lifetime",
          "rate",
          "lookup_rate",
          "zipf",
          "payload",
          "fan_out",
          "local_share",
          "ramp",
          "durable_share",
          "traced_share",
          "match",
          "relay",
          "alarm",
          "inputs",
          "transfers",
          "accounts");

  private ScenarioReader() {}

  /**
   * Reads a file.
   *
   * @param assignments the values of {@code --set}, applied in order
   * @param knownKeys the keys that are accepted under {@code config}
   */
  public static Scenario readFile(
      Path file, List<String> assignments, List<ConfigKey<?>> knownKeys) {
    YamlValue root = YamlReader.readFile(file);
    for (String assignment : assignments) {
      root = YamlReader.applyAssignment(root, assignment);
    }
    return read(
        root, String.valueOf(file.getFileName()).replaceFirst("(?i)\\.ya?ml$", ""), knownKeys);
  }

  /** Reads a file whose {@code config} may have keys that the caller does not know. */
  public static Scenario readIgnoringConfig(Path file) {
    return readFile(file, List.of("config={}"), List.of());
  }

  /** Reads {@code text}, accepting the core's keys under {@code config}. */
  public static Scenario readText(String text) {
    return readText(text, CoreConfigKeys.ALL);
  }

  public static Scenario readText(String text, List<ConfigKey<?>> knownKeys) {
    return read(YamlReader.readText("scenario", text), "scenario", knownKeys);
  }

  private static Scenario read(YamlValue root, String defaultName, List<ConfigKey<?>> knownKeys) {
    root.parseOrDefault("version", ScenarioReader::parseVersion, FORMAT_VERSION);
    root.checkKeys(KEYS);
    long durationNanos =
        root.getRequired("duration").parse(createDurationParser("1ms", ValueParsers.MAX_TIME));
    ClusterSpec cluster = readCluster(root.getOrBlank("cluster"));
    return new Scenario(
        root.parseOrDefault("name", String::strip, defaultName),
        root.parseOrDefault(
            "seed", text -> ValueParsers.parseInteger(text, Long.MIN_VALUE, Long.MAX_VALUE), 1L),
        durationNanos,
        cluster,
        readNetwork(root.getOrBlank("network")),
        root.getOrBlank("config").readConfig(Config.DEFAULT, knownKeys),
        readWorkload(root.getOrBlank("workload"), durationNanos),
        new FaultReader(cluster, durationNanos).readFaults(root.getOrBlank("faults")),
        readExpectations(root));
  }

  private static int parseVersion(String text) {
    if (!text.strip().equals(Integer.toString(FORMAT_VERSION))) {
      throw new IllegalArgumentException(
          "value '"
              + text
              + "' must be "
              + FORMAT_VERSION
              + ", the only format version that this build reads");
    }
    return FORMAT_VERSION;
  }

  private static Set<Expectation> readExpectations(YamlValue root) {
    YamlValue value = root.find("expect");
    if (value == null) {
      return Collections.emptySet();
    }
    return (value.isList() ? value.getItems() : List.of(value))
        .stream()
            .map(item -> item.parse(ValueParsers.createEnumParser(Expectation.OUTAGE)))
            .collect(Collectors.toCollection(TreeSet::new));
  }

  private static ClusterSpec readCluster(YamlValue cluster) {
    cluster.checkKeys(
        List.of(
            "nodes",
            "machines",
            "zones",
            "cores",
            "node_cores",
            "serial_kinds",
            "seeds",
            "non_hosts"));
    int nodeCount = cluster.getRequired("nodes").parse(createIntegerParser(1, MAX_NODE_COUNT));
    int machineCount =
        cluster.parseOrDefault("machines", createIntegerParser(1, nodeCount), nodeCount);
    ClusterSpec spec =
        new ClusterSpec(
            nodeCount,
            machineCount,
            cluster.parseOrDefault("cores", createIntegerParser(0, 1_024), 0),
            cluster.parseOrDefault("zones", createIntegerParser(0, machineCount), 0),
            Selection.ALL,
            ClusterSpec.NO_NODES,
            new ProcessLayout(
                cluster.parseOrDefault("node_cores", createIntegerParser(1, Core.MAX_COUNT), 1),
                cluster.parseOrDefault("serial_kinds", ValueParsers::parseBoolean, false)));
    Selection seeds = new SelectionReader(spec).readOptional(cluster, "seeds");
    if (seeds instanceof Selection.Random) {
      throw cluster.getRequired("seeds").createError("must not be random");
    }
    if (cluster.find("non_hosts") == null) {
      return spec.withSeeds(seeds);
    }
    Selection nonHosts = new SelectionReader(spec).readOptional(cluster, "non_hosts");
    if (nonHosts instanceof Selection.Random
        || spec.getFixedNodes(nonHosts).cardinality() == nodeCount) {
      throw cluster
          .getRequired("non_hosts")
          .createError("must not be random, and must leave a host");
    }
    return spec.withSeeds(seeds).withNonHosts(nonHosts);
  }

  private static NetworkSpec readNetwork(YamlValue network) {
    network.checkKeys(NETWORK_KEYS);
    NetworkSpec defaults = NetworkSpec.DEFAULT;
    return new NetworkSpec(
        network.parseOrDefault(
            "latency", createDurationParser("1us", "1h"), defaults.latencyNanos()),
        network.parseOrDefault("jitter", NETWORK_DELAY, defaults.jitterNanos()),
        network.parseOrDefault("loss", FRACTION, defaults.lossRate()),
        network.parseOrDefault("bandwidth", ValueParsers::parseBandwidth, defaults.bitsPerSecond()),
        network.parseOrDefault("queue", createSizeParser("2KiB", "1GiB"), defaults.queueBytes()),
        network
            .parseOrDefault("mtu", createSizeParser("576B", "65535B"), (long) defaults.mtuBytes())
            .intValue(),
        network.parseOrDefault("datagram_rate", createIntegerParser(0, 1_000_000_000), 0),
        NETWORK_KEYS.stream().filter(key -> network.find(key) != null).toList());
  }

  private static WorkloadSpec readWorkload(YamlValue workload, long durationNanos) {
    workload.checkKeys(WORKLOAD_KEYS);
    WorkloadSpec defaults = WorkloadSpec.NONE;
    WorkloadSpec spec =
        new WorkloadSpec(
            workload.parseOrDefault("actors", createIntegerParser(0, MAX_ACTOR_COUNT), 0),
            workload.parseOrDefault(
                "lifetime", createDurationParser("1s", ValueParsers.MAX_TIME), 0L),
            workload.parseOrDefault("rate", ScenarioReader::parseRequestRate, 0.0),
            workload.parseOrDefault("lookup_rate", RATE, 0.0),
            workload.parseOrDefault("zipf", createNumberParser(0, MAX_ZIPF_EXPONENT), 0.0),
            workload
                .parseOrDefault(
                    "payload", createSizeParser("0B", "16MiB"), (long) defaults.payloadBytes())
                .intValue(),
            workload.parseOrDefault("fan_out", createIntegerParser(0, MAX_FAN_OUT), 0),
            workload.parseOrDefault("local_share", FRACTION, 0.0),
            workload.parseOrDefault("ramp", ValueParsers.TIME, 0L),
            workload.parseOrDefault("durable_share", FRACTION, 0.0),
            workload.parseOrDefault("traced_share", FRACTION, WorkloadSpec.AUTOMATIC),
            readMatch(workload.find("match")),
            readRelay(workload.find("relay")),
            readAlarm(workload.find("alarm")),
            readInputs(workload.find("inputs")),
            readTransfers(workload.find("transfers")),
            readAccounts(workload.find("accounts")));
    MatchSpec match = spec.match();
    if (match != null && spec.actorCount() < match.getActorCount()) {
      throw workload
          .getOrBlank("actors")
          .createError(
              "must be at least " + match.getActorCount() + ", one match and its sessions");
    }
    if (spec.isReplicated() && (spec.fanOut() > 0 || spec.durableShare() > 0)) {
      throw workload
          .getRequired(spec.fanOut() > 0 ? "fan_out" : "durable_share")
          .createError("must be 0 when match.replicated is true");
    }
    if (spec.rampNanos() >= durationNanos) {
      throw workload
          .getRequired("ramp")
          .createError("must be less than duration, which includes it");
    }
    if (spec.actorCount() == 0 && spec.requestRate() + spec.lookupRate() > 0) {
      throw workload
          .getOrBlank("actors")
          .createError(
              "must be between 1 and " + MAX_ACTOR_COUNT + " when rate or lookup_rate is above 0");
    }
    return spec;
  }

  private static @Nullable MatchSpec readMatch(@Nullable YamlValue match) {
    if (match == null) {
      return null;
    }
    match.checkKeys(
        List.of(
            "size",
            "tick_rate",
            "placement",
            "fast_share",
            "replicated",
            "state_size",
            "state_growth"));
    double tickRate = match.getRequired("tick_rate").parse(createNumberParser(0, MAX_TICK_RATE));
    if (tickRate < MIN_TICK_RATE) {
      throw match.getRequired("tick_rate").createError("must be at least 0.01");
    }
    return new MatchSpec(
        match.getRequired("size").parse(createIntegerParser(1, MAX_FAN_OUT)),
        tickRate,
        match.parseOrDefault(
            "placement",
            ValueParsers.createEnumParser(MatchSpec.Mode.NONE),
            MatchSpec.Mode.AUTOMATIC),
        match.parseOrDefault("fast_share", FRACTION, 0.0),
        match.parseOrDefault("replicated", ValueParsers::parseBoolean, false),
        match
            .parseOrDefault(
                "state_size", createSizeParser("0B", "16MiB"), (long) MatchSpec.DEFAULT_STATE_BYTES)
            .intValue(),
        match.parseOrDefault("state_growth", createSizeParser("0B", "16MiB"), 0L).intValue());
  }

  private static @Nullable RelaySpec readRelay(@Nullable YamlValue relay) {
    if (relay == null) {
      return null;
    }
    relay.checkKeys(List.of("pairs", "rate", "stop_share", "idle_timeout", "parallel"));
    return new RelaySpec(
        relay.getRequired("pairs").parse(createIntegerParser(1, MAX_ACTOR_COUNT)),
        relay.getRequired("rate").parse(RATE),
        relay.parseOrDefault("stop_share", FRACTION, 0.0),
        relay.parseOrDefault(
            "idle_timeout", createDurationParser("1ms", ValueParsers.MAX_TIME), 0L),
        relay.parseOrDefault("parallel", ValueParsers::parseBoolean, false));
  }

  private static @Nullable InputSpec readInputs(@Nullable YamlValue inputs) {
    if (inputs == null) {
      return null;
    }
    inputs.checkKeys(List.of("clients", "rate", "failure_share", "replicated", "subscribers"));
    return new InputSpec(
        inputs.getRequired("clients").parse(createIntegerParser(1, 10_000)),
        inputs.getRequired("rate").parse(RATE),
        inputs.parseOrDefault("failure_share", FRACTION, 0.0),
        inputs.parseOrDefault("replicated", ValueParsers::parseBoolean, false),
        inputs.parseOrDefault("subscribers", createIntegerParser(0, 10_000), 0));
  }

  private static @Nullable TransferSpec readTransfers(@Nullable YamlValue transfers) {
    if (transfers == null) {
      return null;
    }
    transfers.checkKeys(List.of("wallets", "rate", "failure_share", "replicated"));
    return new TransferSpec(
        transfers.getRequired("wallets").parse(createIntegerParser(1, 1_000)),
        transfers.getRequired("rate").parse(RATE),
        transfers.parseOrDefault("failure_share", FRACTION, 0.0),
        transfers.parseOrDefault("replicated", ValueParsers::parseBoolean, false));
  }

  private static @Nullable AccountSpec readAccounts(@Nullable YamlValue accounts) {
    if (accounts == null) {
      return null;
    }
    accounts.checkKeys(List.of("names", "rate", "parallel"));
    return new AccountSpec(
        accounts.getRequired("names").parse(createIntegerParser(1, 1_000)),
        accounts.getRequired("rate").parse(RATE),
        accounts.parseOrDefault("parallel", ValueParsers::parseBoolean, false));
  }

  private static @Nullable AlarmSpec readAlarm(@Nullable YamlValue alarm) {
    if (alarm == null) {
      return null;
    }
    alarm.checkKeys(List.of("names", "rate", "failure_share", "idle_timeout", "parallel"));
    return new AlarmSpec(
        alarm.getRequired("names").parse(createIntegerParser(1, MAX_ACTOR_COUNT)),
        alarm.getRequired("rate").parse(RATE),
        alarm.parseOrDefault("failure_share", FRACTION, 0.0),
        alarm.getRequired("idle_timeout").parse(createDurationParser("1ms", ValueParsers.MAX_TIME)),
        alarm.parseOrDefault("parallel", ValueParsers::parseBoolean, false));
  }

  private static double parseRequestRate(String text) {
    try {
      return text.strip().equalsIgnoreCase("max") ? WorkloadSpec.MAX_RATE : RATE.apply(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(e.getMessage() + ", or max", e);
    }
  }
}
