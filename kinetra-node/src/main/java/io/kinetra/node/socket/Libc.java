package io.kinetra.node.socket;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The Linux system calls that the JDK does not expose, with the constants and structure layouts of
 * x86-64 and AArch64. Pointers are passed as {@code long}, so that a call allocates nothing.
 */
final class Libc {
  static final int AF_INET = 2;
  static final int SOCK_DGRAM = 2;
  static final int O_NONBLOCK = 0x800;
  static final int O_CLOEXEC = 0x8_0000;
  static final int SOL_SOCKET = 1;
  static final int SO_SNDBUF = 7;
  static final int SO_RCVBUF = 8;
  static final int SOL_UDP = 17;
  static final int UDP_SEGMENT = 103;
  static final int UDP_GRO = 104;
  static final short POLLIN = 1;
  static final int EIO = 5;
  static final int EINVAL = 22;
  static final int EMSGSIZE = 90;

  static final int SOCKADDR_LENGTH = 16;

  private Libc() {}

  /** Binds the native methods; returns false on another platform or without native access. */
  static boolean tryLoad() {
    try {
      if (Platform.isLinux()
          && (Platform.ARCH.equals("x86-64") || Platform.ARCH.equals("aarch64"))) {
        Native.register(Libc.class, Platform.C_LIBRARY_NAME);
        return true;
      }
      return false;
    } catch (LinkageError | IllegalCallerException e) {
      return false;
    }
  }

  static ByteBuffer allocateBuffer(int length) {
    return ByteBuffer.allocateDirect(length).order(ByteOrder.nativeOrder());
  }

  /** Returns the address of a direct buffer, which is valid while the buffer is reachable. */
  static long getAddress(ByteBuffer buffer) {
    return Pointer.nativeValue(Native.getDirectBufferPointer(buffer));
  }

  /** Writes the {@code sockaddr_in} of an address in the encoding of {@code Addresses}. */
  static void putSocketAddress(ByteBuffer buffer, int offset, long address) {
    buffer.putShort(offset, (short) AF_INET);
    buffer.putShort(offset + 2, Short.reverseBytes((short) address));
    buffer.putInt(offset + 4, Integer.reverseBytes((int) (address >>> Short.SIZE)));
  }

  /** Returns {@code result}, or throws with the text of {@code errno} if it is negative. */
  static int checkResult(int result) throws IOException {
    if (result < 0) {
      throw new IOException(strerror(Native.getLastError()));
    }
    return result;
  }

  static native int socket(int domain, int type, int protocol);

  static native int setsockopt(int descriptor, int level, int name, int[] value, int length);

  static native int getsockopt(int descriptor, int level, int name, int[] value, int[] length);

  static native int bind(int descriptor, ByteBuffer address, int length);

  static native int sendmmsg(int descriptor, long messages, int count, int flags);

  static native int recvmmsg(int descriptor, long messages, int count, int flags, long timeout);

  static native int ppoll(long descriptors, long count, long timeout, long signalMask);

  static native int eventfd(int initialValue, int flags);

  static native long read(int descriptor, long buffer, long length);

  static native long write(int descriptor, long buffer, long length);

  static native int close(int descriptor);

  static native String strerror(int error);
}
