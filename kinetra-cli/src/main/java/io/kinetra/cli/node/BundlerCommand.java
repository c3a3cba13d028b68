package io.kinetra.cli.node;

import io.kinetra.cli.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.node.Bundler;
import io.kinetra.node.socket.HostPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a {@link Bundler} in the foreground. */
@Command(
    name = "bundler",
    description = "Let this machine's nodes share their datagrams to other machines.")
public final class BundlerCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--bind",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The host that the nodes advertise, and their node.bundler_port.")
  String bindAddress = "";

  @Option(
      names = "--key-file",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's key file.")
  Path keyFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    Bundler bundler;
    try {
      bundler = new Bundler(HostPort.parse(bindAddress), keyFile);
    } catch (IllegalArgumentException | IOException e) {
      throw new BadInputException(String.valueOf(e.getMessage()), e);
    }
    boolean unused = StopSignals.tryInstallHandler(bundler::stop);
    spec.commandLine().getErr().println("bundling on UDP " + bindAddress);
    bundler.run();
    return ExitStatus.SUCCESS;
  }
}
