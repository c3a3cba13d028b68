package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The WebSockets of each player on this gateway. It is thread-safe. */
final class PlayerSessions {
  private final Map<String, List<ClientSession>> sessionsByPlayer = new ConcurrentHashMap<>();
  private final int maxCountPerPlayer;
  private final @Nullable PresenceFeed presence;

  PlayerSessions(int maxCountPerPlayer, @Nullable PresenceFeed presence) {
    this.maxCountPerPlayer = maxCountPerPlayer;
    this.presence = presence;
  }

  /** Adds {@code session}, or throws a refusal. */
  void addSession(ClientSession session) {
    sessionsByPlayer.compute(
        session.getCaller().id(),
        (player, sessions) -> {
          List<ClientSession> others = sessions == null ? List.of() : sessions;
          if (others.stream().filter(other -> !other.isReplaced).count() >= maxCountPerPlayer) {
            replacePredecessor(others, session);
          }
          return reportPresence(
              player, Stream.concat(others.stream(), Stream.of(session)).toList());
        });
  }

  /**
   * Ends a connection that the client of {@code session} has abandoned, or throws a refusal. It
   * stays listed until it has closed, so that a revocation still finds it.
   */
  private void replacePredecessor(List<ClientSession> others, ClientSession session) {
    RefusedException refusal =
        new RefusedException(
            Reason.RATE_LIMITED, "the limit is " + maxCountPerPlayer + " connections per player");
    ClientSession predecessor =
        others.stream()
            .filter(other -> !other.isReplaced && other.precedes(session))
            .findFirst()
            .orElseThrow(() -> refusal);
    predecessor.isReplaced = true;
    // With equal epochs, the new HELLO may be the abandoned one, so the client must not stop.
    Result.Refused cause =
        session.precedes(predecessor) ? refusal.toResult() : new Result.Refused(Reason.SUPERSEDED);
    predecessor.ioThread.execute(() -> predecessor.disconnect(cause));
  }

  void removeSession(ClientSession session) {
    sessionsByPlayer.computeIfPresent(
        session.getCaller().id(),
        (player, sessions) ->
            reportPresence(player, sessions.stream().filter(other -> other != session).toList()));
  }

  /** Runs after {@link ClientSession#isOnline} has changed for a session of {@code player}. */
  void updatePresence(String player) {
    sessionsByPlayer.computeIfPresent(player, this::reportPresence);
  }

  /** Runs before a session of {@code player} goes offline because this gateway stops. */
  void handOverPresence(String player) {
    if (presence != null) {
      presence.handOverPlayer(player);
    }
  }

  /** Returns {@code sessions}, or null if that is empty. */
  private @Nullable List<ClientSession> reportPresence(
      String player, List<ClientSession> sessions) {
    if (presence != null) {
      presence.setOnline(player, sessions.stream().anyMatch(ClientSession::isOnline));
    }
    return sessions.isEmpty() ? null : sessions;
  }

  void forAllSessions(Consumer<ClientSession> action) {
    sessionsByPlayer
        .keySet()
        .forEach(
            player -> {
              var unused = forEachSession(player, action);
            });
  }

  /**
   * Runs {@code action} on the I/O thread of each session of {@code player}, and then completes.
   */
  CompletableFuture<?> forEachSession(String player, Consumer<ClientSession> action) {
    List<CompletableFuture<Boolean>> completions = new ArrayList<>();
    for (ClientSession session : sessionsByPlayer.getOrDefault(player, List.of())) {
      CompletableFuture<Boolean> completion = new CompletableFuture<>();
      completions.add(completion);
      session.ioThread.execute(
          () -> {
            try {
              action.accept(session);
            } finally {
              completion.complete(true);
            }
          });
    }
    return CompletableFuture.allOf(completions.toArray(CompletableFuture<?>[]::new));
  }
}
