package io.kinetra.gateway.auth;

import java.time.Instant;
import java.util.Set;

/**
 * An authenticated client.
 *
 * @param id the subject of its token, such as a player id
 * @param actors the actors that a player or a service may reach, each as {@code kind/name}
 * @param kinds the kinds of which it may reach every actor; {@code *} stands for all kinds
 * @param connectionId identifies its WebSocket in the whole cluster; empty over HTTP
 */
public record Caller(
    String id,
    Role role,
    Set<String> actors,
    Set<String> kinds,
    Instant expiry,
    String connectionId) {
  public static final String ALL_KINDS = "*";

  private static final int MAX_ID_LENGTH = 255;

  /** What a caller is trusted with. */
  public enum Role {
    /** The actors that its token names. */
    PLAYER,
    /** The status and the metrics. */
    MONITOR,
    /** All exposed actors and all administration. */
    ADMIN,
    /**
     * The actors that its token names, which it may also create, without hooks and at the service
     * rate.
     */
    SERVICE
  }

  /** Validates the id. */
  public Caller {
    if (id.isEmpty() || id.length() > MAX_ID_LENGTH) {
      throw new IllegalArgumentException(
          "caller id length=" + id.length() + " must be between 1 and " + MAX_ID_LENGTH);
    }
    actors = Set.copyOf(actors);
    kinds = Set.copyOf(kinds);
  }

  /** Creates a caller without a WebSocket. */
  public Caller(String id, Role role, Set<String> actors, Set<String> kinds, Instant expiry) {
    this(id, role, actors, kinds, expiry, "");
  }

  public Caller withConnectionId(String newConnectionId) {
    return new Caller(id, role, actors, kinds, expiry, newConnectionId);
  }

  /** Returns whether this caller may reach {@code actor}, which is {@code kindName/name}. */
  public boolean canReach(String kindName, String actor) {
    return role == Role.ADMIN
        || ((role == Role.PLAYER || role == Role.SERVICE)
            && (actors.contains(actor) || kinds.contains(kindName) || kinds.contains(ALL_KINDS)));
  }

  public boolean isExpired() {
    return !Instant.now().isBefore(expiry);
  }
}
