package io.kinetra.cli.trace;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.viewer.server.ViewerServer;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra trace view}. */
@Command(
    name = "view",
    description =
        "Serve a browser viewer of the trace on loopback until Ctrl-C, and print its address.")
final class ViewCommand implements Callable<Integer> {
  private static final int MAX_PORT = 65_535;

  @Spec CommandSpec spec;
  @Mixin TraceInput input;

  @Option(names = "--port", paramLabel = "PORT", description = "The TCP port. Default: a free one.")
  int port;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (port < 0 || port > MAX_PORT) {
      throw new BadInputException("--port=" + port + " must be from 0 to " + MAX_PORT);
    }
    try (ViewerServer server = new ViewerServer(input.openIndex(), port)) {
      spec.commandLine().getOut().println(server.getUri());
      spec.commandLine()
          .getErr()
          .println("kinetra: open this address in a browser; Ctrl-C stops the viewer");
      Thread.currentThread().join();
    }
    return ExitStatus.SUCCESS;
  }
}
