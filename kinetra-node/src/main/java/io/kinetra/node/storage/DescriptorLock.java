package io.kinetra.node.storage;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import io.kinetra.node.foreign.NativeFunction;
import java.io.Closeable;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Linux's lock of an open file description. The JDK's lock ends when the process closes any
 * descriptor of the file, as application code that copies the directory does. The two exclude each
 * other.
 */
final class DescriptorLock implements Closeable {
  private static final int O_RDWR = 2;
  private static final int O_CLOEXEC = 0x8_0000;
  private static final int F_OFD_SETLK = 37;
  private static final short F_WRLCK = 1;
  private static final int FLOCK_LENGTH = 32;

  private final NativeLibrary libc;
  private final int descriptor;

  private DescriptorLock(NativeLibrary libc, Path file) {
    this.libc = libc;
    descriptor = callFunction("open", file.toString(), O_RDWR | O_CLOEXEC);
  }

  /**
   * Locks the existing {@code file}; returns null if it is locked or the system lacks such locks.
   */
  static @Nullable DescriptorLock tryLock(Path file) {
    try {
      if (!NativeFunction.isPlatformSupported()) {
        return null;
      }
      DescriptorLock lock =
          new DescriptorLock(NativeLibrary.getInstance(Platform.C_LIBRARY_NAME), file);
      // A struct flock that is zero but for its type covers the whole file.
      short[] range = new short[FLOCK_LENGTH / Short.BYTES];
      range[0] = F_WRLCK;
      if (lock.callFunction("fcntl", lock.descriptor, F_OFD_SETLK, range) == 0) {
        return lock;
      }
      lock.close();
      return null;
    } catch (LinkageError | IllegalCallerException e) {
      return null;
    }
  }

  @Override
  public void close() {
    callFunction("close", descriptor);
  }

  private int callFunction(String name, Object... arguments) {
    return libc.getFunction(name).invokeInt(arguments);
  }
}
