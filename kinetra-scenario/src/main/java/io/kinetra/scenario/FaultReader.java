package io.kinetra.scenario;

import static io.kinetra.scenario.ValueParsers.FRACTION;
import static io.kinetra.scenario.ValueParsers.NETWORK_DELAY;
import static io.kinetra.scenario.ValueParsers.POSITIVE_TIME;
import static io.kinetra.scenario.ValueParsers.TIME;
import static io.kinetra.scenario.ValueParsers.createNumberParser;

import io.kinetra.config.YamlValue;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.core.transport.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads a scenario's {@code faults}. */
final class FaultReader {
  private static final int MAX_FAULT_COUNT = 100_000;

  /** The limit on actions, counted once for each node and repetition; it bounds the timeline. */
  private static final long MAX_ACTION_COUNT = 2_000_000;

  private static final int MAX_DRIFT_PPM = 100_000;
  private static final int MAX_BURST_LENGTH = 1_000_000;
  private static final int MAX_CPU_FACTOR = 100_000;
  private static final List<String> COMMON_KEYS = List.of("type", "at", "for", "every", "external");

  private enum Type {
    LOSS("rate burst min_size from to"),
    DELAY("latency jitter from to"),
    DUPLICATE("rate from to"),
    CORRUPT("rate from to"),
    BLOCKED_PORT("port from to"),
    BANDWIDTH("rate"),
    PARTITION("groups"),
    STORE_STALL(""),
    STORE_FAILURE("nodes mode"),
    STORE_ROLLBACK("age"),
    ACCEPT_LOST("nodes"),
    SLOW_HANDLER("length busy_share parallel"),
    PAUSE("nodes length"),
    SLOW("nodes factor"),
    READ_ONLY_DISK("nodes"),
    CRASH("nodes restart_after disk witnessed"),
    LEAVE("nodes restart_after force timeout"),
    RECOVER("nodes token_floor"),
    MAX_PAUSE("nodes value"),
    WIRE("nodes max_version activate"),
    CLOCK("nodes wall_step drift_ppm");

    private final String keys;

    Type(String keys) {
      this.keys = keys;
    }

    List<String> getAcceptedKeys() {
      return Stream.concat(
              COMMON_KEYS.stream(), Stream.of(keys.split(" ", -1)).filter(key -> !key.isEmpty()))
          .toList();
    }
  }

  private final ClusterSpec cluster;
  private final long durationNanos;
  private final SelectionReader selections;

  FaultReader(ClusterSpec cluster, long durationNanos) {
    this.cluster = cluster;
    this.durationNanos = durationNanos;
    this.selections = new SelectionReader(cluster);
  }

  List<Fault> readFaults(YamlValue list) {
    if (list.getItems().size() > MAX_FAULT_COUNT) {
      throw list.createError(
          "has " + list.getItems().size() + " entries; the limit is " + MAX_FAULT_COUNT);
    }
    List<Fault> faults = new ArrayList<>();
    long actionCount = 0;
    for (YamlValue item : list.getItems()) {
      Fault fault = readFault(item);
      actionCount += countActions(fault);
      if (actionCount > MAX_ACTION_COUNT) {
        throw item.createError(
            "brings the count of actions (nodes times repetitions) to "
                + actionCount
                + "; the limit is "
                + MAX_ACTION_COUNT);
      }
      if (fault.effect() instanceof FaultEffect.StoreRollback
          && faults.stream()
              .anyMatch(other -> other.effect() instanceof FaultEffect.StoreRollback)) {
        throw item.createError("is a second store_rollback; the limit is 1");
      }
      faults.add(fault);
    }
    return faults;
  }

