package io.kinetra.gateway.server;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.events.Revocations;
import io.kinetra.events.follow.RevocationFollower;
import io.kinetra.events.follow.StateFollower;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.node.KinetraNode;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies the {@link Revocations} to this gateway's players. It runs on the data loop. */
final class RevocationFeed implements StateFollower.Listener<Revocations.Entries> {
  /** In place of the version of a client's last connection, if it has had none. */
  static final long NO_CONNECTION = Long.MAX_VALUE;

  /** In place of the version of a last connection that the client does not name. */
  static final long NO_TICKET = 0;

  private static final int MIN_PURGE_COUNT = 1_024;
  private static final int GRANT_COUNTER_COUNT = 1 << 14;

  /** A player's latest {@link Revocations.Disconnect}, and the one whose ban ends last. */
  private record Disconnections(Revocations.Entry latest, Revocations.Entry longest) {
    Disconnections addLater(Disconnections later) {
      return longest.getBanEnd().isAfter(later.longest.getBanEnd())
          ? new Disconnections(later.latest, longest)
          : later;
    }
  }

  /** A revocation that the I/O threads have yet to apply to the player's sessions. */
  private record Enforcement(long version, CompletableFuture<?> completion) {}

  private final Queue<Enforcement> enforcements = new ArrayDeque<>();
  private final KinetraNode node;
  private final PlayerSessions sessions;
  private int purgeCount = MIN_PURGE_COUNT;
  private boolean hasState;
  private boolean isStopped;
  private volatile boolean isSuspended;

  // I/O threads read these.
  private volatile Map<String, Disconnections> disconnectionsByPlayer = new ConcurrentHashMap<>();
  private volatile @Nullable RevocationFollower follower;
  private volatile long appliedVersion;

  /** The revoked grants by the hash of player and actor, which bounds their memory. */
  private final AtomicLongArray grantCounters = new AtomicLongArray(GRANT_COUNTER_COUNT);

  RevocationFeed(KinetraNode node, PlayerSessions sessions) {
    this.node = node;
    this.sessions = sessions;
  }

  Cancellable start(ActorSystem system) {
    startFollower(system);
    return () -> {
      if (!isSuspended) {
        Objects.requireNonNull(follower).cancel();
      }
      isStopped = true;
    };
  }

  private void startFollower(ActorSystem system) {
    follower =
        new RevocationFollower(system, node::getClusterState, this, this::getEnforcedVersion);
  }

