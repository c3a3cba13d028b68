package io.kinetra.core.data.migration;

import java.util.List;

/**
 * Why a commanded drain has ended with its node still running.
 *
 * @param actorCount the number of actors that stay on the node
 * @param actors up to {@link #MAX_LISTED_COUNT} of them
 */
public record DrainFailure(String cause, int actorCount, List<RemainingActor> actors) {
  public static final int MAX_LISTED_COUNT = 100;

  /** An actor that stays; {@code name} has the form {@code kind/name}. */
  public record RemainingActor(String name, String reason) {}

  public DrainFailure {
    actors = List.copyOf(actors);
  }

  /** Returns the cause, with the first remaining actor. */
  String summarize() {
    return actors.isEmpty()
        ? cause
        : cause
            + "; actor_count="
            + actorCount
            + ", among them "
            + actors.get(0).name()
            + ": "
            + actors.get(0).reason();
  }
}