  private Fault readFault(YamlValue value) {
    Type type = value.getRequired("type").parse(ValueParsers.createEnumParser(Type.LOSS));
    value.checkKeys(type.getAcceptedKeys());
    Fault fault =
        new Fault(
            value.parseOrDefault("at", TIME, 0L),
            value.parseOrDefault("for", POSITIVE_TIME, Fault.UNBOUNDED),
            value.parseOrDefault("every", POSITIVE_TIME, 0L),
            readEffect(type, value),
            value.parseOrDefault("external", ValueParsers::parseBoolean, false));
    if (fault.effect().isCondition() && fault.everyNanos() > 0) {
      throw value
          .getRequired("every")
          .createError("is accepted only with pause, crash, leave, wire and a clock's wall_step");
    }
    if (!fault.effect().isCondition()
        && fault.everyNanos() == 0
        && fault.forNanos() != Fault.UNBOUNDED) {
      throw value
          .getRequired("for")
          .createError(
              "bounds the repetition of an action and needs every; one action lasts for its length"
                  + " or restart_after");
    }
    return fault;
  }

  private FaultEffect readEffect(Type type, YamlValue value) {
    Selection from = selections.readOptional(value, "from");
    Selection to = selections.readOptional(value, "to");
    return switch (type) {
      case LOSS ->
          new FaultEffect.Loss(
              readRate(value),
              value.parseOrDefault("burst", createNumberParser(1, MAX_BURST_LENGTH), 1.0),
              value
                  .parseOrDefault("min_size", ValueParsers.createSizeParser("0B", "65535B"), 0L)
                  .intValue(),
              from,
              to);
      case DELAY -> readDelay(value, from, to);
      case DUPLICATE -> new FaultEffect.Duplicate(readRate(value), from, to);
      case CORRUPT -> new FaultEffect.Corrupt(readRate(value), from, to);
      case BLOCKED_PORT ->
          new FaultEffect.BlockedPort(
              value.getRequired("port").parse(ValueParsers.createEnumParser(Channel.DATA)),
              from,
              to);
      case BANDWIDTH ->
          new FaultEffect.Bandwidth(value.getRequired("rate").parse(ValueParsers::parseBandwidth));
      case PARTITION ->
          new FaultEffect.Partition(selections.readGroups(value.getRequired("groups")));
      case PAUSE ->
          new FaultEffect.Pause(readNodes(value), value.getRequired("length").parse(POSITIVE_TIME));
      case SLOW ->
          new FaultEffect.Slow(
              readNodes(value),
              value.getRequired("factor").parse(createNumberParser(1, MAX_CPU_FACTOR)));
      case READ_ONLY_DISK -> new FaultEffect.ReadOnlyDisk(readNodes(value));
      case CRASH -> readCrash(value);
      case LEAVE -> readLeave(value);
      case RECOVER ->
          new FaultEffect.Recover(
              selections.readOptional(value, "nodes"),
              value.parseOrDefault("token_floor", FaultReader::parseTokenFloor, 0L));
      case STORE_STALL -> new FaultEffect.StoreStall();
      case STORE_FAILURE -> readStoreFailure(value);
      case STORE_ROLLBACK -> readRollback(value);
      case ACCEPT_LOST -> readAcceptLost(value);
      case SLOW_HANDLER -> readSlowHandler(value);
      case CLOCK -> readClock(value);
      case MAX_PAUSE ->
          new FaultEffect.MaxPause(
              readNodes(value), value.getRequired("value").parse(TimeoutConfig.MAX_PAUSE.parser()));
      case WIRE -> readWire(value);
    };
  }

  private static FaultEffect readDelay(YamlValue value, Selection from, Selection to) {
    if (value.find("latency") == null && value.find("jitter") == null) {
      throw value.createError("a delay needs latency, jitter or both");
    }
    return new FaultEffect.Delay(
        value.parseOrDefault("latency", NETWORK_DELAY, 0L),
        value.parseOrDefault("jitter", NETWORK_DELAY, 0L),
        from,
        to);
  }

  private static FaultEffect readSlowHandler(YamlValue value) {
    return new FaultEffect.SlowHandler(
        value.getRequired("length").parse(ValueParsers.createDurationParser("1ms", "1s")),
        value.getRequired("busy_share").parse(FRACTION),
        value.parseOrDefault("parallel", ValueParsers::parseBoolean, false));
  }

