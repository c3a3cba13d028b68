package io.kinetra.events;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The players that have a WebSocket on any gateway. Call {@link #configure} on each node, so that a
 * gateway can show players which of their friends are online.
 *
 * <p>Each actor holds the 64-bit hashes of one shard of the players. Gateways report their players
 * to it, and copy the union. It needs no store, because they report again to each new activation.
 */
public final class OnlinePlayers implements Actor<OnlinePlayers.Command, OnlinePlayers.Players> {
  public static final ActorKind<Command, Players> KIND =
      ActorKind.of(
              "kinetra.presence",
              Codecs.forType(Command.class),
              Codecs.forType(Players.class),
              OnlinePlayers::new)
          .withActivationOnDemand()
          .withParallelExecution();

  private static final Duration PUBLISH_INTERVAL = Duration.ofMillis(250);
  private static final long[] NO_PLAYERS = {};

  /** A gateway's message. */
  public sealed interface Command {}

  /**
   * The changes since the gateway's last report, or all its players if {@code isComplete}. Changes
   * of an unknown gateway are refused.
   *
   * @param lifetimeNanos the time after which its players are offline without a further report
   */
  public record Report(
      long gatewayId, boolean isComplete, long[] online, long[] offline, long lifetimeNanos)
      implements Command {}

  /** A request for the version, and for all players if {@code includesPlayers}. */
  public record Read(boolean includesPlayers) implements Command {}

  /** All players, or those that have changed in {@code version}. */
  public record Players(long version, long[] online, long[] offline) implements Versioned {}

  private static final class GatewayPlayers {
    final LongOpenHashSet players = new LongOpenHashSet();
    long expiryNanos;
  }

  private final Map<Long, GatewayPlayers> playersByGateway = new LinkedHashMap<>();
  private final Long2IntOpenHashMap gatewayCountsByPlayer = new Long2IntOpenHashMap();
  private LongOpenHashSet changedPlayers = new LongOpenHashSet();
  private long version;

  private OnlinePlayers() {}

  /** Adds the actors. */
  public static void configure(ApplicationBuilder builder) {
    builder.addKind(KIND);
  }

  @Override
  public void onStart(ActorContext<Command, Players> context, StartReason reason) {
    context.scheduleAtFixedRate(
        PUBLISH_INTERVAL, (skippedCount, latenessNanos) -> publishChanges(context));
  }

  @Override
  public void onMessage(
      ActorContext<Command, Players> context, Command command, Reply<Players> reply) {
    if (command instanceof Report report) {
      if (!report.isComplete() && !playersByGateway.containsKey(report.gatewayId())) {
        reply.refuse(Refusal.NOT_FOUND, "the gateway must report all its players");
        return;
      }
      applyReport(report, context.getNanoTime());
    }
    long[] online =
        command instanceof Read read && read.includesPlayers()
            ? gatewayCountsByPlayer.keySet().toLongArray()
            : NO_PLAYERS;
    reply.send(new Players(version, online, NO_PLAYERS));
  }

  /** The gateways restore all that a drain discards. */
  @Override
  public boolean isStateDurable() {
    return true;
  }

  private void applyReport(Report report, long nowNanos) {
    GatewayPlayers gateway =
        playersByGateway.computeIfAbsent(report.gatewayId(), unused -> new GatewayPlayers());
    gateway.expiryNanos = nowNanos + report.lifetimeNanos();
    LongOpenHashSet online = new LongOpenHashSet(report.online());
    for (long player : report.isComplete() ? gateway.players.toLongArray() : report.offline()) {
      if (!online.contains(player) && gateway.players.remove(player)) {
        removePlayer(player);
      }
    }
    for (long player : report.online()) {
      if (gateway.players.add(player) && gatewayCountsByPlayer.addTo(player, 1) == 0) {
        changedPlayers.add(player);
      }
    }
  }

  private void removePlayer(long player) {
    if (gatewayCountsByPlayer.addTo(player, -1) == 1) {
      gatewayCountsByPlayer.remove(player);
      changedPlayers.add(player);
    }
  }

  private void publishChanges(ActorContext<Command, Players> context) {
    for (var iterator = playersByGateway.values().iterator(); iterator.hasNext(); ) {
      GatewayPlayers gateway = iterator.next();
      if (context.getNanoTime() - gateway.expiryNanos > 0) {
        gateway.players.forEach(this::removePlayer);
        iterator.remove();
      }
    }
    if (!changedPlayers.isEmpty()) {
      context.publish(
          new Players(
              ++version,
              selectChangedPlayers(/* isOnline= */ true),
              selectChangedPlayers(/* isOnline= */ false)));
      changedPlayers = new LongOpenHashSet();
    }
  }

  private long[] selectChangedPlayers(boolean isOnline) {
    return changedPlayers
        .longStream()
        .filter(player -> gatewayCountsByPlayer.containsKey(player) == isOnline)
        .toArray();
  }
}
