# Two recoveries merged into the fenced one

**Found by** reading the code.

**Cause.** Two recoveries by operators from one view begin the same recovery epoch. The last to reach the store takes it over, and fences the other. But when they met, the higher view number won.
If that was the fenced one, it ended the serving cluster and refused every save until `kinetra store accept`. One of the two recoveries may have been down in between.

**Fix.** `InEpoch` carries the number of the sender's store epoch, and the higher one wins while it has a quorum (`HistorySelector`). The store's compare-and-set orders those numbers.
A recovery that has yet to record its takeover does not yield for 3 s, because it may have written the row already. Without that, 7 of the test's 15 timings fence both.

| Option | Rejected on paper, because |
|---|---|
| The store obeys the view numbers | A second recovery must get the store if the first is dead, whatever its number |
| The takeover raises the recovery epoch | A member that has yet to install that view would hear of a higher epoch, and end |
| The winner takes the store back | It ends the actors of the only side that could serve |

**Tests.** Three of `StoreEpochTest`. Their first version had its saves confirmed without the fix: the fenced side also had the later founding, so the node that had begun the row took the store over again.

## An actor resumed after another owner

**Found by** reading. A recovery that yields to the store's owner may join a view with a lower number. Its members took their own number as a bound on their removal, and the other recovery had of course granted no name since
that view. So a suspended actor resumed although its name had had an owner there (S4).

**Fix.** Such a member reports no bound, as under `available`, and its actors stop as `LOST`. **Test.** `StoreEpochTest.resumesNoActorOfARecoveryThatYieldsToALowerView` failed before it.

## The store stayed with a recovery that had ended

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The inspection of a recovery that had crashed reached a stalled store after that of its successor | The successor was entitled to take the store over again, but only an inspection does that, and it ran once for each generation | The guard tells `StoreInspector` whenever its next step needs one | `scenarios/regressions/late-store-takeover.yaml`. Of 101 seeds over 10 failed before, and none of 201 afterwards |
| The recovery with the store had no quorum when the two met, so its nodes joined the other | That one could not know whether more of them ran | A node that has changed sides keeps its last view. Once all of that view's members have joined, it does what `store accept` would | `StoreEpochTest.confirmsSavesAfterTheRecoveryWithTheStoreHasMergedWithoutAQuorum`, the former expected failure, and the test after it |

The first version also repeated the inspection of every founding, while its view was under way. That shifted a seed of `DurableMergeTest`, so a repetition now waits for a second, and lapses with the view.

Members that only a later view of the ended recovery had are among those that the operator of the other has declared dead, and are fenced like any hidden member.
The row must have replaced the view's own epoch on the same server process, or a node with another URL could leave a copy that has the saves. An epoch's id is a hash of its server, so a node that never served in it can check that (`EpochRulesTest`).

**Still the operator's.** If a member of the ended recovery never returns, all of them have restarted, or the database has, the store stays refused until `store accept`. While one is missing, nothing tells it from a hidden member with a quorum.