  private FaultEffect readCrash(YamlValue value) {
    DiskState disk =
        value.parseOrDefault(
            "disk", ValueParsers.createEnumParser(DiskState.INTACT), DiskState.INTACT);
    return new FaultEffect.Crash(
        readNodes(value),
        readRestartDelay(value),
        disk,
        value.parseOrDefault("witnessed", ValueParsers::parseBoolean, false));
  }

  private FaultEffect readLeave(YamlValue value) {
    boolean isForced = value.parseOrDefault("force", ValueParsers::parseBoolean, false);
    long timeoutNanos = value.parseOrDefault("timeout", POSITIVE_TIME, Fault.UNBOUNDED);
    if (!isForced && timeoutNanos != Fault.UNBOUNDED) {
      throw value.getRequired("timeout").createError("is accepted only with force: true");
    }
    return new FaultEffect.Leave(readNodes(value), readRestartDelay(value), isForced, timeoutNanos);
  }

  private FaultEffect readStoreFailure(YamlValue value) {
    FaultEffect.StoreFailure.Mode defaultMode = FaultEffect.StoreFailure.Mode.CALLS;
    return new FaultEffect.StoreFailure(
        selections.readOptional(value, "nodes"),
        value.parseOrDefault("mode", ValueParsers.createEnumParser(defaultMode), defaultMode));
  }

  private static FaultEffect readRollback(YamlValue value) {
    var unused = value.getRequired("for");
    return new FaultEffect.StoreRollback(value.getRequired("age").parse(POSITIVE_TIME));
  }

  private FaultEffect readAcceptLost(YamlValue value) {
    Selection nodes = readNodes(value);
    if (nodes instanceof Selection.Random || value.find("every") != null) {
      throw value.createError("accept_lost takes neither random nodes nor every");
    }
    return new FaultEffect.AcceptLost(nodes);
  }

  private FaultEffect readClock(YamlValue value) {
    YamlValue step = value.find("wall_step");
    if ((step == null) == (value.find("drift_ppm") == null)) {
      throw value.createError("a clock fault needs exactly one of wall_step and drift_ppm");
    }
    return step != null
        ? new FaultEffect.ClockStep(
            readNodes(value), step.parse(ValueParsers.createDurationParser("-100000h", "100000h")))
        : new FaultEffect.ClockDrift(
            readNodes(value),
            value
                .getRequired("drift_ppm")
                .parse(ValueParsers.createIntegerParser(-MAX_DRIFT_PPM, MAX_DRIFT_PPM)));
  }

  private FaultEffect readWire(YamlValue value) {
    boolean isActivation = value.find("activate") != null;
    if (isActivation == (value.find("max_version") != null)) {
      throw value.createError("a wire action needs exactly one of max_version and activate");
    }
    return new FaultEffect.Wire(
        readNodes(value),
        value
            .getRequired(isActivation ? "activate" : "max_version")
            .parse(ControlConfig.MAX_WIRE_VERSION.parser()),
        isActivation);
  }

  private Selection readNodes(YamlValue value) {
    return selections.read(value.getRequired("nodes"));
  }

  private static long parseTokenFloor(String text) {
    long tokenFloor = ValueParsers.parseInteger(text, 0, Long.MAX_VALUE);
    int unused = ViewNumbers.toViewFloor(tokenFloor);
    return tokenFloor;
  }

  private static double readRate(YamlValue value) {
    return value.getRequired("rate").parse(FRACTION);
  }

  private static long readRestartDelay(YamlValue value) {
    return value.parseOrDefault("restart_after", TIME, Fault.UNBOUNDED);
  }

  private long countActions(Fault fault) {
    if (!(fault.effect() instanceof FaultEffect.OnNodes effect)) {
      return 0;
    }
    long spanNanos = Math.max(1, Math.min(fault.getEndNanos(), durationNanos) - fault.atNanos());
    long repetitionCount = fault.everyNanos() == 0 ? 1 : (spanNanos - 1) / fault.everyNanos() + 1;
    int nodeCount =
        effect.nodes() instanceof Selection.Random draw
            ? draw.count()
            : cluster.getFixedNodes(effect.nodes()).cardinality();
    return repetitionCount * nodeCount;
  }
}
