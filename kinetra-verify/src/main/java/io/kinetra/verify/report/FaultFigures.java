package io.kinetra.verify.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * The figures of each loss and return of hosts, in scenario time, and of overloaded hosts. Requests
 * count only if their name is traced.
 *
 * @param overloadRefusalsByHost the refusals as overloaded by the node that ran the name, or -1
 */
public record FaultFigures(
    List<Failover> failovers,
    List<Return> returns,
    SortedMap<Integer, Long> overloadRefusalsByHost) {
  static final FaultFigures NONE = new FaultFigures(List.of(), List.of(), new TreeMap<>());

  /** A loss of hosts, and the time until their names answered again. */
  public record Failover(
      @JsonProperty("at_s") double atSeconds,
      int hostCount,
      @JsonProperty("failover_s") double failoverSeconds) {
    private Failover merge(Failover other) {
      return new Failover(
          atSeconds,
          Math.max(hostCount, other.hostCount),
          Math.max(failoverSeconds, other.failoverSeconds));
    }
  }

  /**
   * A return of nodes, and the requests between the other nodes meanwhile.
   *
   * @param startSeconds the longest time that a real process took to open its sockets
   * @param failedCount the requests that failed, other than those in {@code overloadedCount}
   */
  public record Return(
      @JsonProperty("at_s") double atSeconds,
      int nodeCount,
      @JsonProperty("start_s") double startSeconds,
      long requestCount,
      long failedCount,
      long overloadedCount) {
    private Return merge(Return other) {
      return new Return(
          atSeconds,
          Math.max(nodeCount, other.nodeCount),
          Math.max(startSeconds, other.startSeconds),
          requestCount + other.requestCount,
          failedCount + other.failedCount,
          overloadedCount + other.overloadedCount);
    }
  }

  public double findMaxFailoverSeconds() {
    return failovers.stream().mapToDouble(Failover::failoverSeconds).max().orElse(0);
  }

  /** Combines the figures of several machines, which see each event at slightly different times. */
  static FaultFigures merge(List<FaultFigures> parts) {
    SortedMap<Integer, Long> refusalCounts = new TreeMap<>();
    for (FaultFigures part : parts) {
      part.overloadRefusalsByHost.forEach(
          (host, count) -> refusalCounts.merge(host, count, Long::sum));
    }
    return new FaultFigures(
        mergeEvents(
            parts.stream().flatMap(part -> part.failovers.stream()),
            Failover::atSeconds,
            1,
            Failover::merge),
        mergeEvents(
            parts.stream().flatMap(part -> part.returns.stream()),
            Return::atSeconds,
            5,
            Return::merge),
        refusalCounts);
  }

  private static <T> List<T> mergeEvents(
      Stream<T> events, ToDoubleFunction<T> time, double spreadSeconds, BinaryOperator<T> merger) {
    List<T> merged = new ArrayList<>();
    for (T event : events.sorted(Comparator.comparingDouble(time)).toList()) {
      int last = merged.size() - 1;
      if (last >= 0
          && time.applyAsDouble(event) - time.applyAsDouble(merged.get(last)) < spreadSeconds) {
        merged.set(last, merger.apply(merged.get(last), event));
      } else {
        merged.add(event);
      }
    }
    return merged;
  }
}
