package io.kinetra.node.process;

import com.sun.management.OperatingSystemMXBean;
import io.kinetra.node.support.DaemonThreads;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A class data sharing archive, which saves a third of a node's start; see journal/cold-start.md. A
 * node that starts without one lists the classes that it loads, and later has them archived. From
 * JDK 25 on the archive is an ahead-of-time cache, which also holds the method profiles of a
 * training run. The launcher script names the archive after the JDK, the jars and the options.
 */
public final class ClassArchive {
  /** The system property with the archive's path, without an extension. */
  static final String PATH_PROPERTY = "kinetra.class_archive";

  /** By then a node has usually joined and served, and short-lived ones are spared the work. */
  private static final Duration CREATION_DELAY = Duration.ofSeconds(30);

  /** The memory beyond the node's heap that it and the archiving JVM need together. */
  private static final long MIN_SPARE_BYTES = 1_536L << 20;

  private static final int MAX_ARCHIVE_COUNT = 4;
  private static final int FIRST_CACHE_JDK_VERSION = 25;
  private static final String TRAINING_CLASS = "io.kinetra.node.CacheTraining";
  private static final Logger LOGGER = LoggerFactory.getLogger(ClassArchive.class);

  private ClassArchive() {}

  /** Returns the options with which a child that has {@code command} uses or makes its archive. */
  static List<String> listChildOptions(List<String> command) {
    String ownPath = System.getProperty(PATH_PROPERTY);
    return ownPath == null
        ? List.of()
        : listOptions(ownPath + "-" + Integer.toHexString(command.hashCode()));
  }

  static List<String> listOptions(String path) {
    String option = "-XX:DumpLoadedClassList=" + path + ".%p";
    if (Files.exists(Path.of(path + ".aot"))) {
      option = "-XX:AOTCache=" + path + ".aot";
    } else if (Files.exists(Path.of(path + ".jsa"))) {
      option = "-XX:SharedArchiveFile=" + path + ".jsa";
    }
    return List.of("-D" + PATH_PROPERTY + "=" + path, option);
  }

  /** Creates the archive in the background, if this JVM lists its classes for one. */
  public static void scheduleCreation() {
    scheduleCreation(CREATION_DELAY);
  }

  static void scheduleCreation(Duration delay) {
    String path = System.getProperty(PATH_PROPERTY, "");
    Path listFile = Path.of(path + ".pid" + ProcessHandle.current().pid());
    if (path.isEmpty() || !Files.exists(listFile)) {
      return;
    }
    try {
      // The open file outlives its name, so a killed node leaves no list behind.
      InputStream classList = Files.newInputStream(listFile);
      Files.delete(listFile);
      DaemonThreads.createFactory("class-archive")
          .newThread(() -> createAfter(delay, path, classList))
          .start();
    } catch (IOException e) {
      LOGGER.info("Starts stay slower without the class archive {}: {}", path, e.toString());
    }
  }

  private static void createAfter(Duration delay, String path, InputStream classList) {
    Path archive = Path.of(path + (hasAheadOfTimeCache() ? ".aot" : ".jsa"));
    try (classList;
        FileChannel lockFile =
            FileChannel.open(
                archive.resolveSibling("lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE)) {
      Thread.sleep(delay.toMillis());
      if (hasSpareMemory() && lockFile.tryLock() != null && !Files.exists(archive)) {
        deleteOldFiles(archive.resolveSibling("."));
        String prefix = path + "." + ProcessHandle.current().pid();
        Files.copy(classList, Path.of(prefix + ".list.tmp"));
        dumpClasses(prefix + ".list.tmp", prefix + ".tmp");
        Files.move(Path.of(prefix + ".tmp"), archive, StandardCopyOption.ATOMIC_MOVE);
        Files.delete(Path.of(prefix + ".list.tmp"));
      }
    } catch (IOException e) {
      LOGGER.info("Starts stay slower without the class archive {}: {}", path, e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** JDK 25 cannot use such a cache with ZGC or an agent. */
  private static boolean hasAheadOfTimeCache() {
    return Runtime.version().feature() >= FIRST_CACHE_JDK_VERSION
        && ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
            .noneMatch(option -> option.matches("-XX:\\+UseZGC|-(java)?agent.*"));
  }

  private static boolean hasSpareMemory() {
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return totalBytes - Runtime.getRuntime().maxMemory() >= MIN_SPARE_BYTES;
  }

  private static void dumpClasses(String listFile, String archiveFile)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(JvmLauncher.findUtility("nice"));
    command.add(JvmLauncher.getJavaPath());
    // An archive fits only JVMs with the same object layout and module options.
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(
            option -> option.matches("-Xmx.*|-XX:[+-]Use\\w+|--(enable-native-access|add-\\w+)=.*"))
        .forEach(command::add);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(
        hasAheadOfTimeCache()
            ? List.of("-XX:AOTCacheOutput=" + archiveFile, TRAINING_CLASS, listFile)
            : List.of(
                "-Xshare:dump",
                "-XX:SharedClassListFile=" + listFile,
                "-XX:SharedArchiveFile=" + archiveFile));
    int status =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor();
    if (status != 0) {
      throw new IOException("the archiving JVM exited with status=" + status);
    }
    // A JVM does not verify the content, so a power loss must not leave a partial archive.
    try (FileChannel channel = FileChannel.open(Path.of(archiveFile))) {
      channel.force(true);
    }
  }

  private static void deleteOldFiles(Path directory) throws IOException {
    int archiveCount = 1;
    try (Stream<Path> paths = Files.list(directory)) {
      for (File file :
          paths
              .map(Path::toFile)
              .filter(next -> next.getName().matches(".*\\.(jsa|aot|tmp|config)"))
              .sorted(Comparator.comparingLong(File::lastModified).reversed())
              .toList()) {
        if (file.getName().contains(".tmp") || ++archiveCount > MAX_ARCHIVE_COUNT) {
          Files.delete(file.toPath());
        }
      }
    }
  }
}
