package io.kinetra.node.security;

import java.nio.ByteBuffer;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-256-GCM under one key, for one thread. The 96-bit nonce is a 64-bit stream id and a 32-bit
 * counter; the caller never encrypts twice with one pair.
 */
public interface GcmCipher {
  int TAG_LENGTH = 16;
  int NONCE_LENGTH = 12;

  /** Creates ciphers that may share state, so one thread at a time uses all of them. */
  interface Factory {
    GcmCipher createCipher(SecretKeySpec key);
  }

  /**
   * Returns a new factory of ciphers for datagrams. It uses OpenSSL if {@code isNativeAllowed} and
   * the system has it, and otherwise the JDK; both give the same bytes.
   */
  static Factory createDatagramFactory(boolean isNativeAllowed) {
    return isNativeAllowed && OpenSslGcm.isAvailable() ? new OpenSslGcm() : JdkGcmCipher::new;
  }

  /** Writes the nonce to the start of a big-endian {@code buffer}. */
  static void writeNonce(ByteBuffer buffer, long streamId, long counter) {
    buffer.putLong(0, streamId).putInt(Long.BYTES, (int) counter);
  }

  /** Writes the ciphertext and its tag to {@code output} and returns their length. */
  int encrypt(
      long streamId,
      long counter,
      byte[] input,
      int offset,
      int length,
      byte[] output,
      int outputOffset);

  /**
   * Writes the plaintext to the start of {@code output} and returns its length, or -1 if the input
   * is not authentic. {@code length} must be at least {@link #TAG_LENGTH}.
   */
  int decrypt(long streamId, long counter, byte[] input, int offset, int length, byte[] output);
}