  /**
   * Under {@code available}, stops serving players, and completes once the actor knows that. No
   * other gateway may remain to report this one's end. Any thread may call it.
   */
  CompletableFuture<?> suspendForDrain() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    if (!node.getClusterState().canFork() || !node.execute(system -> suspendFollower(result))) {
      result.complete(false);
    }
    return result;
  }

  private void suspendFollower(CompletableFuture<Boolean> result) {
    RevocationFollower started = follower;
    if (started == null || isSuspended || isStopped) {
      result.complete(false);
      return;
    }
    isSuspended = true;
    started.deregisterGateway(() -> result.complete(true));
  }

  /** Registers again if the drain has failed. Any thread may call it. */
  void resumeAfterDrain() {
    if (isSuspended) {
      node.execute(
          system -> {
            if (isSuspended && !isStopped && node.isReady()) {
              isSuspended = false;
              startFollower(system);
            }
          });
    }
  }

  boolean isReady() {
    RevocationFollower started = follower;
    return started != null && started.isCurrent() && !started.hasLapsed(node.getNanoTime());
  }

  /**
   * Throws a refusal if {@code player} is banned, was disconnected after {@code admittedVersion},
   * or may be. Otherwise it returns a version up to which the player has passed this check.
   */
  long checkPlayer(String player, long admittedVersion) {
    if (!isReady()) {
      throw createNotReadyRefusal();
    }
    long version = appliedVersion; // It is written after the map.
    Disconnections found = disconnectionsByPlayer.get(player);
    if (found != null && isActive(found.longest())) {
      throw new RefusedException(Reason.FORBIDDEN, getMessage(found.longest()));
    }
    if (found != null && isAfterAdmission(found.latest(), admittedVersion)) {
      throw new RefusedException(Reason.FORBIDDEN, getMessage(found.latest()));
    }
    return version;
  }

  private static boolean isAfterAdmission(Revocations.Entry disconnection, long admittedVersion) {
    return admittedVersion == NO_TICKET
        ? !disconnection.withoutBan().isExpired(Instant.now())
        : disconnection.version() > admittedVersion;
  }

  static RefusedException createNotReadyRefusal() {
    return new RefusedException(
        Reason.UNAVAILABLE, "this gateway has not read the bans yet; try another gateway");
  }

  /** See {@link GatewayContext#countRevokedGrants}. */
  long countRevokedGrants(String player, String actor) {
    return grantCounters.get(getCounterIndex(player, actor))
        + grantCounters.get(getCounterIndex(player, ""));
  }

  private static int getCounterIndex(String player, String actor) {
    return Math.floorMod(Objects.hash(player, actor), GRANT_COUNTER_COUNT);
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
    Map<String, Disconnections> replacement = new ConcurrentHashMap<>();
    state.entries().forEach(entry -> addEntry(replacement, entry));
    disconnectionsByPlayer = replacement;
    if (!hasState) {
      hasState = true;
      appliedVersion = state.version(); // No player has been admitted so far.
    }
    applyToSessions(state);
    // A ban at or below appliedVersion returns if a crash has lost the LiftBan after it.
    replacement.forEach(
        (player, found) -> {
          if (isActive(found.longest())) {
            Result.Refused refusal =
                new Result.Refused(Reason.FORBIDDEN, getMessage(found.longest()));
            enforce(state.version(), player, session -> session.disconnect(refusal));
          }
        });
  }

  @Override
  public void applyChange(Revocations.Entries change) {
    Map<String, Disconnections> current = disconnectionsByPlayer;
    change.entries().forEach(entry -> addEntry(current, entry));
    if (current.size() > purgeCount) {
      Instant horizon = Instant.now().minus(Revocations.MIN_RETENTION);
      current.values().removeIf(entries -> entries.longest().getBanEnd().isBefore(horizon));
      purgeCount = Math.max(MIN_PURGE_COUNT, 2 * current.size());
    }
    applyToSessions(change);
  }

  private static void addEntry(Map<String, Disconnections> map, Revocations.Entry entry) {
    String player = entry.revocation().player();
    if (entry.revocation() instanceof Revocations.LiftBan) {
      map.computeIfPresent(
          player,
          (unused, found) -> {
            Revocations.Entry lifted = found.latest().withoutBan();
            return lifted.isExpired(entry.time()) ? null : new Disconnections(lifted, lifted);
          });
    } else if (entry.revocation() instanceof Revocations.Disconnect) {
      map.merge(player, new Disconnections(entry, entry), Disconnections::addLater);
    }
  }

  /** It follows the change of the bans, so a session that opens meanwhile meets one of the two. */
  private void applyToSessions(Revocations.Entries entries) {
    for (Revocations.Entry entry : entries.entries()) {
      if (entry.version() <= appliedVersion) {
        continue;
      }
      if (entry.revocation() instanceof Revocations.Disconnect) {
        Result.Refused refusal = new Result.Refused(Reason.FORBIDDEN, getMessage(entry));
        enforce(
            entry.version(), entry.revocation().player(), session -> session.disconnect(refusal));
      } else if (entry.revocation() instanceof Revocations.RevokeGrant grant) {
        grantCounters.incrementAndGet(getCounterIndex(grant.player(), grant.actor()));
        enforce(entry.version(), grant.player(), session -> session.revokeGrants(grant.actor()));
      }
    }
    appliedVersion = entries.version();
  }

  private void enforce(long version, String player, Consumer<ClientSession> action) {
    enforcements.add(new Enforcement(version, sessions.forEachSession(player, action)));
  }

  private long getEnforcedVersion() {
    while (!enforcements.isEmpty() && enforcements.element().completion().isDone()) {
      enforcements.remove();
    }
    return enforcements.isEmpty() ? Long.MAX_VALUE : enforcements.element().version() - 1;
  }
}
