package io.kinetra.benchmarks.players;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Measures the binary protocol with tokens and without TLS. */
@Command(
    name = "players",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = {
      "Measures players per core, the delivery of events, and idle connections.",
      "The clients use this process's cores, so start it with taskset on others than the servers'.",
      "Colyseus needs Node.js 22, and `npm install` in benchmarks/colyseus."
    })
public final class PlayerBenchmarks implements Callable<Integer> {
  enum Case {
    MATCHES,
    EVENTS,
    CONNECTIONS
  }

  @Parameters(paramLabel = "CASE", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<Case> cases = List.of(Case.values());

  @Option(names = "--server-cores", description = "The cores that the servers share, such as 0-3.")
  String serverCores = "0";

  @Option(
      names = "--systems",
      split = ",",
      description = "Of the matches: ${COMPLETION-CANDIDATES}.")
  List<Servers.Product> products = List.of(Servers.Product.values());

  @Option(names = "--node", description = "The Node.js program that runs Colyseus.")
  String nodeProgram = "node";

  @Option(names = "--subscribers")
  int subscriberCount = 5_000;

  @Option(names = "--event-rate", description = "Events per second.")
  int eventRate = 100;

  @Option(names = "--kill-host", description = "Kills the gateway that also hosts the topic.")
  boolean killsTopicHost;

  @Option(names = "--fault-seconds", description = "Length of the measurement after the kill.")
  int faultSeconds = 60;

  @Option(names = "--connections", description = "Idle connections.")
  int connectionCount = 100_000;

  @Option(names = "--friends", description = "The friends whose presence each of them watches.")
  int friendCount;

  @Option(names = "--connect-rate", description = "New idle connections per second.")
  int connectRate = 2_600;

  @Option(names = "--seconds", description = "Length of each measurement.")
  int seconds = 10;

  @Option(names = "--warm-up-seconds")
  int warmUpSeconds = 20;

  @Option(names = "--repeats")
  int repeatCount = 3;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    for (int run = 0; run < repeatCount; run++) {
      for (Case selected : cases) {
        switch (selected) {
          case MATCHES -> MatchCase.run(this);
          case EVENTS -> EventCase.run(this);
          case CONNECTIONS -> ConnectionCase.run(this);
        }
      }
    }
    return 0;
  }

  Path getLogDirectory() {
    return spec.parent().findOption("--log-directory").getValue();
  }

  @FormatMethod
  void print(String format, Object... arguments) {
    System.out.println(String.format(Locale.ROOT, format, arguments));
  }
}
