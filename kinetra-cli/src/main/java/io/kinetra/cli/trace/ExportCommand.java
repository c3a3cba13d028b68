package io.kinetra.cli.trace;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.trace.ActorName;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.EventFields;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceReader;
import io.kinetra.trace.WallClock;
import io.kinetra.verify.history.ActorEvents;
import io.kinetra.verify.history.TraceIndex;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra trace export}. */
@Command(name = "export", description = "Print the events as JSON Lines, in time order.")
final class ExportCommand implements Callable<Integer> {
  private static final int FLUSH_LENGTH = 64 << 10;

  @Spec CommandSpec spec;

  @Mixin TraceInput input;

  @Option(
      names = "--types",
      split = ",",
      paramLabel = "TYPE",
      description = "The event types to print: ${COMPLETION-CANDIDATES}. Default: all.")
  Set<EventType> types = EnumSet.allOf(EventType.class);

  @Option(
      names = "--node",
      split = ",",
      paramLabel = "N",
      description = "Print only the events at these nodes.")
  Set<Integer> nodes = new TreeSet<>();

  @Option(
      names = "--actor",
      paramLabel = "NAME",
      description = "Print only the events of this actor, as NAME or KIND/NAME.")
  @Nullable String actorName;

  @Mixin PeriodOptions period;

  @Option(names = "--from-ns", paramLabel = "TIME", description = "The first time_ns to print.")
  long fromNanos = Long.MIN_VALUE / 2;

  @Option(names = "--to-ns", paramLabel = "TIME", description = "The last time_ns to print.")
  long toNanos = Long.MAX_VALUE;

  private final StringBuilder lines = new StringBuilder();

  @Override
  public Integer call() throws IOException {
    Trace trace = Trace.open(input.directories);
    WallClock clock = trace.getWallClock();
    long firstNanos = Math.max(fromNanos, period.getPeriod().resolveFrom(clock));
    long endNanos =
        Math.min(Math.min(toNanos, period.getPeriod().resolveTo(clock)), Long.MAX_VALUE - 1) + 1;
    Predicate<TraceEvent> filter =
        event ->
            types.contains(EventFields.getExportedType(event))
                && (nodes.isEmpty() || nodes.contains(event.getNode()));
    Predicate<TraceEvent> printer = event -> tryPrint(event, clock);
    if (actorName == null) {
      // A scan would hold copies of a whole block's events for each of thousands of streams.
      TraceReader reader = trace.readFrom(firstNanos);
      TraceEvent event = reader.readNext();
      while (event != null
          && event.getTimeNanos() < endNanos
          && (!filter.test(event) || printer.test(event))) {
        event = reader.readNext();
      }
    } else {
      ActorSelector selector = new ActorSelector(actorName);
      List<TraceEvent> events = readIndexedEvents(trace, selector);
      ActorEvents actorEvents = new ActorEvents(selector, events);
      // The calls to a name that never started are not indexed.
      TraceInput.requireActor(
          events.isEmpty() ? actorEvents.findFirstCall(trace) : events, actorName);
      if (ActorName.EVENT_TYPES.containsAll(types)) {
        events.stream()
            .filter(
                filter.and(
                    event -> event.getTimeNanos() >= firstNanos && event.getTimeNanos() < endNanos))
            .forEach(event -> tryPrint(event, clock));
      } else {
        trace
            .scanActorStreams(firstNanos, endNanos)
            .forEachInOrder(filter.and(actorEvents), printer);
      }
    }
    spec.commandLine().getOut().append(lines);
    return ExitStatus.SUCCESS;
  }

  /** Builds no missing index, which would take much longer than the export. */
  private static List<TraceEvent> readIndexedEvents(Trace trace, ActorSelector selector)
      throws IOException {
    TraceIndex index = TraceIndex.tryOpen(trace, trace.getDirectories().get(0).getHistoryPath());
    return index != null
        ? index.readActor(selector)
        : trace.scanActorStreams(Long.MIN_VALUE / 2, Long.MAX_VALUE).listEvents(selector::matches);
  }

  /** Returns false once the reader of the pipe has exited. */
  private boolean tryPrint(TraceEvent event, @Nullable WallClock clock) {
    lines.append(EventFields.formatJson(EventFields.describe(event, clock))).append('\n');
    if (lines.length() < FLUSH_LENGTH) {
      return true;
    }
    PrintWriter out = spec.commandLine().getOut();
    out.append(lines);
    lines.setLength(0);
    return !out.checkError();
  }
}
