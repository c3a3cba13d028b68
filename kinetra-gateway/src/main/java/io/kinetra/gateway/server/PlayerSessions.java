package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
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
          if (sessions == null) {
            reportPresence(player, /* isOnline= */ true);
            return List.of(session);
          }
          if (sessions.size() >= maxCountPerPlayer) {
            throw new RefusedException(
                Reason.RATE_LIMITED,
                "the limit is " + maxCountPerPlayer + " connections per player");
          }
          return Stream.concat(sessions.stream(), Stream.of(session)).toList();
        });
  }

  void removeSession(ClientSession session) {
    sessionsByPlayer.computeIfPresent(
        session.getCaller().id(),
        (player, sessions) -> {
          List<ClientSession> rest = sessions.stream().filter(other -> other != session).toList();
          if (rest.isEmpty()) {
            reportPresence(player, /* isOnline= */ false);
          }
          return rest.isEmpty() ? null : rest;
        });
  }

  private void reportPresence(String player, boolean isOnline) {
    if (presence != null) {
      presence.setOnline(player, isOnline);
    }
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
