package io.kinetra.node.process;

import io.kinetra.config.PrivateFiles;
import io.kinetra.node.loop.LoopConfig;
import io.kinetra.node.support.DaemonThreads;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Starts child JVMs with this JVM's class path, and kills them when it is closed or this JVM ends.
 * Where {@code setpriv} exists, the kernel also kills them when this JVM is killed, even if they
 * are stopped; elsewhere a child calls {@link #exitWithParent}.
 */
public final class JvmLauncher implements AutoCloseable {
  /** Lets the log be written, and the actor that has filled the heap fail and be quarantined. */
  private static final long HALT_DELAY_NANOS = 3_000_000_000L;

  /** Keep 30 nodes on one machine small; journal/node-footprint.md has the measurements. */
  private static final List<String> LEAN_OPTIONS =
      List.of(
          "-Xms64m",
          "-Xmn40m",
          "-XX:CICompilerCount=2",
          "-XX:-UsePerfData",
          "--enable-native-access=ALL-UNNAMED");

  /**
   * Halve the optimizing compiler's work, which 30 JVMs on 8 cores otherwise need minutes for. They
   * are only for such machines, because they cost a saturated loop speed; see
   * journal/fleet-compilers.md.
   */
  private static final List<String> CROWDED_OPTIONS =
      List.of(
          "-XX:MaxInlineLevel=4",
          "-XX:InlineSmallCode=600",
          "-XX:FreqInlineSize=100",
          "-XX:LoopOptsCount=5",
          "-XX:LoopUnrollLimit=0",
          // Compile branches that were never taken, or a first fault discards the hot code.
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0");

  private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC");

  private final Set<Process> children = ConcurrentHashMap.newKeySet();
  private final Thread shutdownHook = new Thread(this::killChildren, "kinetra-launcher-shutdown");

  /**
   * Linux sends the parent-death signal when the starting thread ends, so one thread starts all.
   */
  private final ExecutorService starter =
      Executors.newSingleThreadExecutor(DaemonThreads.createFactory("launcher"));

  private boolean isClosed;

  /** Registers the shutdown hook that {@link #close} removes. */
  public JvmLauncher() {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /**
   * Returns the command that runs {@code mainClass}. {@code JAVA_OPTS} overrides the lean defaults,
   * and {@code jvmOptions} overrides both.
   */
  public static List<String> buildJavaCommand(Class<?> mainClass, List<String> jvmOptions) {
    return buildJavaCommand(mainClass.getName(), jvmOptions);
  }

  private static List<String> buildJavaCommand(String mainClass, List<String> jvmOptions) {
    List<String> options = new ArrayList<>(LEAN_OPTIONS);
    if (hasOptionalHugePages()) {
      options.add("-XX:+UseTransparentHugePages"); // Measured in journal/saturated-throughput.md.
    }
    Stream.of(System.getenv().getOrDefault("JAVA_OPTS", "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    options.addAll(jvmOptions);
    if (options.stream().noneMatch(option -> COLLECTOR_OPTION.matcher(option).matches())) {
      options.add("-XX:+UseSerialGC");
    }
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> new File(entry).getAbsolutePath())
            .collect(Collectors.joining(File.pathSeparator));
    List<String> command = new ArrayList<>();
    command.add(getJavaPath());
    command.addAll(options);
    command.addAll(List.of("-cp", classPath, mainClass));
    command.addAll(1, ClassArchive.listChildOptions(command));
    return command;
  }

  static String getJavaPath() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /**
   * Returns the options for each of {@code nodeCount} nodes on this machine, then {@code
   * overrides}.
   */
  public static List<String> chooseNodeOptions(int nodeCount, List<String> overrides) {
    boolean isCrowded =
        nodeCount
            > LoopConfig.MAX_UNCROWDED_NODES_PER_CORE * Runtime.getRuntime().availableProcessors();
    return Stream.concat(isCrowded ? CROWDED_OPTIONS.stream() : Stream.empty(), overrides.stream())
        .toList();
  }

  /**
   * Returns the options with which a node of {@code coreCount} cores overrides the lean ones,
   * except those that {@code JAVA_OPTS} sets. journal/node-cores.md has the measurements.
   */
  public static List<String> chooseCoreOptions(int coreCount) {
    String given = System.getenv().getOrDefault("JAVA_OPTS", "");
    List<String> options = new ArrayList<>();
    if (coreCount > 1 && !COLLECTOR_OPTION.matcher(given).find()) {
      options.add("-XX:+UseG1GC");
    }
    if (coreCount > 1 && !given.contains("CICompilerCount")) {
      // Until a method is optimized, all loops write to its profile; see journal/fleet-time.md.
      options.add("-XX:CICompilerCount=" + Math.max(2, coreCount / 2));
    }
    if (coreCount > 1 && !given.contains("-Xm")) {
      options.addAll(List.of("-Xms" + 96 * coreCount + "m", "-Xmn" + 64 * coreCount + "m"));
    }
    return options;
  }

  /** Starts a child whose stderr is appended to {@code logFile}; stdin and stdout are pipes. */
  public Process start(
      Class<?> mainClass, List<String> jvmOptions, List<String> arguments, Path logFile)
      throws IOException {
    List<String> prefix = new ArrayList<>(findUtility("setpriv", "--pdeathsig", "KILL"));
    if (!prefix.isEmpty()) {
      // In a shared process group, one stopped child makes the kernel send SIGHUP to all of them
      // when the shell exits.
      prefix.addAll(findUtility("setsid"));
    }
    return startProcess(createBuilder(prefix, mainClass.getName(), jvmOptions, arguments, logFile));
  }

  /**
   * Starts a child in a session of its own, which outlives this JVM after {@link #releaseChildren}.
   * All its output is appended to {@code logFile}.
   */
  public Process startDetached(
      String mainClass,
      List<String> jvmOptions,
      List<String> arguments,
      Map<String, String> variables,
      Path logFile)
      throws IOException {
    if (!Files.exists(logFile)) {
      PrivateFiles.createFile(logFile).close();
    }
    ProcessBuilder builder =
        createBuilder(findUtility("setsid"), mainClass, jvmOptions, arguments, logFile);
    // Settings meant for another cluster must not override those of the child's own file.
    builder.environment().keySet().removeIf(variable -> variable.startsWith("KINETRA_"));
    builder.environment().putAll(variables);
    return startProcess(builder.redirectOutput(builder.redirectError()));
  }

  /** Returns whether the kernel gives huge pages to processes that ask for them. */
  private static boolean hasOptionalHugePages() {
    try {
      return Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
          .contains("[madvise]");
    } catch (IOException e) {
      return false;
    }
  }

  private static ProcessBuilder createBuilder(
      List<String> prefix,
      String mainClass,
      List<String> jvmOptions,
      List<String> arguments,
      Path logFile) {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(buildJavaCommand(mainClass, jvmOptions));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    // glibc otherwise keeps up to eight allocation arenas per core in every process.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    return builder.redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
  }

  /** Returns the utility's path and {@code arguments}, or nothing if it is not installed. */
  public static List<String> findUtility(String name, String... arguments) {
    Path path = Path.of("/usr/bin", name);
    return Files.isExecutable(path)
        ? Stream.concat(Stream.of(path.toString()), Stream.of(arguments)).toList()
        : List.of();
  }

  private Process startProcess(ProcessBuilder builder) throws IOException {
    try {
      return CompletableFuture.supplyAsync(() -> startAndRegister(builder), starter).join();
    } catch (CompletionException e) {
      throw new IOException("cannot start a child JVM: " + e.getMessage(), e);
    }
  }

  private synchronized Process startAndRegister(ProcessBuilder builder) {
    if (isClosed) {
      throw new IllegalStateException("the launcher is closed");
    }
    try {
      Process process = builder.start();
      children.removeIf(child -> !child.isAlive());
      children.add(process);
      return process;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets the children of {@link #startDetached} keep running after this JVM ends. */
  public void releaseChildren() {
    children.clear();
  }

  /** Sends {@code signalName}, such as {@code STOP}; returns false if the process is gone. */
  public static boolean sendSignal(long pid, String signalName)
      throws IOException, InterruptedException {
    // The shell's built-in kill needs no procps package.
    return new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signalName, Long.toString(pid))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }

  /** Halts the calling JVM soon after its parent process has ended. */
  public static void exitWithParent() {
    haltOnUncaughtOutOfMemory();
    var unused =
        ProcessHandle.current()
            .parent()
            .map(parent -> parent.onExit().thenRun(() -> Runtime.getRuntime().halt(1)));
  }

  private synchronized void killChildren() {
    isClosed = true;
    children.forEach(Process::destroyForcibly);
    try {
      for (Process child : children) {
        child.waitFor(5, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    killChildren();
    starter.shutdown();
    DaemonThreads.removeShutdownHook(shutdownHook);
  }

  /**
   * Ends this JVM with status 3 when a thread dies for lack of memory. {@code
   * -XX:+ExitOnOutOfMemoryError} would also end it for one actor's oversized array.
   */
  public static void haltOnUncaughtOutOfMemory() {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          try {
            LoggerFactory.getLogger(JvmLauncher.class)
                .error("Thread {} has ended", thread.getName(), failure);
          } finally {
            if (failure instanceof OutOfMemoryError) {
              try {
                LockSupport.parkNanos(HALT_DELAY_NANOS);
              } finally {
                Runtime.getRuntime().halt(3);
              }
            }
          }
        });
  }
}
