package io.kinetra.node.foreign;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Calls a C function through the foreign function API of JDK 22, which costs a tenth of a call
 * through JNA. The API is reached by reflection, because this code is compiled for Java 17.
 *
 * <p>All functions share one downcall, since linking one takes tens of milliseconds. It passes six
 * integers or pointers, which x86-64 and AArch64 put in registers, so a function may declare fewer
 * or narrower ones. The function must return an {@code int}, and {@code errno} is not preserved.
 */
public final class NativeFunction {
  private static final int FIRST_JDK_VERSION = 22;
  private static final int ARGUMENT_COUNT = 6;
  private static final @Nullable MethodHandle DOWNCALL = tryLinkDowncall();

  /** The function's address as a {@code MemorySegment}. */
  private final Object segment;

  private NativeFunction(Object segment) {
    this.segment = segment;
  }

  /** Returns whether this is Linux on x86-64 or AArch64. */
  public static boolean isPlatformSupported() {
    return Platform.isLinux()
        && (Platform.ARCH.equals("x86-64") || Platform.ARCH.equals("aarch64"));
  }

  /** Returns the function {@code name} of {@code library}, or null if the JVM lacks the API. */
  public static @Nullable NativeFunction find(NativeLibrary library, String name) {
    if (DOWNCALL == null) {
      return null;
    }
    long address = Pointer.nativeValue(library.getFunction(name));
    try {
      return new NativeFunction(
          loadClass("MemorySegment").getMethod("ofAddress", long.class).invoke(null, address));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot bind function=" + name, e);
    }
  }

  /** Calls the function; unused arguments are 0. */
  public int call(long first, long second, long third, long fourth, long fifth, long sixth) {
    try {
      return (int)
          Objects.requireNonNull(DOWNCALL)
              .invokeExact(segment, first, second, third, fourth, fifth, sixth);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("a downcall threw a checked exception", e);
    }
  }

  private static @Nullable MethodHandle tryLinkDowncall() {
    if (Runtime.version().feature() < FIRST_JDK_VERSION || !isPlatformSupported()) {
      return null;
    }
    try {
      Class<?> linker = loadClass("Linker");
      Object options = Array.newInstance(loadClass("Linker$Option"), 0);
      MethodHandle handle =
          (MethodHandle)
              linker
                  .getMethod("downcallHandle", loadClass("FunctionDescriptor"), options.getClass())
                  .invoke(
                      linker.getMethod("nativeLinker").invoke(null), createDescriptor(), options);
      return handle.asType(handle.type().changeParameterType(0, Object.class));
    } catch (ReflectiveOperationException e) {
      return null; // Native access is denied.
    }
  }

  private static Object createDescriptor() throws ReflectiveOperationException {
    Class<?> layout = loadClass("MemoryLayout");
    Class<?> valueLayout = loadClass("ValueLayout");
    Object[] argumentLayouts = (Object[]) Array.newInstance(layout, ARGUMENT_COUNT);
    Arrays.fill(argumentLayouts, valueLayout.getField("JAVA_LONG").get(null));
    return loadClass("FunctionDescriptor")
        .getMethod("of", layout, argumentLayouts.getClass())
        .invoke(null, valueLayout.getField("JAVA_INT").get(null), argumentLayouts);
  }

  private static Class<?> loadClass(String simpleName) throws ClassNotFoundException {
    return Class.forName("java.lang.foreign." + simpleName);
  }
}
