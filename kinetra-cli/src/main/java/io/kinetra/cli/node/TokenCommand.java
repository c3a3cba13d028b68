package io.kinetra.cli.node;

import io.kinetra.config.BadInputException;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.Tokens;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints a signed token, as a game's login service would issue it. */
@Command(name = "token", sortOptions = false, description = "Print a token for the gateway.")
public final class TokenCommand implements Runnable {
  private static final ConfigKey<Long> LIFETIME =
      ConfigKey.ofDuration("", "1h", "1s", "87600h", "");

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "SUBJECT", description = "The player id, or the name of a service.")
  String subject = "";

  @Option(
      names = "--key-file",
      required = true,
      paramLabel = "FILE",
      description = "The gateway's token key file.")
  Path keyFile = Path.of("");

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "player (default), service, monitor or admin.")
  Caller.Role role = Caller.Role.PLAYER;

  @Option(
      names = "--actor",
      paramLabel = "KIND/NAME",
      description = "An actor that a player or a service may reach. May be repeated.")
  Set<String> actors = new TreeSet<>();

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "A kind whose actors a player or a service may all reach. May be repeated.")
  Set<String> kinds = new TreeSet<>();

  @Option(
      names = "--lifetime",
      paramLabel = "DURATION",
      description = "Time until it expires (default 1h).")
  String lifetime = LIFETIME.defaultText();

  @Override
  public void run() {
    for (String actor : actors) {
      if (!actor.contains("/")) {
        throw new BadInputException("--actor " + actor + ": must have the form KIND/NAME");
      }
    }
    try {
      Instant expiry = Instant.now().plusNanos(LIFETIME.parser().apply(lifetime));
      Caller caller = new Caller(subject, role, actors, kinds, expiry);
      spec.commandLine()
          .getOut()
          .println(Tokens.issueToken(KeyCommand.readKeyFile(keyFile), caller));
    } catch (IllegalArgumentException e) {
      throw new BadInputException(String.valueOf(e.getMessage()), e);
    }
  }
}
