package io.kinetra.workload;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.scenario.MatchSpec;

/** Answers each update of its match with an input, and checks the order of the updates. */
final class MatchSession implements MatchRole {
  private final Matches matches;
  private final long matchId;
  private final ActorRef<WorkloadMessage, SessionReply> match;
  private long lastToken;
  private long lastTick;

  MatchSession(Matches matches, long matchId) {
    this.matches = matches;
    this.matchId = matchId;
    match = matches.getRef(matchId);
  }

  @Override
  public void start(ActorContext<WorkloadMessage, SessionReply> context) {
    if (matches.getSpec().placement() == MatchSpec.Mode.PLACE_NEAR) {
      context.placeNear(match);
    }
  }

  @Override
  public void handle(ActorContext<WorkloadMessage, SessionReply> context, TickMessage update) {
    long nowNanos = context.getNanoTime();
    matches.checkOrder(nowNanos, update, lastToken, lastTick);
    lastToken = update.fencingToken();
    lastTick = update.tick();
    matches.countUpdate(nowNanos);
    matches.send(context, match, matchId, update.tick(), update.member());
  }

  @Override
  public void save(WireWriter writer) {
    writer.writeLong(lastToken).writeVarLong(lastTick);
  }

  @Override
  public void restore(WireReader reader) {
    lastToken = reader.readLong();
    lastTick = reader.readVarLong();
  }
}
