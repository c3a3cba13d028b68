package io.kinetra.node.memory;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.Callable;

/**
 * A mapping that can be released before the collector finds it, which may take days. From JDK 22
 * that takes an arena, and before it {@code Unsafe}; this code is compiled for Java 17.
 *
 * @param unmapper makes any later access to {@code memory} fatal
 */
record MappedFile(ByteBuffer memory, Callable<?> unmapper) {
  private static final int FIRST_ARENA_VERSION = 22;

  static MappedFile map(FileChannel channel, long length) throws IOException {
    try {
      return Runtime.version().feature() >= FIRST_ARENA_VERSION
          ? mapInArena(channel, length)
          : mapWithCleaner(channel, length);
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot map length=" + length, e);
    }
  }

  void unmap() {
    try {
      var unused = unmapper.call();
    } catch (Exception e) {
      throw new IllegalStateException("cannot unmap a file", e);
    }
  }

  private static MappedFile mapInArena(FileChannel channel, long length)
      throws ReflectiveOperationException {
    Class<?> arenaClass = Class.forName("java.lang.foreign.Arena");
    Object arena = arenaClass.getMethod("ofShared").invoke(null);
    Method map =
        FileChannel.class.getMethod(
            "map", FileChannel.MapMode.class, long.class, long.class, arenaClass);
    Object segment = map.invoke(channel, FileChannel.MapMode.READ_WRITE, 0L, length, arena);
    return new MappedFile(
        (ByteBuffer) map.getReturnType().getMethod("asByteBuffer").invoke(segment),
        () -> arenaClass.getMethod("close").invoke(arena));
  }

  private static MappedFile mapWithCleaner(FileChannel channel, long length)
      throws IOException, ReflectiveOperationException {
    Field unsafe = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
    unsafe.setAccessible(true);
    Method cleaner = unsafe.getType().getMethod("invokeCleaner", ByteBuffer.class);
    ByteBuffer memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, length);
    return new MappedFile(memory, () -> cleaner.invoke(unsafe.get(null), memory));
  }
}
