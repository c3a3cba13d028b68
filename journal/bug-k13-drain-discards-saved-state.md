# K13: a drain before or just after `store accept` discarded the only copy of a save

**Found by** an independent, model-run test. It includes the limit that [the first fix](bug-accepted-store-lacks-running-states.md) had left.

**How it showed.** A node was drained while the cluster refused a standby, or stopped within 2 s of the acceptance. Its wallets went back, with status 0.

**Cause.** "Saved" was absolute, so a move sent no state, and a passivation dropped it.

**Fix.** `AcceptanceTracker.areSavesInDoubt` holds from a failed call, or a second without an answer, until the store answers in an epoch that the node has read. Meanwhile:

- A move takes a saved state along, and the successor writes it first. A commanded drain waits with an actor that cannot move.
- The node withholds idle timers.
- A replicated actor with a complete row keeps its name and state after its stop for a move.
- After a view with a new epoch, no actor is stopped for a move until the node has read that epoch, for at most 5 s.

A stop of all hosts still drops saved states, because that is how an operator restores a backup. A flag behind the moved claim lets it drop those that have only moved in the outage, instead of waiting for the store.

**Wrong guess.** The first version covered a stop of one node just after the acceptance, but not of all. The wait for the epoch came from that test.

**Tests.** `StoreAcceptanceTest`: `movesSavedStatesInDrainsBeforeTheAcceptance`, `drainsReplicatedActorsWithCompleteRowsOnlyAfterTheAcceptance`, `passivatesNoActorBeforeTheAcceptance`, and the two for stops just after it.

**Cost.** In an outage idle actors stay in memory, each move costs a later write, and a drain waits for replicated actors with complete rows. Recordings have one more type of input.

**Limits.** A node notices an outage at its next call, within about a second. Later fixes cover [lost actors](bug-lost-actor-discards-doubtful-save.md) and [`Checkpoints`](bug-checkpoints-not-saved-again.md).

## An actor that ends in the outage

| How it showed | Cause | Fix | Test in `StoreAcceptanceTest` |
|---|---|---|---|
| A replicated actor with a complete row called `stop()` or threw, and went back | Only an end for a move kept the state | Every end does | `keepsTheSavesOfActorsThatEndBeforeTheAcceptance` |
| An exception followed the first failed call by less than a second | Actors learned of the doubt in a periodic step | They learn of it in the loop's next turn | `keepsTheSavesOfAnActorThatThrowsJustAfterTheFirstFailedCall` |
| A sender threw while the end of its stream was unwritten | Only a saved state was encoded for an exception | An unsaved one is too | `keepsTheSavesOfAnActorThatThrowsWithAnUnwrittenStream` |

**Wrong guess.** A durable actor's `stop()` was listed as a cause too. That stop always writes the row again, and waits for it. The first test keeps the case.

**Cost.** Such a replicated actor delays a drain until the store answers, as one with an open row does.

## A host that crashes just after the acceptance

An independent, model-run review found that the proof below had wrongly covered this order: the host is alive when the store is accepted, so the save can be kept.

**Fix.** While a node refuses its database, a round of `ClaimChecks` lets each actor without replication leave a copy of its state to the node. Rounds repeat after 20 s, for actors that have moved there.
`store accept` writes the copies together with [those of lost actors](bug-lost-actor-discards-doubtful-save.md), before the new epoch. A copy reuses its actor's latest sequence, because after a higher one the store would reject a pending write, and so stop the actor.

**Tests.** `StoreAcceptanceTest.keepsTheSavesOfAHostThatCrashesBeforeItHasSavedAgain` is the former expected failure, unchanged. `RetainedSavesTest` adds plain and moved actors, and a pending write.

**Cost.** During a refusal the cluster encodes up to 2,000 states a second. A core keeps copies up to an eighth of the heap divided by the processor count, and `store accept` takes longer by their writes. Recordings have one more type of input.

**Still open, and not impossible.** The command does not wait for the round, so a state without a copy still depends on its actor's next save: in the first second of a refusal, until the round has reached it, and beyond that limit of the heap.
A replicated actor has no such copy, which matters if it has no backup. `keepsTheSavesOfAHostThatCrashesAfterAnImmediateAcceptance` is the expected failure. A round that the command starts, writes in batches and waits for would close this.

## What no fix can keep

A save of an actor without replication exists on the database and in its host's memory. If the standby lacks it, and the host crashes before the operator's command has reached it, no remaining process has the save or any record of it.
The remaining processes then have the same inputs as in a run without that save, so they cannot name the actor either. The same holds for an actor that ends before its node can notice the outage, unless every stop waited for every standby.
Such a wait would be a synchronous standby, which avoids the loss. Without one, the cluster refuses the database until an operator gives its missing saves up, and `store accept` prints this.
`servesNoOlderStateOfACrashedHostUntilTheOperatorGivesUpItsSaves` replaces the expected failure: nothing older is served before the acceptance, and afterwards exactly the crashed host's actors have gone back.
