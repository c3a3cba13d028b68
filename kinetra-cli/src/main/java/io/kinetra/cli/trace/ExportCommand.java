package io.kinetra.cli.trace;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.EventFields;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceReader;
import io.kinetra.trace.WallClock;
import io.kinetra.verify.history.ActorEvents;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.EnumSet;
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

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    Trace trace = Trace.open(input.directories);
    WallClock clock = trace.getWallClock();
    long lastNanos = Math.min(toNanos, period.getPeriod().resolveTo(clock));
    Predicate<TraceEvent> actorFilter =
        actorName == null ? event -> true : createActorFilter(actorName);
    TraceReader reader = trace.readFrom(Math.max(fromNanos, period.getPeriod().resolveFrom(clock)));
    StringBuilder lines = new StringBuilder();
    for (TraceEvent event = reader.readNext();
        event != null && event.getTimeNanos() <= lastNanos;
        event = reader.readNext()) {
      if (types.contains(EventFields.getExportedType(event))
          && (nodes.isEmpty() || nodes.contains(event.getNode()))
          && actorFilter.test(event)) {
        lines.append(EventFields.formatJson(EventFields.describe(event, clock))).append('\n');
      }
      if (lines.length() >= FLUSH_LENGTH) {
        out.append(lines);
        lines.setLength(0);
        if (out.checkError()) {
          break; // The reader of the pipe has exited.
        }
      }
    }
    out.append(lines);
    return ExitStatus.SUCCESS;
  }

  private Predicate<TraceEvent> createActorFilter(String name) throws IOException {
    return new ActorEvents(new ActorSelector(name), TraceInput.readActor(input.openIndex(), name));
  }
}
