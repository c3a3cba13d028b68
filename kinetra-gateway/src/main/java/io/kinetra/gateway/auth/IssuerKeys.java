package io.kinetra.gateway.auth;

import com.auth0.jwt.algorithms.Algorithm;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.io.IOException;
import java.net.URI;
import java.security.PublicKey;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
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

  /** How often {@link #reloadIfDue} should run. */
  public static final long CHECK_INTERVAL_MILLIS = 250;

  private static final long PERIODIC_FETCH_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** With the check's interval and a usual fetch, a new key works within the documented 30 s. */
  private static final long REQUESTED_FETCH_NANOS = TimeUnit.SECONDS.toNanos(25);

  private static final long FIRST_FETCH_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A key, and the one algorithm that it verifies.
   *
   * @param id empty for a key without one
   * @param encoding identifies the public key, whatever other members its entry has
   */
  record Key(String id, String encoding, Algorithm algorithm) {}

  private record KeySet(List<Key> keys, Set<String> encodings) {}

  private final URI url;
  private final String issuer;
  private final LongSupplier nanoClock;

  /** Null until a fetch has succeeded. */
  private volatile @Nullable KeySet keySet;

  private volatile boolean isFetchRequested;
  private long lastFetchNanos;

  /**
   * @throws IllegalArgumentException if {@code url} is neither HTTPS nor on loopback, or {@code
   *     issuer} is empty
   */
  public IssuerKeys(URI url, String issuer, LongSupplier nanoClock) {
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
    this.nanoClock = nanoClock;
    lastFetchNanos = nanoClock.getAsLong() - PERIODIC_FETCH_NANOS;
  }

  String getIssuer() {
    return issuer;
  }

  public boolean hasFetchedKeys() {
    return keySet != null;
  }

  /**
   * Returns the keys that may have signed a token with this header. Several can share an id (RFC
   * 7517, section 4.5), and a token need not name one (RFC 7515, section 4.1.4).
   */
  List<Key> listKeys(@Nullable String keyId, @Nullable String algorithm) {
    KeySet current = keySet;
    return current == null
        ? List.of()
        : current.keys().stream()
            .filter(key -> key.algorithm().getName().equals(algorithm))
            .filter(key -> keyId == null || key.id().equals(keyId))
            .toList();
  }

  boolean hasKey(Key key) {
    KeySet current = keySet;
    return current != null && current.encodings().contains(key.encoding());
  }

  /** Runs when no key has verified a token, as after a rotation. */
  void requestFetch() {
    isFetchRequested = true;
  }

  /** Fetches the set if that is due, and may then block. A failed fetch keeps the earlier keys. */
  public synchronized void reloadIfDue() {
    long nowNanos = nanoClock.getAsLong();
    long intervalNanos = isFetchRequested ? REQUESTED_FETCH_NANOS : PERIODIC_FETCH_NANOS;
    if (nowNanos - lastFetchNanos < (keySet == null ? FIRST_FETCH_NANOS : intervalNanos)) {
      return;
    }
    lastFetchNanos = nowNanos;
    isFetchRequested = false;
    try {
      String text =
          new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_SET_BYTES)
              .retrieveResource(url.toURL())
              .getContent();
      List<Object> entries = JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(text), "keys");
      List<Key> keys = new ArrayList<>();
      for (Object entry : Objects.requireNonNull(entries, "the member keys")) {
        addKey(keys, entry);
      }
      keySet = new KeySet(List.copyOf(keys), Set.copyOf(keys.stream().map(Key::encoding).toList()));
    } catch (IOException | ParseException | RuntimeException e) {
      isFetchRequested = true;
      LoggerFactory.getLogger("io.kinetra.gateway")
          .warn("Cannot fetch gateway.token_jwks_url={}: {}", url, e.toString());
    }
  }

  /** RFC 7517, section 5: a key that is incomplete or not understood is ignored. */
  @SuppressWarnings("unchecked") // The names of a JSON object are strings.
  private static void addKey(List<Key> keys, Object entry) {
    try {
      JWK source = JWK.parse((Map<String, Object>) entry);
      Key key = findKey(source);
      if (key != null && isForVerification(source, key.algorithm())) {
        keys.add(key);
      }
    } catch (ParseException | JOSEException | RuntimeException e) {
      LoggerFactory.getLogger("io.kinetra.gateway")
          .warn("Ignoring a key of gateway.token_jwks_url: {}", e.toString());
    }
  }

  /** The key decides the algorithm, so that no token can choose another. */
  private static @Nullable Key findKey(JWK source) throws JOSEException {
    if (source instanceof RSAKey rsa) {
      // RSAKey.size counts the modulus's leading zeros.
      RSAPublicKey publicKey = rsa.toRSAPublicKey();
      return publicKey.getModulus().bitLength() < MIN_RSA_BITS
          ? null
          : createKey(source, publicKey, Algorithm.RSA256(publicKey, null));
    }
    if (source instanceof ECKey curve && curve.getCurve().equals(Curve.P_256)) {
      ECPublicKey publicKey = curve.toECPublicKey();
      return createKey(source, publicKey, Algorithm.ECDSA256(publicKey, null));
    }
    return null;
  }

  private static Key createKey(JWK source, PublicKey publicKey, Algorithm algorithm) {
    return new Key(
        Objects.requireNonNullElse(source.getKeyID(), ""),
        HexFormat.of().formatHex(publicKey.getEncoded()),
        algorithm);
  }

  /**
   * RFC 7517, sections 4.2 to 4.4: each of use, key_ops and alg restricts a key if it is present.
   */
  private static boolean isForVerification(JWK key, Algorithm algorithm) {
    return (key.getKeyUse() == null || key.getKeyUse().equals(KeyUse.SIGNATURE))
        && (key.getKeyOperations() == null || key.getKeyOperations().contains(KeyOperation.VERIFY))
        && (key.getAlgorithm() == null || key.getAlgorithm().getName().equals(algorithm.getName()));
  }
}
