package io.kinetra.cli;

import io.kinetra.cli.cluster.ClusterCommand;
import io.kinetra.cli.cluster.StoreCommand;
import io.kinetra.cli.node.KeyCommand;
import io.kinetra.cli.node.NodeCommand;
import io.kinetra.cli.node.TokenCommand;
import io.kinetra.cli.replay.RecordingsCommand;
import io.kinetra.cli.replay.ReplayCommand;
import io.kinetra.cli.run.RunCommand;
import io.kinetra.cli.run.SearchCommand;
import io.kinetra.cli.run.ShrinkCommand;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.cli.trace.CheckCommand;
import io.kinetra.cli.trace.TraceCommand;
import io.kinetra.config.BadInputException;
import io.kinetra.node.log.NonBlockingOutput;
import io.kinetra.node.support.Release;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The entry point. A subcommand returns an {@link ExitStatus}, throws {@link BadInputException} on
 * bad input, and prints through its {@code CommandLine}'s writers, so that tests can capture it.
 */
@Command(
    name = "kinetra",
    versionProvider = KinetraCommand.VersionProvider.class,
    description = "An actor cluster for game backends with one owner per name.",
    subcommands = {
      RecordingsCommand.class,
      ReplayCommand.class,
      RunCommand.class,
      SearchCommand.class,
      ShrinkCommand.class,
      CheckCommand.class,
      TraceCommand.class,
      NodeCommand.class,
      ClusterCommand.class,
      StoreCommand.class,
      KeyCommand.class,
      TokenCommand.class
    })
public final class KinetraCommand {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help and exit.")
  boolean isHelpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Print the release and exit.")
  boolean isVersionRequested;

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"kinetra " + Release.VERSION};
    }
  }

  public static void main(String[] arguments) {
    if (arguments.length > 0 && arguments[0].equals("node")) {
      NonBlockingOutput.replaceStandardStreams();
    }
    System.exit(execute(createWriter(System.out), createWriter(System.err), arguments));
  }

  /** Runs one command line and returns its exit status. */
  public static int execute(PrintWriter out, PrintWriter err, String... arguments) {
    try {
      for (String argument : arguments) {
        // Different names would otherwise become equal.
        if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
          err.println(
              "kinetra: argument='"
                  + argument
                  + "' has bytes that the locale cannot decode; pass UTF-8 in a UTF-8 locale");
          return ExitStatus.BAD_INPUT;
        }
      }
      CommandLine root = new CommandLine(new KinetraCommand());
      ServiceLoader.load(ExtraCommand.class, KinetraCommand.class.getClassLoader())
          .forEach(root::addSubcommand);
      return root.setOut(out)
          .setErr(err)
          .setCaseInsensitiveEnumValuesAllowed(true)
          .setExpandAtFiles(false)
          .setParameterExceptionHandler((failure, unused) -> reportUsageError(failure))
          .setExecutionExceptionHandler((failure, command, unused) -> reportFailure(failure, err))
          .execute(arguments);
    } finally {
      out.flush();
      err.flush();
    }
  }

  /** Only this constructor lets {@code checkError} see that the reader of a pipe has exited. */
  static PrintWriter createWriter(PrintStream stream) {
    return new PrintWriter(stream, true, StandardCharsets.UTF_8);
  }

  private static int reportUsageError(CommandLine.ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    command
        .getErr()
        .println(
            "kinetra: "
                + failure.getMessage()
                + " (see '"
                + command.getCommandSpec().qualifiedName()
                + " --help')");
    return ExitStatus.BAD_INPUT;
  }

  private static int reportFailure(Exception failure, PrintWriter err) {
    if (failure instanceof BadInputException) {
      err.println("kinetra: " + failure.getMessage());
      return ExitStatus.BAD_INPUT;
    }
    if (failure instanceof IOException || failure instanceof UncheckedIOException) {
      // The name of a subclass, such as NoSuchFileException, is part of the explanation.
      err.println(
          "kinetra: " + (failure.getClass() == IOException.class ? failure.getMessage() : failure));
    } else {
      failure.printStackTrace(err);
    }
    return ExitStatus.FAILURE;
  }
}
