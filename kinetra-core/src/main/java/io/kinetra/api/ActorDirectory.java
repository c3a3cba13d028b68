package io.kinetra.api;

import io.kinetra.core.codec.ActorKey;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Lists a cluster's actors without starting or calling any. A {@link Service} gets it from its
 * {@link NodeEnvironment}, and an embedded node has {@code getActorDirectory}. Its methods block
 * and are thread-safe, so an actor uses them through an {@link Effect}.
 */
public interface ActorDirectory {
  /**
   * Selects names of one kind, which are ordered by their UTF-8 bytes.
   *
   * @param afterName the last name of the previous page, or empty
   */
  record Query(String kindName, String prefix, String afterName, int limit) {
    public static final int MAX_LIMIT = 10_000_000;

    /** Validates the limit and the lengths. */
    public Query {
      if (limit < 1 || limit > MAX_LIMIT) {
        throw new IllegalArgumentException(
            "limit=" + limit + " must be between 1 and " + MAX_LIMIT);
      }
      if (Math.max(prefix.length(), afterName.length()) > ActorKey.MAX_NAME_LENGTH) {
        throw new IllegalArgumentException(
            "prefix and afterName must have at most " + ActorKey.MAX_NAME_LENGTH + " characters");
      }
    }

    /** Selects the first page. */
    public Query(ActorKind<?, ?> kind, String prefix, int limit) {
      this(kind.name(), prefix, "", limit);
    }

    /** Returns the query for the page after {@code page}, which must have more. */
    public Query continueAfter(Page page) {
      return new Query(
          kindName, prefix, page.entries().get(page.entries().size() - 1).name(), limit);
    }
  }

  /** An actor, and the {@code host:port} of its node, which is empty for a stored name. */
  record Entry(String name, String host) {}

  /**
   * The result of a query.
   *
   * @param failures names each node that did not answer, and why. Its actors are missing
   */
  record Page(List<Entry> entries, boolean hasMore, List<String> failures) {}

  /**
   * Returns running actors. Each page makes every host pass over all its actors in the background,
   * so prefer few large pages. An actor that starts, stops or moves meanwhile may be missing.
   *
   * @throws IOException if this node is in no cluster, or no member runs the kind
   */
  Page listRunning(Query query) throws IOException;

  /**
   * Returns names that have a checkpoint.
   *
   * @throws IOException unless this node has a {@code JdbcCheckpointStore} that answers
   */
  Page listStored(Query query) throws IOException;

  /**
   * Returns the checkpoint of {@code kindName} and {@code name} as a JSON object, with its {@code
   * state}, its {@code reminders} and its {@code undelivered} messages. A running actor may have a
   * later state.
   *
   * @throws IOException as {@link #listStored} does
   */
  Optional<String> readStoredJson(String kindName, String name) throws IOException;
}
