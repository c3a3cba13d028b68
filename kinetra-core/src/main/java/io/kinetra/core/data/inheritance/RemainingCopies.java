package io.kinetra.core.data.inheritance;

import io.kinetra.core.data.replica.FrozenCopies;
import java.util.function.Predicate;

/**
 * The copies of one host that this node had at the end of a generation.
 *
 * @param isProvable whether a recovery with the given proof may continue from them
 */
record RemainingCopies(FrozenCopies frozen, Predicate<SurvivorProof> isProvable) {}
