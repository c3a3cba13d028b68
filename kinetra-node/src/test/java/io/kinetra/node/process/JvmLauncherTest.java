package io.kinetra.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kinetra.node.EmbeddedCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JvmLauncherTest {
  @TempDir Path directory;

  /** With a log file as its argument, starts a copy of itself and prints the copy's process id. */
  static final class Sleeper {
    public static void main(String[] arguments) throws IOException, InterruptedException {
      try (JvmLauncher launcher = new JvmLauncher()) {
        if (arguments.length == 0) {
          System.out.println(ProcessHandle.current().pid());
        } else {
          System.out.println(
              readLine(launcher.start(Sleeper.class, List.of(), List.of(), Path.of(arguments[0]))));
        }
        Thread.sleep(60_000);
      }
    }

    private Sleeper() {}
  }

  private static String readLine(Process process) throws IOException {
    return process.inputReader(StandardCharsets.UTF_8).readLine();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TERM", "KILL"})
  void leavesNoStoppedChildWhenTheParentEnds(String signalName) throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/setpriv")), "needs Linux with util-linux");
    Path logFile = directory.resolve("log");
    try (JvmLauncher launcher = new JvmLauncher()) {
      Process parent =
          launcher.start(Sleeper.class, List.of(), List.of(logFile.toString()), logFile);
      long childPid = Long.parseLong(readLine(parent));
      assertThat(JvmLauncher.sendSignal(childPid, "STOP")).isTrue();
      assertThat(hasExited(childPid)).isFalse();
      assertThat(JvmLauncher.sendSignal(parent.pid(), signalName)).isTrue();
      EmbeddedCluster.waitUntil(() -> hasExited(childPid));
    }
  }

  /** Counts a zombie as exited, because a container may have no process that reaps orphans. */
  private static boolean hasExited(long pid) throws IOException {
    try {
      return Files.readString(Path.of("/proc/" + pid + "/status")).contains("(zombie)");
    } catch (NoSuchFileException e) {
      return true;
    }
  }
}
