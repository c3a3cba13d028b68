package io.kinetra.cli.cluster;

import io.kinetra.config.BadInputException;
import io.kinetra.core.model.ViewNumbers;
import picocli.CommandLine.Option;

/** The operator's lower bound on fencing tokens. */
final class TokenFloorOption {
  @Option(
      names = "--token-floor",
      paramLabel = "TOKEN",
      description =
          "The highest fencing token that your own stores have seen; later tokens exceed it. Needed"
              + " only if no node or data directory remembers it.")
  long token;

  /** Returns the number that the cluster's view must exceed. */
  int getViewNumber() {
    try {
      return ViewNumbers.toViewFloor(token);
    } catch (IllegalArgumentException e) {
      throw new BadInputException("--token-floor: " + e.getMessage(), e);
    }
  }

  /** Returns the checked argument of an admin command. */
  String toArgument() {
    return Long.toString(getLowestToken());
  }

  long getLowestToken() {
    return ViewNumbers.toLowestToken(getViewNumber());
  }
}
