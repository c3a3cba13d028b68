package io.kinetra.core.actor;

import io.kinetra.core.codec.DiscardDecision;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A checkpoint store that can search its states. */
public interface StateScan {
  /**
   * The result for a few consecutive names.
   *
   * @param lastName the last name that was read, or empty if none was left
   * @param conflict why the state of {@code lastName} cannot be replaced, or empty
   */
  record Page(String lastName, String conflict) {}

  /**
   * Reads the states of {@code kind} after {@code afterName} as {@code schema}, without a claim.
   */
  Page scanStates(String kind, String afterName, byte[] schema, DiscardDecision decision)
      throws Exception;

  /**
   * The open rows among a few consecutive names; {@code lastName} is as in a {@link Page}.
   *
   * @param tokensByName for each row in order, the token of the activation whose state it has
   */
  record OpenNames(String lastName, Map<String, Long> tokensByName) {}

  /** Finds the replicated actors of {@code kind} after {@code afterName} that run or are lost. */
  OpenNames listOpenNames(String kind, String afterName) throws Exception;

  /**
   * Returns the first {@code limit} names after {@code afterName} that begin with {@code prefix}
   * and have a checkpoint.
   */
  List<String> listStoredNames(String kind, String prefix, String afterName, int limit)
      throws Exception;

  /** Returns a checkpoint as a tree of maps, lists and scalars. */
  Optional<Map<String, Object>> describeState(String kind, String name) throws Exception;
}
