package io.kinetra.gateway.server;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.events.OnlinePlayers;
import io.kinetra.events.follow.StateFollower;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Reports this gateway's players to the {@link OnlinePlayers}, and copies those of all gateways.
 */
final class PresenceFeed {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(250);

  /** A silent gateway's players, and a silent client, are offline after this many heartbeats. */
  static final int LIFETIME_FACTOR = 3;

  /**
   * The time that the other gateways get to report to a new activation, which starts empty. Until
   * then, its predecessor's players stay online.
   */
  private static final long RESTART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The time that the players of a stopping gateway get to be reported by their next one. With the
   * intervals of the actors and of the watches, the others are unlisted within 2 s.
   */
  private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  final PresenceTable table = new PresenceTable();
  private final long gatewayId = new SecureRandom().nextLong();
  private final long heartbeatNanos;
  private final List<Shard> shards =
      IntStream.range(0, PresenceTable.SHARD_COUNT).mapToObj(Shard::new).toList();

  /** Only the data loop uses it. */
  private LongSupplier clock = () -> 0;

  PresenceFeed(long heartbeatNanos) {
    this.heartbeatNanos = heartbeatNanos;
  }

  /** Any thread may call it. */
  void setOnline(String player, boolean isOnline) {
    long hash = PresenceTable.hashPlayer(player);
    shards.get(PresenceTable.getShard(hash)).setOnline(hash, isOnline);
  }

  /** Keeps {@code player} listed for a short time after the next report. Any thread may call it. */
  void handOverPlayer(String player) {
    long hash = PresenceTable.hashPlayer(player);
    shards.get(PresenceTable.getShard(hash)).handOverPlayer(hash);
  }

  /** Runs on the data loop, as does the result's {@code cancel}. */
  Cancellable start(ActorSystem system) {
    clock = system::getNanoTime;
    List<Cancellable> tasks = new ArrayList<>();
    for (Shard shard : shards) {
      tasks.add(
          new StateFollower<>(
              system,
              shard.actor,
              new OnlinePlayers.Read(/* includesPlayers= */ false),
              new OnlinePlayers.Read(/* includesPlayers= */ true),
              shard));
    }
    tasks.add(
        system.scheduleAtFixedRate(
            REPORT_INTERVAL,
            (skippedCount, latenessNanos) -> shards.forEach(shard -> shard.reportIfDue(system))));
    return () -> tasks.forEach(Cancellable::cancel);
  }

  /** Runs on the data loop, for a gateway that may not live until its next report. */
  void sendLastReports(ActorSystem system) {
    shards.forEach(shard -> shard.sendLastReport(system));
  }

  private final class Shard implements StateFollower.Listener<OnlinePlayers.Players> {
    private final int index;
    private final ActorRef<OnlinePlayers.Command, OnlinePlayers.Players> actor;

    // This gateway's players, under this object's lock.
    private final LongOpenHashSet ownPlayers = new LongOpenHashSet();
    private LongOpenHashSet changedPlayers = new LongOpenHashSet();
    private LongOpenHashSet departingPlayers = new LongOpenHashSet(0);
    private boolean hasHadPlayer;

    // Only the data loop uses these.
    private boolean needsAllPlayers = true;
    private boolean isReporting;
    private long reportNanos;
    private long attachNanos;
    private long handoverCount;

    /** The players of earlier activations that no gateway has reported to this one yet. */
    private LongOpenHashSet retainedPlayers = new LongOpenHashSet(0);

    Shard(int index) {
      this.index = index;
      actor = OnlinePlayers.KIND.getRef(Integer.toString(index));
    }

    synchronized void setOnline(long player, boolean isOnline) {
      if (isOnline ? ownPlayers.add(player) : ownPlayers.remove(player)) {
        changedPlayers.add(player);
        hasHadPlayer = true;
      }
    }

    synchronized void handOverPlayer(long player) {
      departingPlayers.add(player);
    }

    synchronized void reportIfDue(ActorSystem system) {
      long nowNanos = system.getNanoTime();
      if (!retainedPlayers.isEmpty() && nowNanos - attachNanos >= RESTART_DELAY_NANOS) {
        table.changeShard(index, new long[0], retainedPlayers.toLongArray());
        retainedPlayers = new LongOpenHashSet(0);
      }
      if (isReporting
          || (!needsAllPlayers
              && changedPlayers.isEmpty()
              && nowNanos - reportNanos < heartbeatNanos)) {
        return;
      }
      sendReport(system, nowNanos);
    }

    /** It is complete, because the outcome of a pending report is unknown. */
    synchronized void sendLastReport(ActorSystem system) {
      if (hasHadPlayer) {
        needsAllPlayers = true;
        sendReport(system, system.getNanoTime());
      }
    }

    private synchronized void sendReport(ActorSystem system, long nowNanos) {
      if (!departingPlayers.isEmpty()) {
        // Each report sets the lifetime of all players of its id, so these get an id of their own.
        system.ask(
            actor,
            new OnlinePlayers.Report(
                gatewayId + ++handoverCount,
                /* isComplete= */ true,
                departingPlayers.toLongArray(),
                new long[0],
                HANDOVER_NANOS),
            outcome -> {});
        departingPlayers = new LongOpenHashSet(0);
      }
      OnlinePlayers.Report report =
          new OnlinePlayers.Report(
              gatewayId,
              needsAllPlayers,
              needsAllPlayers
                  ? ownPlayers.toLongArray()
                  : changedPlayers.longStream().filter(ownPlayers::contains).toArray(),
              changedPlayers.longStream().filter(player -> !ownPlayers.contains(player)).toArray(),
              LIFETIME_FACTOR * heartbeatNanos + REPORT_INTERVAL.toNanos());
      changedPlayers = new LongOpenHashSet();
      needsAllPlayers = false;
      isReporting = true;
      reportNanos = nowNanos;
      system.ask(
          actor,
          report,
          outcome -> {
            isReporting = false;
            needsAllPlayers |= !(outcome instanceof Outcome.Ok);
          });
    }

    @Override
    public void handleAttach() {
      needsAllPlayers = true;
      attachNanos = clock.getAsLong();
    }

    @Override
    public void replaceState(OnlinePlayers.Players state) {
      LongOpenHashSet players = new LongOpenHashSet(state.online());
      retainedPlayers =
          clock.getAsLong() - attachNanos < RESTART_DELAY_NANOS
              ? table.copyShard(index)
              : new LongOpenHashSet(0);
      retainedPlayers.removeAll(players);
      players.addAll(retainedPlayers);
      table.replaceShard(index, players);
    }

    @Override
    public void applyChange(OnlinePlayers.Players change) {
      for (long player : change.online()) {
        retainedPlayers.remove(player);
      }
      table.changeShard(index, change.online(), change.offline());
    }
  }
}
