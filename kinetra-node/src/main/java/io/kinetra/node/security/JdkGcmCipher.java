package io.kinetra.node.security;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The portable cipher. It is fast only once the optimizing compiler has compiled it. */
public final class JdkGcmCipher implements GcmCipher {
  private final SecretKeySpec key;
  private final Cipher cipher;
  private final ByteBuffer nonce = ByteBuffer.allocate(NONCE_LENGTH);

  /** Creates a cipher that keeps the expanded form of {@code key}. */
  public JdkGcmCipher(SecretKeySpec key) {
    this.key = key;
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks AES-GCM", e);
    }
  }

  @Override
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

  @Override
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
    GcmCipher.writeNonce(nonce, streamId, counter);
    return new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, nonce.array());
  }
}
