package io.kinetra.gateway.server;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.events.Revocations;
import io.kinetra.events.follow.StateFollower;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Applies the {@link Revocations} to this gateway's players. It runs on the data loop. */
final class RevocationFeed implements StateFollower.Listener<Revocations.Entries> {
  private static final int MIN_PURGE_COUNT = 1_024;

  private final PlayerSessions sessions;

  /** Null until the first read. I/O threads read it. */
  private volatile @Nullable Map<String, Revocations.Entry> bansByPlayer;

  private int purgeCount = MIN_PURGE_COUNT;
  private long appliedVersion;

  RevocationFeed(PlayerSessions sessions) {
    this.sessions = sessions;
  }

  Cancellable start(ActorSystem system) {
    return new StateFollower<>(
        system,
        Revocations.REF,
        new Revocations.Read(/* includesEntries= */ false),
        new Revocations.Read(/* includesEntries= */ true),
        this);
  }

  boolean isReady() {
    return bansByPlayer != null;
  }

  /** Throws a refusal if {@code player} is banned, or the bans are not known yet. */
  void checkPlayer(String player) {
    Map<String, Revocations.Entry> bans = bansByPlayer;
    if (bans == null) {
      throw new RefusedException(
          Reason.UNAVAILABLE, "this gateway has not read the bans yet; try another gateway");
    }
    Revocations.Entry ban = bans.get(player);
    if (ban != null && isActive(ban)) {
      throw new RefusedException(Reason.FORBIDDEN, getMessage(ban));
    }
  }

  private static boolean isActive(Revocations.Entry ban) {
    return ban.getBanEnd().isAfter(ban.time()) && ban.getBanEnd().isAfter(Instant.now());
  }

  private static String getMessage(Revocations.Entry disconnection) {
    String message = ((Revocations.Disconnect) disconnection.revocation()).message();
    return message.isEmpty() ? "the server has disconnected this player" : message;
  }

  @Override
  public void replaceState(Revocations.Entries state) {
    Map<String, Revocations.Entry> bans = new ConcurrentHashMap<>();
    state.entries().forEach(entry -> updateBans(bans, entry));
    if (bansByPlayer == null) {
      appliedVersion = state.version(); // No player has been admitted so far.
    }
    bansByPlayer = bans;
    applyToSessions(state);
  }

  @Override
  public void applyChange(Revocations.Entries change) {
    Map<String, Revocations.Entry> bans = bansByPlayer;
    if (bans != null) {
      change.entries().forEach(entry -> updateBans(bans, entry));
      if (bans.size() > purgeCount) {
        bans.values().removeIf(ban -> !isActive(ban));
        purgeCount = Math.max(MIN_PURGE_COUNT, 2 * bans.size());
      }
    }
    applyToSessions(change);
  }

  private static void updateBans(Map<String, Revocations.Entry> bans, Revocations.Entry entry) {
    String player = entry.revocation().player();
    if (entry.revocation() instanceof Revocations.LiftBan) {
      bans.remove(player);
    } else if (isActive(entry)) {
      bans.merge(
          player,
          entry,
          (earlier, later) -> earlier.getBanEnd().isAfter(later.getBanEnd()) ? earlier : later);
    }
  }

  /** It follows the change of the bans, so a session that opens meanwhile meets one of the two. */
  private void applyToSessions(Revocations.Entries entries) {
    for (Revocations.Entry entry : entries.entries()) {
      if (entry.version() <= appliedVersion) {
        continue;
      }
      if (entry.revocation() instanceof Revocations.Disconnect disconnect) {
        Result.Refused refusal = new Result.Refused(Reason.FORBIDDEN, getMessage(entry));
        sessions.forEachSession(disconnect.player(), session -> session.disconnect(refusal));
      } else if (entry.revocation() instanceof Revocations.RevokeGrant grant) {
        sessions.forEachSession(grant.player(), session -> session.revokeGrants(grant.actor()));
      }
    }
    appliedVersion = entries.version();
  }
}
