package io.kinetra.node.security;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Pointer;
import com.sun.jna.SymbolProvider;
import io.kinetra.node.foreign.NativeFunction;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * AES-256-GCM of the system's OpenSSL 3, through the functions of provider-cipher(7). The EVP
 * functions that wrap them look up parameters by name for each message, which is a third of the
 * time for a short datagram. Pointers are passed as {@code long}, so that a call allocates nothing.
 * A function that returns {@code int} returns 1 on success.
 */
final class Libcrypto {
  private static final String LIBRARY_NAME = "libcrypto.so.3";
  private static final String ALGORITHM_NAME = "AES-256-GCM";

  /** Without {@code RTLD_GLOBAL}, so that other libraries keep their own copies of the symbols. */
  private static final int RTLD_LAZY = 1;

  /** OpenSSL's exit handler would free its state while daemon threads still encrypt. */
  private static final long OPENSSL_INIT_NO_ATEXIT = 0x8_0000;

  private static final int OSSL_OP_CIPHER = 2;

  // OSSL_ALGORITHM has the names first, and OSSL_DISPATCH the function's id.
  private static final int ALGORITHM_LENGTH = 32;
  private static final int ALGORITHM_FUNCTIONS = 16;
  private static final int DISPATCH_LENGTH = 16;
  private static final int DISPATCH_FUNCTION = 8;

  /** The native methods, by their {@code OSSL_FUNC_CIPHER} ids. */
  private static final Map<Integer, String> METHOD_NAMES =
      Map.of(
          1, "newContext",
          2, "initEncryption",
          3, "initDecryption",
          4, "updateText",
          5, "finishText",
          7, "freeContext",
          10, "getParameters",
          11, "setParameters");

  /** {@code library} has the names of the native methods as its symbols. */
  private record Provider(NativeLibrary library, long context) {}

  private static final @Nullable Provider PROVIDER = tryBindProvider();
  private static final @Nullable NativeFunction INIT_ENCRYPTION = findFunction("initEncryption");
  private static final @Nullable NativeFunction INIT_DECRYPTION = findFunction("initDecryption");
  private static final @Nullable NativeFunction UPDATE = findFunction("updateText");
  private static final @Nullable NativeFunction FINISH = findFunction("finishText");
  private static final @Nullable NativeFunction GET_PARAMETERS = findFunction("getParameters");
  private static final @Nullable NativeFunction SET_PARAMETERS = findFunction("setParameters");

  private Libcrypto() {}

  /** Returns whether the other methods may be called. */
  static boolean isAvailable() {
    return PROVIDER != null;
  }

  /** Returns a context for {@link #freeContext}, or 0. */
  static long createContext() {
    return PROVIDER == null ? 0 : newContext(PROVIDER.context());
  }

  /** A {@code key} of 0 keeps the context's previous one. */
  static int beginMessage(long context, long key, int keyLength, long nonce, boolean isEncryption) {
    NativeFunction init = isEncryption ? INIT_ENCRYPTION : INIT_DECRYPTION;
    if (init != null) {
      return init.call(context, key, keyLength, nonce, GcmCipher.NONCE_LENGTH, 0);
    }
    return isEncryption
        ? initEncryption(context, key, keyLength, nonce, GcmCipher.NONCE_LENGTH, 0)
        : initDecryption(context, key, keyLength, nonce, GcmCipher.NONCE_LENGTH, 0);
  }

  /** {@code outputLength} points to a {@code size_t}. */
  static int transformInPlace(long context, long text, int length, long outputLength) {
    return UPDATE != null
        ? UPDATE.call(context, text, outputLength, length, text, length)
        : updateText(context, text, outputLength, length, text, length);
  }

  static int finishMessage(long context, long output, long outputLength) {
    return FINISH != null
        ? FINISH.call(context, output, outputLength, 0, 0, 0)
        : finishText(context, output, outputLength, 0);
  }

