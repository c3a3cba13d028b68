package io.kinetra.workload;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.scenario.TickSchedule;
import java.util.List;
import java.util.stream.IntStream;

/** Sends its sessions an update on each tick, and measures how late their inputs are. */
final class Match implements MatchRole {
  /** A tick that is later than this is skipped, as is one that was due before a new match began. */
  private static final long MAX_LATENESS_NANOS = 250_000_000;

  private final Matches matches;
  private final long nameId;
  private final TickSchedule.Series ticks;
  private final List<ActorRef<WorkloadMessage, SessionReply>> sessions;
  private final long endNanos;

  /** For each session in turn, the token and the tick of its last input. */
  private final long[] lastInputs;

  private long nextTick;

  Match(Matches matches, long nameId, TickSchedule.Series ticks) {
    this.matches = matches;
    this.nameId = nameId;
    this.ticks = ticks;
    sessions =
        IntStream.rangeClosed(1, matches.getSpec().size())
            .mapToObj(member -> matches.getRef(nameId + member))
            .toList();
    endNanos = matches.getEndNanos(nameId);
    lastInputs = new long[2 * sessions.size()];
    nextTick = ticks.findTick(matches.getStartNanos(nameId));
  }

  @Override
  public void start(ActorContext<WorkloadMessage, SessionReply> context) {
    matches.runWhenStarted(
        () ->
            scheduleTicks(
                context,
                0,
                new Runnable() {
                  @Override
                  public void run() {
                    runDueTicks(context, this);
                  }
                }));
  }

  @Override
  public void handle(ActorContext<WorkloadMessage, SessionReply> context, TickMessage input) {
    long nowNanos = context.getNanoTime();
    int index = 2 * (input.member() - 1);
    matches.checkOrder(nowNanos, input, lastInputs[index], lastInputs[index + 1]);
    lastInputs[index] = input.fencingToken();
    lastInputs[index + 1] = input.tick();
    matches.countInput(nowNanos, ticks.getDueNanos(input.tick()));
  }

  @Override
  public void skipTicks(long tickCount) {
    nextTick = Math.max(nextTick, tickCount);
  }

  @Override
  public void save(WireWriter writer) {
    writer.writeVarLong(nextTick);
  }

  @Override
  public void restore(WireReader reader) {
    nextTick = reader.readVarLong();
  }

  private void runDueTicks(
      ActorContext<WorkloadMessage, SessionReply> context, Runnable timerTask) {
    long timeNanos = matches.toScenarioNanos(context.getNanoTime());
    long dueNanos = ticks.getDueNanos(nextTick);
    if (timeNanos - dueNanos > MAX_LATENESS_NANOS) {
      nextTick = ticks.findTick(timeNanos);
      dueNanos = ticks.getDueNanos(nextTick);
    }
    while (dueNanos <= timeNanos && dueNanos < endNanos) {
      for (int member = 1; member <= sessions.size(); member++) {
        matches.send(context, sessions.get(member - 1), nameId + member, nextTick, member);
      }
      dueNanos = ticks.getDueNanos(++nextTick);
    }
    if (dueNanos < endNanos) {
      scheduleTicks(context, dueNanos - timeNanos, timerTask);
    }
  }

  /** A successor continues from {@link #nextTick}, so this timer need not prevent a move. */
  private static void scheduleTicks(ActorContext<?, ?> context, long delayNanos, Runnable task) {
    context.runAsStart(() -> context.schedule(delayNanos, task));
  }
}
