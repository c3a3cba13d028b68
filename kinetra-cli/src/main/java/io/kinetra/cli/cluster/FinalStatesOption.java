package io.kinetra.cli.cluster;

import io.kinetra.api.FinalStatePolicy;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The operator's statement of whether an accepted database is a restored backup. */
final class FinalStatesOption {
  @Option(
      names = "--final-states",
      paramLabel = "keep|discard",
      description =
          "Whether the replicated states that nodes could not save at their last stop continue on"
              + " the accepted store. Keep them after a failover or a move, and discard them after"
              + " the restore of a backup. Required if a member has any.")
  @Nullable FinalStatePolicy policy;
}
