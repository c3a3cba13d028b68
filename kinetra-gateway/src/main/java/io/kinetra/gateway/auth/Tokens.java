package io.kinetra.gateway.auth;

import com.auth0.jwt.JWT;
import com.auth0.jwt.algorithms.Algorithm;
import com.auth0.jwt.exceptions.JWTVerificationException;
import com.auth0.jwt.exceptions.SignatureVerificationException;
import com.auth0.jwt.interfaces.DecodedJWT;
import com.auth0.jwt.interfaces.Verification;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.node.security.ClusterKey;
import io.kinetra.node.security.KeyRing;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a {@link Caller} and a JSON Web Token. The algorithm is HS256, and the secret is
 * the text of one line of a key file, so any JWT library can issue tokens. Tokens of an {@link
 * IssuerKeys issuer} have RS256 or ES256.
 */
public final class Tokens {
  private static final String AUDIENCE = "kinetra";
  private static final int MAX_TOKEN_LENGTH = 8_000;

  /** The issuer's clock may be ahead of the gateway's by this much. */
  private static final long CLOCK_SKEW_SECONDS = 60;

  /** As seconds this is the year 5138, and as milliseconds 1973. */
  private static final long MAX_EXPIRY_SECONDS = 100_000_000_000L;

  private Tokens() {}

  /** Returns a token for {@code caller}, signed with the primary key. */
  public static String issueToken(KeyRing keys, Caller caller) {
    return JWT.create()
        .withAudience(AUDIENCE)
        .withSubject(caller.id())
        .withExpiresAt(caller.expiry())
        .withClaim("role", caller.role().name().toLowerCase(Locale.ROOT))
        .withClaim("actors", caller.actors().stream().sorted().toList())
        .withClaim("kinds", caller.kinds().stream().sorted().toList())
        .sign(Algorithm.HMAC256(keys.getPrimary().format()));
  }

  /**
   * Returns the credential of an unexpired token that one of the keys has signed, or throws a
   * refusal. It returns null if the token may have a key that the issuer's next set will show.
   */
  static @Nullable Credential verifyToken(
      @Nullable Supplier<KeyRing> ownKeys, @Nullable IssuerKeys issuerKeys, String token) {
    if (token.length() > MAX_TOKEN_LENGTH) {
      throw new RefusedException(
          Reason.UNAUTHENTICATED, "the token exceeds " + MAX_TOKEN_LENGTH + " characters");
    }
    String problem;
    try {
      DecodedJWT decoded = JWT.decode(token);
      if (issuerKeys != null && (ownKeys == null || !"HS256".equals(decoded.getAlgorithm()))) {
        return verifyWithIssuer(issuerKeys, decoded);
      }
      return verifyWithOwnKeys(Objects.requireNonNull(ownKeys), decoded);
    } catch (RefusedException e) {
      throw e;
    } catch (JWTVerificationException | IllegalArgumentException e) {
      problem = String.valueOf(e.getMessage());
    } catch (RuntimeException e) {
      // The library throws NullPointerException for a part that is the JSON value null.
      problem = "it is not a JSON Web Token";
    }
    throw new RefusedException(Reason.UNAUTHENTICATED, "invalid token: " + problem);
  }

  private static Credential verifyWithOwnKeys(Supplier<KeyRing> ownKeys, DecodedJWT token) {
    for (ClusterKey key : ownKeys.get().keys()) {
      try {
        Caller caller =
            readCaller(requireClaims(Algorithm.HMAC256(key.format())).build().verify(token));
        return new Credential(caller, () -> hasKey(ownKeys.get(), key));
      } catch (SignatureVerificationException e) {
        // Another key of the ring may have signed it.
      }
    }
    throw new IllegalArgumentException("no token key of this gateway matches its signature");
  }

  private static boolean hasKey(KeyRing ring, ClusterKey key) {
    return ring.keys().contains(key)
        || ring.keys().stream().anyMatch(other -> other.format().equals(key.format()));
  }

  private static @Nullable Credential verifyWithIssuer(IssuerKeys issuerKeys, DecodedJWT token) {
    if (!"RS256".equals(token.getAlgorithm()) && !"ES256".equals(token.getAlgorithm())) {
      throw new IllegalArgumentException("the issuer's tokens must have the alg RS256 or ES256");
    }
    for (IssuerKeys.Key key : issuerKeys.listKeys(token.getKeyId(), token.getAlgorithm())) {
      try {
        return verifyWithKey(issuerKeys, key, token);
      } catch (SignatureVerificationException e) {
        // Another key with this id may have signed it.
      }
    }
    issuerKeys.requestFetch();
    return null;
  }

  private static Credential verifyWithKey(
      IssuerKeys issuerKeys, IssuerKeys.Key key, DecodedJWT token) {
    Caller caller =
        readCaller(
            requireClaims(key.algorithm())
                .withIssuer(issuerKeys.getIssuer())
                .build()
                .verify(token));
    if (caller.role() != Caller.Role.PLAYER && caller.role() != Caller.Role.SERVICE) {
      // An identity provider's own role "admin" must not drain a cluster.
      throw new IllegalArgumentException(
          "the roles admin and monitor need a key of gateway.token_key_file");
    }
    return new Credential(caller, () -> issuerKeys.hasKey(key));
  }

  private static Verification requireClaims(Algorithm algorithm) {
    return JWT.require(algorithm)
        .withAudience(AUDIENCE)
        .acceptNotBefore(CLOCK_SKEW_SECONDS)
        .ignoreIssuedAt();
  }

  private static Caller readCaller(DecodedJWT token) {
    if (token.getSubject() == null || token.getExpiresAtAsInstant() == null) {
      throw new IllegalArgumentException("the claims sub and exp are required");
    }
    if (token.getExpiresAtAsInstant().getEpochSecond() > MAX_EXPIRY_SECONDS) {
      throw new IllegalArgumentException(
          "exp=" + token.getClaim("exp") + " must be in seconds since 1970, not milliseconds");
    }
    if (!token.getHeaderClaim("crit").isMissing()) {
      // RFC 7515, section 4.1.11: a recipient rejects critical extensions that it does not know.
      throw new IllegalArgumentException("the header crit names an unsupported extension");
    }
    String role = Objects.requireNonNullElse(token.getClaim("role").asString(), "player");
    return new Caller(
        token.getSubject(),
        Caller.Role.valueOf(role.toUpperCase(Locale.ROOT)),
        readStrings(token, "actors"),
        readStrings(token, "kinds"),
        token.getExpiresAtAsInstant());
  }

  private static Set<String> readStrings(DecodedJWT token, String claim) {
    List<String> values = token.getClaim(claim).asList(String.class);
    return values == null
        ? Set.of()
        : Set.copyOf(values.stream().filter(Objects::nonNull).toList());
  }
}
