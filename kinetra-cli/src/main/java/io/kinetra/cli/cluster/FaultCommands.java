package io.kinetra.cli.cluster;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.witness.ExitWitness;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that make one node of {@code cluster up} fail. */
final class FaultCommands {
  private FaultCommands() {}

  abstract static class SignalCommand implements Callable<Integer> {
    @Spec CommandSpec spec;
    @Mixin LocalCluster cluster;

    @Parameters(paramLabel = "NODE", description = "The node's index, from 0, or its HOST:PORT.")
    String node = "";

    /** Signals the process, and returns what has become of the node. */
    abstract String apply(int index, ProcessHandle process)
        throws IOException, InterruptedException;

    @Override
    public Integer call() throws IOException, InterruptedException {
      int index = cluster.findIndex(node);
      ProcessHandle process =
          cluster
              .findProcess(index)
              .orElseThrow(
                  () ->
                      new BadInputException(
                          "node "
                              + index
                              + " is not running; start it with `kinetra cluster restart "
                              + index
                              + "`"));
      spec.commandLine().getOut().println("Node " + index + " " + apply(index, process));
      return ExitStatus.SUCCESS;
    }

    static void sendSignal(ProcessHandle process, String signalName)
        throws IOException, InterruptedException {
      if (!JvmLauncher.sendSignal(process.pid(), signalName)) {
        throw new IOException("cannot send SIG" + signalName + " to process " + process.pid());
      }
    }
  }

  @Command(name = "kill", description = "Crash one node of the local cluster.")
  static final class Kill extends SignalCommand {
    @Option(names = "--silent", description = "Kill its exit witness too, as a power failure does.")
    boolean isSilent;

    @Override
    String apply(int index, ProcessHandle process) throws IOException, InterruptedException {
      if (isSilent) {
        ExitWitness.killWitnesses(process);
      }
      process.destroyForcibly();
      cluster.waitForExit(index, process);
      return "is killed; `kinetra cluster restart " + index + "` starts it again";
    }
  }

  @Command(name = "freeze", description = "Pause one node of the local cluster.")
  static final class Freeze extends SignalCommand {
    @Override
    String apply(int index, ProcessHandle process) throws IOException, InterruptedException {
      sendSignal(process, "STOP");
      return "is frozen; `kinetra cluster resume " + index + "` continues it";
    }
  }

  @Command(name = "resume", description = "Continue a frozen node of the local cluster.")
  static final class Resume extends SignalCommand {
    @Override
    String apply(int index, ProcessHandle process) throws IOException, InterruptedException {
      sendSignal(process, "CONT");
      return "runs";
    }
  }
}
