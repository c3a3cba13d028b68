# A gateway refused every one-way message as unavailable

**Found by** an independent model-run test of the clients. A `tell` to a name without an actor, whose primary was the gateway's node, got `unavailable` and the advice
to repeat it. So did one that was too large, or met a full queue. 0.2.0 has it.

**Cause.** `ActorSystem.tell` returns only a boolean.

**Fix.** The gateway calls the internal `NodeScope.sendOneWay`, which returns the refusal of the encoder or the router. `OutputDispatcher` stores the router's only when it refuses,
so an accepted message costs nothing more.

**Test.** `TellRefusalTest`.

**Left.** Another node's refusal still makes a dead letter, of which the client does not learn.
