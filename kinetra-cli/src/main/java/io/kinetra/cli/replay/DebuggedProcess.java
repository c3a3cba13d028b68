package io.kinetra.cli.replay;

import io.kinetra.config.BadInputException;
import io.kinetra.node.process.JvmLauncher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Repeats the running command in a JVM that waits for a debugger, which a running JVM cannot do.
 */
final class DebuggedProcess {
  private static final String PROPERTY = "kinetra.debugged";
  private static final int MAX_PORT = 65_535;

  private DebuggedProcess() {}

  static boolean isCurrent() {
    return Boolean.getBoolean(PROPERTY);
  }

  /** Returns the exit status of that JVM, which prints its port and shares this one's terminal. */
  static int run(CommandSpec root, int port) throws IOException, InterruptedException {
    if (port < 0 || port > MAX_PORT) {
      throw new BadInputException("--debug=" + port + " must be from 0 to " + MAX_PORT);
    }
    List<String> command =
        new ArrayList<>(
            JvmLauncher.buildJavaCommand(
                root.userObject().getClass(),
                List.of(
                    "-agentlib:jdwp=transport=dt_socket,server=y,suspend=y,address=127.0.0.1:"
                        + port,
                    "-D" + PROPERTY + "=true")));
    command.addAll(root.commandLine().getParseResult().originalArgs());
    Process process = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    return process.waitFor();
  }
}
