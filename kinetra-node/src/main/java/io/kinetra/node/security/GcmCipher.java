package io.kinetra.node.security;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-GCM under one key, for one thread. The 96-bit nonce is a 48-bit stream id and a 48-bit
 * counter; the caller never encrypts twice with one pair.
 */
public final class GcmCipher {
  public static final int TAG_LENGTH = 16;

  private final SecretKeySpec key;
  private final Cipher cipher;
  private final ByteBuffer nonce = ByteBuffer.allocate(12);

  /** Creates a cipher that keeps the expanded form of {@code key}. */
  public GcmCipher(SecretKeySpec key) {
    this.key = key;
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks AES-GCM", e);
    }
  }

  /** Writes the ciphertext and its tag to {@code output} and returns their length. */
  public int encrypt(
      long streamId,
      long counter,
      byte[] input,
      int offset,
      int length,
      byte[] output,
      int outputOffset) {
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, createParameters(streamId, counter));
      return cipher.doFinal(input, offset, length, output, outputOffset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("encryption of length=" + length + " failed", e);
    }
  }

  /**
   * Writes the plaintext to the start of {@code output} and returns its length, or -1 if the input
   * is not authentic. {@code length} must be at least {@link #TAG_LENGTH}.
   */
  public int decrypt(
      long streamId, long counter, byte[] input, int offset, int length, byte[] output) {
    try {
      cipher.init(Cipher.DECRYPT_MODE, key, createParameters(streamId, counter));
      return cipher.doFinal(input, offset, length, output, 0);
    } catch (AEADBadTagException e) {
      return -1;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("decryption of length=" + length + " failed", e);
    }
  }

  private GCMParameterSpec createParameters(long streamId, long counter) {
    nonce.putLong(0, streamId << 16 | counter >>> 32).putInt(Long.BYTES, (int) counter);
    return new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, nonce.array());
  }
}
