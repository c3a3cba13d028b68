package io.kinetra.gateway.auth;

import com.auth0.jwt.algorithms.Algorithm;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The public keys of one issuer of tokens, from its JSON Web Key Set. A client's request never
 * waits for a fetch.
 */
public final class IssuerKeys {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_SET_BYTES = 256 << 10;
  private static final int MIN_RSA_BITS = 2_048;

  // In calls of reloadIfDue, which are 2 s apart by default.
  private static final int PERIODIC_FETCH_CALLS = 150;
  private static final int REQUESTED_FETCH_CALLS = 15;

  /** A key, and the one algorithm that it verifies. */
  record Key(JWK source, Algorithm algorithm) {}

  private final URI url;
  private final String issuer;

  /** By key id, which is empty for a key without one; null until a fetch has succeeded. */
  private volatile @Nullable Map<String, Key> keysById;

  private volatile boolean isFetchRequested;
  private int callsSinceFetch = PERIODIC_FETCH_CALLS;

  /**
   * @throws IllegalArgumentException if {@code url} is neither HTTPS nor on loopback, or {@code
   *     issuer} is empty
   */
  public IssuerKeys(URI url, String issuer) {
    boolean isLocal =
        "http".equalsIgnoreCase(url.getScheme())
            && Authenticator.isLoopback(String.valueOf(url.getRawAuthority()));
    if (url.getHost() == null || !(isLocal || "https".equalsIgnoreCase(url.getScheme()))) {
      throw new IllegalArgumentException(
          "gateway.token_jwks_url=" + url + " must be an https URL, or an http URL on loopback");
    }
    if (issuer.isEmpty()) {
      throw new IllegalArgumentException("gateway.token_issuer must not be empty");
    }
    this.url = url;
    this.issuer = issuer;
  }

  String getIssuer() {
    return issuer;
  }

  /** Returns the key with {@code keyId}, or throws a refusal and asks for a fetch. */
  Key getKey(String keyId) {
    Map<String, Key> keys = keysById;
    if (keys == null) {
      throw new RefusedException(
          Reason.UNAVAILABLE, "this gateway has not fetched the keys of the token's issuer");
    }
    Key key = keys.get(keyId);
    if (key == null) {
      isFetchRequested = true;
      throw new RefusedException(
          Reason.UNAUTHENTICATED,
          "invalid token: its issuer has published no usable key with its kid");
    }
    return key;
  }

  boolean hasKey(Key key) {
    Map<String, Key> keys = keysById;
    Key current = keys == null ? null : keys.get(getKeyId(key.source()));
    return current != null && (current == key || current.source().equals(key.source()));
  }

  /**
   * Runs every {@code node.key_reload_interval}, and may block. A failed fetch keeps the earlier
   * keys.
   */
  public synchronized void reloadIfDue() {
    if (++callsSinceFetch < (isFetchRequested ? REQUESTED_FETCH_CALLS : PERIODIC_FETCH_CALLS)
        && keysById != null) {
      return;
    }
    callsSinceFetch = 0;
    isFetchRequested = false;
    try {
      Map<String, Key> keys = new HashMap<>();
      String text =
          new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_SET_BYTES)
              .retrieveResource(url.toURL())
              .getContent();
      Map<String, Object>[] entries =
          JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(text), "keys");
      for (Map<String, Object> entry : Objects.requireNonNull(entries, "the member keys")) {
        addKey(keys, entry);
      }
      keysById = Map.copyOf(keys);
    } catch (IOException | ParseException | RuntimeException e) {
      isFetchRequested = true;
      LoggerFactory.getLogger("io.kinetra.gateway")
          .warn("Cannot fetch gateway.token_jwks_url={}: {}", url, e.toString());
    }
  }

  /** RFC 7517, section 5: a key that is incomplete or not understood is ignored. */
  private static void addKey(Map<String, Key> keys, Map<String, Object> entry) {
    try {
      JWK source = JWK.parse(entry);
      Algorithm algorithm = findAlgorithm(source);
      if (algorithm != null) {
        keys.put(getKeyId(source), new Key(source, algorithm));
      }
    } catch (ParseException | JOSEException e) {
      LoggerFactory.getLogger("io.kinetra.gateway")
          .warn("Ignoring a key of gateway.token_jwks_url: {}", e.toString());
    }
  }

  private static String getKeyId(JWK key) {
    return Objects.requireNonNullElse(key.getKeyID(), "");
  }

  /** The key decides the algorithm, so that no token can choose another. */
  private static @Nullable Algorithm findAlgorithm(JWK key) throws JOSEException {
    Algorithm algorithm = null;
    if (key instanceof RSAKey rsa && rsa.size() >= MIN_RSA_BITS) {
      algorithm = Algorithm.RSA256(rsa.toRSAPublicKey(), null);
    } else if (key instanceof ECKey curve && curve.getCurve().equals(Curve.P_256)) {
      algorithm = Algorithm.ECDSA256(curve.toECPublicKey(), null);
    }
    boolean isForOtherAlgorithm =
        algorithm != null
            && key.getAlgorithm() != null
            && !key.getAlgorithm().getName().equals(algorithm.getName());
    return isForOtherAlgorithm || KeyUse.ENCRYPTION.equals(key.getKeyUse()) ? null : algorithm;
  }
}
