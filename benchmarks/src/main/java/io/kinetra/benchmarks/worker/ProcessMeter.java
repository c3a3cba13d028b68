package io.kinetra.benchmarks.worker;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** Measures the wall time, CPU time and memory of this whole process. */
public final class ProcessMeter {
  private final long startCpuNanos = readCpuNanos();
  private final long startCompilerNanos = readCompilerNanos();
  private final long startNanos = System.nanoTime();

  private ProcessMeter() {}

  /** Blocks until {@code startNanos} and starts measuring. */
  static ProcessMeter startAt(long startNanos) {
    readCpuNanos(); // Loads the management classes beforehand.
    sleepUntil(startNanos);
    return new ProcessMeter();
  }

  public static void sleepUntil(long deadlineNanos) {
    for (long now = System.nanoTime(); now < deadlineNanos; now = System.nanoTime()) {
      LockSupport.parkNanos(deadlineNanos - now);
    }
  }

  static long measureLiveHeapBytes() {
    // The serial collector compacts completely only in every fourth full collection.
    long minBytes = Long.MAX_VALUE;
    for (int i = 0; i < 4; i++) {
      System.gc();
      minBytes =
          Math.min(minBytes, ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    }
    return minBytes;
  }

  Measurement stop() {
    Measurement result = new Measurement();
    result.cpuNanos = readCpuNanos() - startCpuNanos;
    result.compilerNanos = readCompilerNanos() - startCompilerNanos;
    result.elapsedNanos = System.nanoTime() - startNanos;
    result.maxResidentBytes = readResidentBytes();
    return result;
  }

  private static long readCompilerNanos() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime() * 1_000_000;
  }

  private static long readCpuNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }

  private static long readResidentBytes() {
    try {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