  /** Gets an array of {@code OSSL_PARAM} after an encryption, or sets it in a decryption. */
  static int transferParameters(long context, long parameters, boolean isEncryption) {
    NativeFunction transfer = isEncryption ? GET_PARAMETERS : SET_PARAMETERS;
    if (transfer != null) {
      return transfer.call(context, parameters, 0, 0, 0, 0);
    }
    return isEncryption ? getParameters(context, parameters) : setParameters(context, parameters);
  }

  private static @Nullable Provider tryBindProvider() {
    try {
      return NativeFunction.isPlatformSupported() ? bindProvider() : null;
    } catch (LinkageError | IllegalCallerException e) {
      return null;
    }
  }

  /** The fetched cipher is never freed, which keeps its provider loaded. */
  private static @Nullable Provider bindProvider() {
    NativeLibrary library =
        NativeLibrary.getInstance(LIBRARY_NAME, Map.of(Library.OPTION_OPEN_FLAGS, RTLD_LAZY));
    if (library
            .getFunction("OPENSSL_init_crypto")
            .invokeInt(new Object[] {OPENSSL_INIT_NO_ATEXIT, 0L})
        != 1) {
      return null;
    }
    long cipher = callFunction(library, "EVP_CIPHER_fetch", 0L, ALGORITHM_NAME, 0L);
    if (cipher == 0) {
      return null;
    }
    long provider = callFunction(library, "EVP_CIPHER_get0_provider", cipher);
    Map<String, Long> addresses =
        findAddresses(
            callFunction(
                library, "OSSL_PROVIDER_query_operation", provider, OSSL_OP_CIPHER, new int[1]));
    if (!addresses.keySet().containsAll(METHOD_NAMES.values())) {
      return null;
    }
    SymbolProvider symbols = (handle, name, parent) -> addresses.getOrDefault(name, 0L);
    NativeLibrary functions =
        NativeLibrary.getInstance(
            LIBRARY_NAME,
            Map.of(Library.OPTION_OPEN_FLAGS, RTLD_LAZY, Library.OPTION_SYMBOL_PROVIDER, symbols));
    Native.register(Libcrypto.class, functions);
    return new Provider(
        functions, callFunction(library, "OSSL_PROVIDER_get0_provider_ctx", provider));
  }

  /** Returns the address of each native method in an array of {@code OSSL_ALGORITHM}. */
  private static Map<String, Long> findAddresses(long algorithms) {
    Map<String, Long> addresses = new HashMap<>();
    for (Pointer algorithm = new Pointer(algorithms);
        algorithms != 0 && algorithm.getLong(0) != 0 && addresses.isEmpty();
        algorithm = algorithm.share(ALGORITHM_LENGTH)) {
      if (Arrays.stream(algorithm.getPointer(0).getString(0).split(":", -1))
          .anyMatch(ALGORITHM_NAME::equalsIgnoreCase)) {
        for (Pointer entry = algorithm.getPointer(ALGORITHM_FUNCTIONS);
            entry.getInt(0) != 0;
            entry = entry.share(DISPATCH_LENGTH)) {
          addresses.put(
              METHOD_NAMES.getOrDefault(entry.getInt(0), ""), entry.getLong(DISPATCH_FUNCTION));
        }
      }
    }
    return addresses;
  }

  private static long callFunction(NativeLibrary library, String name, Object... arguments) {
    return library.getFunction(name).invokeLong(arguments);
  }

  private static @Nullable NativeFunction findFunction(String name) {
    return PROVIDER == null ? null : NativeFunction.find(PROVIDER.library(), name);
  }

  static native void freeContext(long context);

  private static native long newContext(long providerContext);

  private static native int initEncryption(
      long context, long key, long keyLength, long nonce, long nonceLength, long parameters);

  private static native int initDecryption(
      long context, long key, long keyLength, long nonce, long nonceLength, long parameters);

  private static native int updateText(
      long context, long output, long outputLength, long capacity, long input, long inputLength);

  private static native int finishText(long context, long output, long outputLength, long capacity);

  private static native int getParameters(long context, long parameters);

  private static native int setParameters(long context, long parameters);
}
