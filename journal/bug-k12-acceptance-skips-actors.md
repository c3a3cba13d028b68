# K12 and K71: `store accept` did not save every running actor again

**Found by** an independent, model-run test.

**How it showed.** After a failover to an asynchronous standby and `store accept`, actors answered 15 coins, and had 10 after a graceful restart with status 0.
They were replicated actors with a complete row (K12), and all actors of a node that forwards its store calls (K71).

**Cause.** The acceptance was an event: a counter that only a node's own read of the database raised, and that only durable actors without replication reacted to.

**Fix.** The epoch row's `acceptedNumber` is the fact, and `AcceptanceTracker` is the one place that holds it. It takes it from the node's own reads, or from the probes of the peer that runs its calls.
A replica compares it with the epoch of its last row write, so a complete row is written again, also after the actor has ended. A rise starts the round of `ClaimChecks` at once, for replicated actors too.

| Rejected on paper | Why |
|---|---|
| The number in the view | It would wait for wire version 7, and so not hold before `cluster upgrade`. The view's epoch already says when the row must be read again |
| `requireStore` for replicated actors | It would hold every match's ticks until all rows are written |

**Tests.** `StoreAcceptanceTest.savesAReplicatedActorWhoseRowIsComplete` and `savesTheActorsOfANodeThatForwardsItsCalls`, and the mutant `SAVED_IN_EVERY_EPOCH` of `models/ledger.pml`.

**Cost.** A probe's result has one more number, which 0.4.0 does not read. A node that forwards through 0.4.0 takes each new epoch for an acceptance.

**Limit.** The model shows that copies confirm changes before a row is open again. If the host and both holders fail in that time, the accepted row decides without an announcement.
