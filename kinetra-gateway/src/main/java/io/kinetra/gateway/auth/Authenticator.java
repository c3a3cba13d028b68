package io.kinetra.gateway.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.node.security.KeyRing;
import java.time.Instant;
import java.util.Map;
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
  private static final Pattern PROXY_HEADER =
      Pattern.compile("forwarded|via|x-real-ip|x-forwarded-.*", Pattern.CASE_INSENSITIVE);
  private static final Caller LOCAL_ADMIN =
      new Caller("local", Caller.Role.ADMIN, Set.of(), Set.of(), Instant.MAX);

  private final @Nullable Supplier<KeyRing> tokenKeys;
  private final @Nullable IssuerKeys issuerKeys;
  private final Caller anonymousCaller;
  private final Cache<String, Credential> verifiedTokens =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_TOKEN_BYTES)
          .weigher((String token, Credential unused) -> token.length())
          .executor(Runnable::run)
          .build();

  /** Creates an authenticator; {@code isAnonymousAdmin} matters only without token keys. */
  public Authenticator(
      @Nullable Supplier<KeyRing> tokenKeys,
      @Nullable IssuerKeys issuerKeys,
      boolean isAnonymousAdmin) {
    this.tokenKeys = tokenKeys;
    this.issuerKeys = issuerKeys;
    anonymousCaller = isAnonymousAdmin ? LOCAL_ADMIN : createLocalPlayer(LOCAL_ADMIN.id());
  }

  public boolean requiresTokens() {
    return tokenKeys != null || issuerKeys != null;
  }

  /** Returns whether {@code caller} may read the status and the metrics. */
  public boolean canMonitor(Caller caller) {
    return caller.role() == Caller.Role.MONITOR
        || caller.role() == Caller.Role.ADMIN
        || caller == anonymousCaller;
  }

  /**
   * Returns whether {@code caller} may found, recover and drain. That always takes a token, because
   * a reverse proxy makes every client look local.
   */
  public boolean canOperate(Caller caller) {
    return requiresTokens() && caller.role() == Caller.Role.ADMIN;
  }

  /**
   * Returns whether {@code caller} may read exceptions: an administrator, or anyone in development.
   */
  public boolean canSeeCauses(Caller caller) {
    return caller.role() == Caller.Role.ADMIN || !requiresTokens();
  }

  /** Returns whether {@code caller} may create the actors that it reaches, and see their hosts. */
  public boolean canManageActors(Caller caller) {
    return caller.role() == Caller.Role.ADMIN
        || (!requiresTokens() && caller.id().equals(anonymousCaller.id()));
  }

  /** Returns whether {@code caller} is a player who has given an id. */
  public boolean isIdentifiedPlayer(Caller caller) {
    return caller.role() == Caller.Role.PLAYER && caller != anonymousCaller;
  }

  /** Throws a {@link RefusedException} unless the caller is known; an absent argument is empty. */
  public Credential authenticate(String token, String claimedPlayer) {
    Credential credential = findCredential(token, claimedPlayer);
    if (credential != null) {
      return credential;
    }
    throw isAwaitingIssuerKeys()
        ? new RefusedException(
            Reason.UNAVAILABLE, "this gateway has not fetched the keys of the token's issuer")
        : new RefusedException(
            Reason.UNAUTHENTICATED,
            "invalid token: no usable key that its issuer has published has its kid and signature");
  }

  /** Returns whether no fetch of the issuer's keys has succeeded yet. */
  public boolean isAwaitingIssuerKeys() {
    return issuerKeys != null && !issuerKeys.hasFetchedKeys();
  }

  /** Like {@link #authenticate}, but returns null if a later fetch may bring the token's key. */
  public @Nullable Credential findCredential(String token, String claimedPlayer) {
    if (!requiresTokens()) {
      return new Credential(
          claimedPlayer.isEmpty() ? anonymousCaller : createLocalPlayer(claimedPlayer), () -> true);
    }
    if (token.isEmpty()) {
      throw new RefusedException(
          Reason.UNAUTHENTICATED,
          "a token is required: in the header 'Authorization: Bearer TOKEN', or in a WebSocket's hello");
    }
    Credential credential = verifiedTokens.getIfPresent(token);
    if (credential == null) {
      credential = Tokens.verifyToken(tokenKeys, issuerKeys, token);
      if (credential == null) {
        return null;
      }
      verifiedTokens.put(token, credential);
    }
    credential.checkValidity();
    return credential;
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
    if (!requiresTokens() && authority != null && !isLoopback(authority)) {
      throw new RefusedException(
          Reason.FORBIDDEN,
          "without gateway.token_key_file, the Host and Origin headers must name loopback");
    }
  }

  /**
   * Refuses forwarded requests without tokens. A reverse proxy makes a remote client look local. By
   * default nginx adds no header of a proxy, but sends HTTP/1.0 with a Connection header.
   */
  public void checkNoProxy(boolean isHttp10, Iterable<Map.Entry<String, String>> headers) {
    if (requiresTokens()) {
      return;
    }
    for (Map.Entry<String, String> header : headers) {
      if (PROXY_HEADER.matcher(header.getKey()).matches()
          || (isHttp10
              && header.getKey().equalsIgnoreCase("connection")
              && header.getValue().equalsIgnoreCase("close"))) {
        throw new RefusedException(
            Reason.FORBIDDEN,
            "without gateway.token_key_file, a request must not come through a proxy; it has "
                + (isHttp10 ? "HTTP/1.0 and " : "")
                + "the header "
                + header.getKey());
      }
    }
  }

  static boolean isLoopback(String authority) {
    return LOOPBACK_AUTHORITY.matcher(authority).matches();
  }
}
