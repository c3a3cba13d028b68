# K5: a returning host discarded the only true states

**Found by** two independent, model-run tests, and a model-run design review.

**How it showed.** The database was down, a host was cut off, and one of its backups crashed. The host returned, and the database 25 s later. Its actors stayed `STATE_LOST`.

**Cause.** The other backup's doubtful activation held each name while it waited for the row. `ReturnedCopies` took any owner of 10 s for a successor. `SurvivingCopies` had the same deadline, and only `FinalCopies` stopped it in an outage.

**Fix.** `RetainedCopies` replaces those three classes. A copy stays until its own activation has it, or the name's owner answers a `SuccessorQuery`, which it does once the row or a backup has its state.
An heir or the source of a move that is denied its name passes its copy there too, as does an activation that the store has fenced. An evicted holder now offers the copies that it held.

| Option | Result |
|---|---|
| Count the 10 s only while this node's store answers | It loses the state if loads succeed and saves fail, or if only the owner cannot reach the store. It remains for wire version 6 |
| Read the row | A load by an older token gets no state, and a lost activation raises the claim too |
| Never drop | Each eviction would leave a node's states in its heap for as long as their successors run |
| **Ask the owner** | Chosen |

The primary's history, which proves a returned state, expires after `registry.reclaim_window`. So the primary now checks it before it names another owner, and that denial is the proof.

**Tests.** `RetainedStateTest`: `keepsAReturnedStateThroughAnOutageBeyondTheReclaimWindow`, `keepsAReturnedStateWhileOnlySavesFail` and `offersTheCopiesOfAHolderThatWasEvicted`. The mutant `DROP_ON_ANY_OWNER` of `models/ledger.pml`.

**Cost.** Two messages of wire version 7. A returning node makes one claim and one query for each state and each held copy, and repeats at most 10,000 a second.

**Two bugs of the first fix,** both found by the search, kept a copy for ever. An evicted holder's copy can be of the activation that still runs, which did not count as superseding it, so that holder's drain never ended
(`drain-of-returned-holder`). And an answer that came during the copy's next claim was ignored. At a round trip of a second each one did, and the claims made the node refuse the actor's move (`retained-copy-behind-delay`). Both schedules are regressions.
