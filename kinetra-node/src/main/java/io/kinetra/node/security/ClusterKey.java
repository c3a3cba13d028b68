package io.kinetra.node.security;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Locale;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A 256-bit shared secret. It encrypts nothing itself; every use derives a key of its own. */
public final class ClusterKey {
  private static final String PREFIX = "kinetra-key-v1:";
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final int LENGTH = 32;

  /** The key of nodes on loopback that were given none. It is public knowledge. */
  static final ClusterKey BUILT_IN = new ClusterKey(new byte[LENGTH]);

  private final byte[] secret;
  private final int id;

  private ClusterKey(byte[] secret) {
    this.secret = secret;
    id = ByteBuffer.wrap(computeMac("id", new byte[0])).getInt() >>> 8;
  }

  public static ClusterKey generate() {
    byte[] secret = new byte[LENGTH];
    new SecureRandom().nextBytes(secret);
    return new ClusterKey(secret);
  }

  /** Reverses {@link #format}. The exception's message never contains {@code text}. */
  static ClusterKey parse(String text) {
    if (!text.matches(PREFIX + "[A-Za-z0-9+/]{43}=?")) {
      throw new IllegalArgumentException(
          "a key must be '" + PREFIX + "' followed by " + LENGTH + " bytes in Base64");
    }
    return new ClusterKey(Base64.getDecoder().decode(text.substring(PREFIX.length())));
  }

  /** Returns the line of a key file, which is the secret. */
  public String format() {
    return PREFIX + Base64.getEncoder().encodeToString(secret);
  }

  /** Returns the public 24-bit fingerprint by which a receiver selects this key. */
  public int getId() {
    return id;
  }

  /** Returns an AES-256 key that is independent of those for any other purpose or context. */
  public SecretKeySpec deriveKey(String purpose, byte[] context) {
    return new SecretKeySpec(computeMac(purpose, context), "AES");
  }

  private byte[] computeMac(String purpose, byte[] context) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(secret, MAC_ALGORITHM));
      mac.update(("kinetra " + purpose + "\0").getBytes(StandardCharsets.UTF_8));
      return mac.doFinal(context);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks algorithm=" + MAC_ALGORITHM, e);
    }
  }

  /** Returns the fingerprint, never the secret. */
  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%06x", id);
  }
}
