package io.kinetra.node.security;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import io.kinetra.node.foreign.NativeFunction;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cipher functions of the system's OpenSSL 3. Pointers are passed as {@code long}, so that a
 * call allocates nothing. A function that returns {@code int} returns 1 on success.
 */
@SuppressWarnings("checkstyle:MethodName") // JNA binds a native method to the symbol of its name.
final class Libcrypto {
  static final int EVP_CTRL_AEAD_GET_TAG = 0x10;
  static final int EVP_CTRL_AEAD_SET_TAG = 0x11;

  /** Without {@code RTLD_GLOBAL}, so that other libraries keep their own copies of the symbols. */
  private static final int RTLD_LAZY = 1;

  /** OpenSSL's exit handler would free its state while daemon threads still encrypt. */
  private static final long OPENSSL_INIT_NO_ATEXIT = 0x8_0000;

  private static final @Nullable NativeLibrary LIBRARY = tryLoadLibrary();

  /** The {@code EVP_CIPHER} of AES-256-GCM, or 0 if the other methods must not be called. */
  static final long AES_256_GCM =
      LIBRARY != null && OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, 0) == 1
          ? EVP_CIPHER_fetch(0, "AES-256-GCM", 0)
          : 0;

  private static final @Nullable NativeFunction CONTROL = findFunction("EVP_CIPHER_CTX_ctrl");
  private static final @Nullable NativeFunction INIT = findFunction("EVP_CipherInit_ex");
  private static final @Nullable NativeFunction UPDATE = findFunction("EVP_CipherUpdate");
  private static final @Nullable NativeFunction FINAL = findFunction("EVP_CipherFinal_ex");

  private Libcrypto() {}

  /** An {@code algorithm} or a {@code key} of 0 keeps the context's previous one. */
  static int beginMessage(long context, long algorithm, long key, long nonce, int isEncryption) {
    return INIT != null
        ? INIT.call(context, algorithm, 0, key, nonce, isEncryption)
        : EVP_CipherInit_ex(context, algorithm, 0, key, nonce, isEncryption);
  }

  static int transformInPlace(long context, long text, int length, long outputLength) {
    return UPDATE != null
        ? UPDATE.call(context, text, outputLength, text, length, 0)
        : EVP_CipherUpdate(context, text, outputLength, text, length);
  }

  static int finishMessage(long context, long output, long outputLength) {
    return FINAL != null
        ? FINAL.call(context, output, outputLength, 0, 0, 0)
        : EVP_CipherFinal_ex(context, output, outputLength);
  }

  static int controlContext(long context, int command, int length, long buffer) {
    return CONTROL != null
        ? CONTROL.call(context, command, length, buffer, 0, 0)
        : EVP_CIPHER_CTX_ctrl(context, command, length, buffer);
  }

  private static @Nullable NativeLibrary tryLoadLibrary() {
    try {
      if (!NativeFunction.isPlatformSupported()) {
        return null;
      }
      NativeLibrary library =
          NativeLibrary.getInstance("libcrypto.so.3", Map.of(Library.OPTION_OPEN_FLAGS, RTLD_LAZY));
      Native.register(Libcrypto.class, library);
      return library;
    } catch (LinkageError | IllegalCallerException e) {
      return null;
    }
  }

  private static @Nullable NativeFunction findFunction(String name) {
    return LIBRARY == null ? null : NativeFunction.find(LIBRARY, name);
  }

  static native long EVP_CIPHER_CTX_new();

  static native void EVP_CIPHER_CTX_free(long context);

  private static native int OPENSSL_init_crypto(long options, long settings);

  private static native long EVP_CIPHER_fetch(long libraryContext, String name, long properties);

  private static native int EVP_CIPHER_CTX_ctrl(long context, int command, int length, long buffer);

  private static native int EVP_CipherInit_ex(
      long context, long algorithm, long engine, long key, long nonce, int isEncryption);

  private static native int EVP_CipherUpdate(
      long context, long output, long outputLength, long input, int inputLength);

  private static native int EVP_CipherFinal_ex(long context, long output, long outputLength);
}
