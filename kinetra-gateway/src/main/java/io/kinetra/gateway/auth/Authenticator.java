package io.kinetra.gateway.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.node.security.KeyRing;
import java.time.Instant;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies clients. Without token keys, which is possible only on loopback, a client is the
 * player that it claims to be, or else anonymous.
 */
public final class Authenticator {
  private static final int MAX_CACHED_TOKEN_BYTES = 16 << 20;
  private static final Pattern LOOPBACK_AUTHORITY =
      Pattern.compile(
          "(https?://)?(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d{1,5})?",
          Pattern.CASE_INSENSITIVE);
  private static final Caller LOCAL_ADMIN =
      new Caller("local", Caller.Role.ADMIN, Set.of(), Set.of(), Instant.MAX);

  private record VerifiedToken(Caller caller, KeyRing keys) {}

  private final @Nullable Supplier<KeyRing> tokenKeys;
  private final Caller anonymousCaller;
  private final boolean isDevelopmentMode;
  private final Cache<String, VerifiedToken> verifiedTokens =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_TOKEN_BYTES)
          .weigher((String token, VerifiedToken unused) -> token.length())
          .executor(Runnable::run)
          .build();

  /** Creates an authenticator; the two flags matter only without token keys. */
  public Authenticator(
      @Nullable Supplier<KeyRing> tokenKeys, boolean isAnonymousAdmin, boolean isDevelopmentMode) {
    this.isDevelopmentMode = tokenKeys == null && (isDevelopmentMode || isAnonymousAdmin);
    this.tokenKeys = tokenKeys;
    anonymousCaller = isAnonymousAdmin ? LOCAL_ADMIN : createLocalPlayer(LOCAL_ADMIN.id());
  }

  /** Returns whether {@code caller} may read the status and the metrics. */
  public boolean canMonitor(Caller caller) {
    return caller.role() != Caller.Role.PLAYER || caller == anonymousCaller;
  }

  /**
   * Returns whether {@code caller} may found, recover and drain. That always takes a token, because
   * a reverse proxy makes every client look local.
   */
  public boolean canOperate(Caller caller) {
    return tokenKeys != null && caller.role() == Caller.Role.ADMIN;
  }

  /**
   * Returns whether {@code caller} may read exceptions: an administrator, or anyone in development.
   */
  public boolean canSeeCauses(Caller caller) {
    return caller.role() == Caller.Role.ADMIN || isDevelopmentMode;
  }

  /** Returns whether {@code caller} may create the actors that it reaches, and see their hosts. */
  public boolean canManageActors(Caller caller) {
    return caller.role() == Caller.Role.ADMIN
        || (isDevelopmentMode && caller.id().equals(anonymousCaller.id()));
  }

  /** Returns whether {@code caller} is a player who has given an id. */
  public boolean isIdentifiedPlayer(Caller caller) {
    return caller.role() == Caller.Role.PLAYER && caller != anonymousCaller;
  }

  /** Returns the caller, or throws a {@link RefusedException}; an absent argument is empty. */
  public Caller authenticate(String token, String claimedPlayer) {
    if (tokenKeys == null) {
      return claimedPlayer.isEmpty() ? anonymousCaller : createLocalPlayer(claimedPlayer);
    }
    if (token.isEmpty()) {
      throw new RefusedException(
          Reason.UNAUTHENTICATED,
          "a token is required: in the header 'Authorization: Bearer TOKEN', or in a WebSocket's hello");
    }
    KeyRing keys = tokenKeys.get();
    VerifiedToken verified = verifiedTokens.getIfPresent(token);
    if (verified == null || !verified.keys().equals(keys)) {
      verified = new VerifiedToken(Tokens.verifyToken(keys, token), keys);
      verifiedTokens.put(token, verified);
    }
    if (verified.caller().isExpired()) {
      throw new RefusedException(
          Reason.UNAUTHENTICATED, "the token expired at " + verified.caller().expiry());
    }
    return verified.caller();
  }

  private static Caller createLocalPlayer(String id) {
    try {
      return new Caller(id, Caller.Role.PLAYER, Set.of(), Set.of(Caller.ALL_KINDS), Instant.MAX);
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Checks the value of a Host or Origin header. Without tokens it must name loopback, or any web
   * page that the user visits could reach the gateway through the browser.
   */
  public void checkAuthority(@Nullable String authority) {
    if (tokenKeys == null
        && authority != null
        && !LOOPBACK_AUTHORITY.matcher(authority).matches()) {
      throw new RefusedException(
          Reason.FORBIDDEN,
          "without gateway.token_key_file, the Host and Origin headers must name loopback");
    }
  }
}
