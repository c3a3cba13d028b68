package io.kinetra.node.socket;

import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.foreign.NativeFunction;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The Linux system calls that the JDK does not expose, with the constants and structure layouts of
 * x86-64 and AArch64. Pointers are passed as {@code long}, so that a call allocates nothing.
 */
final class Libc {
  static final int AF_INET = 2;
  static final int AF_INET6 = 10;
  static final int SOCK_DGRAM = 2;
  static final int O_NONBLOCK = 0x800;
  static final int O_CLOEXEC = 0x8_0000;
  static final int SOL_SOCKET = 1;
  static final int SO_SNDBUF = 7;
  static final int SO_RCVBUF = 8;
  static final int SOL_IP = 0;
  static final int SOL_IPV6 = 41;
  static final int IP_MTU = 14;
  static final int IPV6_MTU = 24;
  static final int SOL_UDP = 17;
  static final int UDP_SEGMENT = 103;
  static final int UDP_GRO = 104;
  static final short POLLIN = 1;
  static final int EIO = 5;
  static final int EINVAL = 22;
  static final int EMSGSIZE = 90;

  static final int MAX_SOCKADDR_LENGTH = 28;
  private static final int IPV4_SOCKADDR_LENGTH = 16;

  private static final @Nullable NativeLibrary LIBRARY = tryLoadLibrary();
  private static final @Nullable NativeFunction SENDMMSG = findFunction("sendmmsg");
  private static final @Nullable NativeFunction RECVMMSG = findFunction("recvmmsg");
  private static final @Nullable NativeFunction PPOLL = findFunction("ppoll");

  private Libc() {}

  /** Returns false on another platform or without native access. */
  static boolean isAvailable() {
    return LIBRARY != null;
  }

  /** Returns the number of messages sent, or -1 with the cause in {@link Native#getLastError}. */
  static int sendMessages(int descriptor, long messages, int count) {
    int sentCount = SENDMMSG == null ? -1 : SENDMMSG.call(descriptor, messages, count, 0, 0, 0);
    // A failed call has sent nothing, and only JNA preserves errno.
    return sentCount >= 0 ? sentCount : sendmmsg(descriptor, messages, count, 0);
  }

  static int receiveMessages(int descriptor, long messages, int count) {
    return RECVMMSG != null
        ? RECVMMSG.call(descriptor, messages, count, 0, 0, 0)
        : recvmmsg(descriptor, messages, count, 0, 0);
  }

  static int pollDescriptors(long descriptors, int count, long timeout) {
    return PPOLL != null
        ? PPOLL.call(descriptors, count, timeout, 0, 0, 0)
        : ppoll(descriptors, count, timeout, 0);
  }

  private static @Nullable NativeLibrary tryLoadLibrary() {
    try {
      if (!NativeFunction.isPlatformSupported()) {
        return null;
      }
      NativeLibrary library = NativeLibrary.getInstance(Platform.C_LIBRARY_NAME);
      Native.register(Libc.class, library);
      return library;
    } catch (LinkageError | IllegalCallerException e) {
      return null;
    }
  }

  private static @Nullable NativeFunction findFunction(String name) {
    return LIBRARY == null ? null : NativeFunction.find(LIBRARY, name);
  }

  static ByteBuffer allocateBuffer(int length) {
    return ByteBuffer.allocateDirect(length).order(ByteOrder.nativeOrder());
  }

  /** Returns the address of a direct buffer, which is valid while the buffer is reachable. */
  static long getAddress(ByteBuffer buffer) {
    return Pointer.nativeValue(Native.getDirectBufferPointer(buffer));
  }

  /** Writes the {@code sockaddr_in} or {@code sockaddr_in6} of a channel; returns its length. */
  static int putSocketAddress(ByteBuffer buffer, int offset, NodeAddress address, Channel channel) {
    buffer.putShort(offset, (short) (address.isIpv4() ? AF_INET : AF_INET6));
    buffer.putShort(offset + 2, Short.reverseBytes((short) channel.getPort(address)));
    if (address.isIpv4()) {
      buffer.putInt(offset + 4, Integer.reverseBytes(address.getIpv4()));
      return IPV4_SOCKADDR_LENGTH;
    }
    buffer.putInt(offset + 4, 0); // The flow label. The scope id at offset 24 stays 0.
    buffer.putLong(offset + 8, Long.reverseBytes(address.high()));
    buffer.putLong(offset + 16, Long.reverseBytes(address.low()));
    return MAX_SOCKADDR_LENGTH;
  }

  /** Returns {@code result}, or throws with the text of {@code errno} if it is negative. */
  static int checkResult(int result) throws IOException {
    if (result < 0) {
      throw new IOException(strerror(Native.getLastError()));
    }
    return result;
  }

  static native int getpriority(int which, int who);

  static native int setpriority(int which, int who, int priority);

  static native int socket(int domain, int type, int protocol);

  static native int setsockopt(int descriptor, int level, int name, int[] value, int length);

  static native int getsockopt(int descriptor, int level, int name, int[] value, int[] length);

  static native int connect(int descriptor, ByteBuffer address, int length);

  static native int bind(int descriptor, ByteBuffer address, int length);

  private static native int sendmmsg(int descriptor, long messages, int count, int flags);

  private static native int recvmmsg(
      int descriptor, long messages, int count, int flags, long timeout);

  private static native int ppoll(long descriptors, long count, long timeout, long signalMask);

  static native int eventfd(int initialValue, int flags);

  static native long read(int descriptor, long buffer, long length);

  static native long write(int descriptor, long buffer, long length);

  static native int close(int descriptor);

  static native String strerror(int error);
}
