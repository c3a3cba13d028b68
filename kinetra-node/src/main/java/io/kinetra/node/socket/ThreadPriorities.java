package io.kinetra.node.socket;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Sets the nice values of single threads on Linux, where the JVM ignores thread priorities. */
public final class ThreadPriorities {
  /** The id by which a thread names itself. */
  public static final int CURRENT_THREAD = 0;

  private static final int PRIO_PROCESS = 0;

  private ThreadPriorities() {}

  /**
   * Sets a thread's nice value to that of the process's first thread plus {@code offset}. Linux
   * refuses to decrease it again without {@code RLIMIT_NICE}; the thread then keeps its value.
   *
   * @return whether the value was set
   */
  public static boolean setNiceOffset(int threadId, int offset) {
    if (Libc.isAvailable()) {
      int base = Libc.getpriority(PRIO_PROCESS, (int) ProcessHandle.current().pid());
      return Libc.setpriority(PRIO_PROCESS, threadId, base + offset) == 0;
    }
    return false;
  }

  /** Returns whether a nice value can be decreased again, which a throwaway thread tries. */
  static boolean canRestore() {
    return CompletableFuture.supplyAsync(
            () -> setNiceOffset(CURRENT_THREAD, 1) && setNiceOffset(CURRENT_THREAD, 0),
            task -> new Thread(task, "kinetra-priority-probe").start())
        .join();
  }

  /** Returns the ids of this process's threads whose native name starts with {@code prefix}. */
  public static List<Integer> findThreads(String prefix) {
    List<Integer> ids = new ArrayList<>();
    try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
      for (Path task : tasks.toList()) {
        if (new String(Files.readAllBytes(task.resolve("comm")), StandardCharsets.UTF_8)
            .startsWith(prefix)) {
          ids.add(Integer.valueOf(task.getFileName().toString()));
        }
      }
    } catch (IOException expected) {
      // This is not Linux, or a thread has just ended.
    }
    return ids;
  }
}
