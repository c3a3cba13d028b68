package io.kinetra.core.data.ledger;

import io.kinetra.core.actor.ReplicaEffects.DecisionResult;
import java.util.function.Consumer;

/** An operator's decision that an activation applies to its row, without running the actor. */
public record PendingDecision(boolean isAccepted, Consumer<DecisionResult> listener) {}
