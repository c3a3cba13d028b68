package io.kinetra.node.security;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import io.kinetra.core.transport.Transport;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Ciphers for plaintexts of at most {@link Transport#JUMBO_DATAGRAM_LENGTH} bytes, on OpenSSL.
 * Unlike the JDK's, they use the CPU's AES instructions without the optimizing compiler. They share
 * one context, which expands a key whenever it changes, so a peer costs 32 bytes and no native
 * memory.
 */
public final class OpenSslGcm implements GcmCipher.Factory {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final int KEY_LENGTH = 32;

  // The layout of arguments; the nonce comes first, and the tag follows the text.
  private static final int KEY = 16;
  private static final int TEXT = KEY + KEY_LENGTH;

  // The layout of parameters: the tag's OSSL_PARAM, an empty one, a size_t, and the tag's name.
  private static final int PARAMETER_TYPE = 8;
  private static final int PARAMETER_DATA = 16;
  private static final int PARAMETER_SIZE = 24;
  private static final int OUTPUT_LENGTH = 80;
  private static final int PARAMETER_NAME = OUTPUT_LENGTH + Long.BYTES;
  private static final int OSSL_PARAM_OCTET_STRING = 5;

  private final ByteBuffer parameters =
      ByteBuffer.allocateDirect(PARAMETER_NAME + Long.BYTES).order(ByteOrder.nativeOrder());
  private final long parametersAddress =
      Pointer.nativeValue(Native.getDirectBufferPointer(parameters));
  private final ByteBuffer arguments =
      ByteBuffer.allocateDirect(TEXT + Transport.JUMBO_DATAGRAM_LENGTH + GcmCipher.TAG_LENGTH);
  private final long address = Pointer.nativeValue(Native.getDirectBufferPointer(arguments));
  private final long context;
  private byte @Nullable [] expandedKey;

  /** Creates a context, which is freed with this object; needs {@link #isAvailable}. */
  public OpenSslGcm() {
    long newContext = Libcrypto.createContext();
    if (newContext == 0) {
      throw new IllegalStateException("OpenSSL cannot allocate a cipher context");
    }
    context = newContext;
    CLEANER.register(this, () -> Libcrypto.freeContext(newContext));
    parameters
        .putLong(0, parametersAddress + PARAMETER_NAME)
        .putInt(PARAMETER_TYPE, OSSL_PARAM_OCTET_STRING)
        .putLong(PARAMETER_SIZE, GcmCipher.TAG_LENGTH)
        .put(PARAMETER_NAME, "tag".getBytes(StandardCharsets.US_ASCII));
  }

  /** Returns whether this is Linux with OpenSSL 3, and native code may be loaded. */
  public static boolean isAvailable() {
    return Libcrypto.isAvailable();
  }

  @Override
  public GcmCipher createCipher(SecretKeySpec key) {
    byte[] keyBytes = key.getEncoded();
    if (keyBytes.length != KEY_LENGTH) {
      throw new IllegalArgumentException(
          "key length=" + keyBytes.length + " must be " + KEY_LENGTH);
    }
    return new KeyedCipher(keyBytes);
  }

  /** Encrypts or decrypts the text in place. */
  private void transformText(
      byte[] key, long streamId, long counter, int length, boolean isEncryption) {
    GcmCipher.writeNonce(arguments, streamId, counter);
    long keyAddress = 0;
    if (key != expandedKey) {
      arguments.put(KEY, key);
      keyAddress = address + KEY;
      expandedKey = key;
    }
    checkResult(Libcrypto.beginMessage(context, keyAddress, KEY_LENGTH, address, isEncryption));
    checkResult(
        Libcrypto.transformInPlace(
            context, address + TEXT, length, parametersAddress + OUTPUT_LENGTH));
  }

  private void transferTag(int textLength, boolean isEncryption) {
    parameters.putLong(PARAMETER_DATA, address + TEXT + textLength);
    try {
      checkResult(Libcrypto.transferParameters(context, parametersAddress, isEncryption));
    } finally {
      Reference.reachabilityFence(this); // The last native call of an encryption.
    }
  }

  /** Computes or verifies the tag; GCM has no final block to write. */
  private int finishMessage() {
    try {
      return Libcrypto.finishMessage(context, address + TEXT, parametersAddress + OUTPUT_LENGTH);
    } finally {
      Reference.reachabilityFence(this); // The last native call of a decryption.
    }
  }

  private static void checkResult(int result) {
    if (result != 1) {
      throw new IllegalStateException("OpenSSL's AES-GCM failed with result=" + result);
    }
  }

  private final class KeyedCipher implements GcmCipher {
    private final byte[] key;

    KeyedCipher(byte[] key) {
      this.key = key;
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
      checkTextLength(length);
      arguments.put(TEXT, input, offset, length);
      transformText(key, streamId, counter, length, /* isEncryption= */ true);
      checkResult(finishMessage());
      transferTag(length, /* isEncryption= */ true);
      arguments.get(TEXT, output, outputOffset, length + TAG_LENGTH);
      return length + TAG_LENGTH;
    }

    @Override
    public int decrypt(
        long streamId, long counter, byte[] input, int offset, int length, byte[] output) {
      int textLength = length - TAG_LENGTH;
      checkTextLength(textLength);
      arguments.put(TEXT, input, offset, length);
      transformText(key, streamId, counter, textLength, /* isEncryption= */ false);
      transferTag(textLength, /* isEncryption= */ false);
      boolean isAuthentic = finishMessage() == 1;
      if (isAuthentic) {
        arguments.get(TEXT, output, 0, textLength);
      }
      return isAuthentic ? textLength : -1;
    }

    private static void checkTextLength(int length) {
      if (length < 0 || length > Transport.JUMBO_DATAGRAM_LENGTH) {
        throw new IllegalArgumentException(
            "plaintext length=" + length + " must be in 0.." + Transport.JUMBO_DATAGRAM_LENGTH);
      }
    }
  }
}
