package io.kinetra.recording;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Relates a process's clock to the monotonic clock of its kernel.
 *
 * @param bootId equal for the processes that read the same kernel clock; 0 if unknown
 * @param originNanos the kernel clock's reading minus that of the process's clock
 */
public record SystemClock(long bootId, long originNanos) {
  /** A simulated or replaced clock, or that of a recording before release 0.4.0. */
  public static final SystemClock UNKNOWN = new SystemClock(0, 0);

  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  /** A time namespace shifts the monotonic clock, and has the boot id of its host. */
  private static final Path OFFSETS_FILE = Path.of("/proc/self/timens_offsets");

  /** Describes the clock {@code System.nanoTime() - originNanos}; only Linux has a boot id. */
  public static SystemClock identify(long originNanos) {
    try {
      String offsets = Files.exists(OFFSETS_FILE) ? Files.readString(OFFSETS_FILE) : "";
      long bootId = Hashing.komihash5_0().hashCharsToLong(Files.readString(BOOT_ID_FILE) + offsets);
      return new SystemClock(bootId, originNanos);
    } catch (IOException e) {
      return UNKNOWN;
    }
  }

  static SystemClock read(WireReader reader) {
    return reader.getRemaining() == 0
        ? UNKNOWN
        : new SystemClock(reader.readLong(), reader.readLong());
  }

  void write(WireWriter writer) {
    writer.writeLong(bootId).writeLong(originNanos);
  }
}
