package io.kinetra.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;

class ClassArchiveTest {
  @TempDir Path directory;

  /** Archives its classes at once, and waits for that. */
  static final class Child {
    public static void main(String[] arguments) throws InterruptedException {
      ClassArchive.scheduleCreation(Duration.ZERO);
      for (Thread thread : Thread.getAllStackTraces().keySet()) {
        if (thread.getName().equals("kinetra-class-archive")) {
          thread.join();
        }
      }
    }

    private Child() {}
  }

  /** Returns a jar with {@code type}, because an archive cannot hold classes of a directory. */
  private String findJar(Class<?> type) {
    String source = type.getProtectionDomain().getCodeSource().getLocation().getPath();
    if (source.endsWith(".jar")) {
      return source;
    }
    String jar = directory.resolve(type.getSimpleName() + ".jar").toString();
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(System.out, System.err, "cf", jar, "-C", source, ".");
    return jar;
  }

  private String runChild(String classPath) throws Exception {
    List<String> command = new ArrayList<>(List.of(JvmLauncher.getJavaPath(), "-Xlog:class+load"));
    command.addAll(ClassArchive.listOptions(directory.resolve("archive").toString()));
    command.addAll(List.of("-Xmx64m", "-cp", classPath, Child.class.getName()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  @Test
  void loadsClassesFromTheArchiveThatAnEarlierProcessMade() throws Exception {
    String classPath =
        String.join(
            File.pathSeparator,
            findJar(Child.class),
            findJar(ClassArchive.class),
            findJar(Logger.class));
    String sharedLine = ClassArchive.class.getName() + " source: shared objects file";

    assertThat(runChild(classPath)).doesNotContain(sharedLine);
    assertThat(runChild(classPath)).contains(sharedLine);
    assertThat(directory.toFile().list())
        .filteredOn(name -> !name.endsWith(".jar"))
        .containsExactlyInAnyOrder("archive.jsa", "lock");
  }
}
