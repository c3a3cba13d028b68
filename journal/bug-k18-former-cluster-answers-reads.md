# K18: a former cluster that cannot reach the store answers with replaced states

**Found by** an independent, model-run test.

**How it showed.** A second cluster took the store over with `--accept-store` while the first could not reach it. The first answered 30 of 30 reads with the replaced state.

**Cause.** A read makes no call to the store.

## Fixed: a member knows

If only some nodes were cut off, the others stopped answering, but those did not: their peers' refusals looked like any failure of the store.
A member that has found a takeover now says so in the result of each forwarded call and probe. The asking node then holds its durable actors' messages, as if it had read the epoch itself, until the store answers it again.
The result is a failure with a fixed text, which release 0.4.0 takes for any other, so no format changes.

**Test.** `StoreAcceptanceTest.answersNoReadOnANodeThatLearnsOfATakeoverOnlyFromAMember`.

**Limit.** A cut-off node asks one member at a time, and each for up to 2 s. If most members are cut off too, it learns of the takeover later than the 3 s for which an acceptance waits.

## No fix is possible if no node reaches the store

Take a cluster that loses the store at time t. In one run the database is down. In the other it runs behind a split, with the second cluster, which takes it over and confirms a save. No message crosses the split,
so each node of the first cluster has the same inputs in both runs, and answers a read in both or in neither. In the first run it must answer, however long that lasts: replicated actors continue without the database (S11).

So only the second cluster could prevent the stale read, by not serving. But it too has the same inputs whether the first is dead or behind the split. It therefore refuses the store by default (`StoreOwnershipTest`),
and serves only on an operator's statement that the former nodes have stopped (`StoreCommandTest`). The stale read needs that statement to be false. No save of the former cluster is confirmed even then.

**Test.** `answersNoReadFromItsFirstContactWithAStoreThatWasTakenOver` replaces the expected failure. It asserts both halves: the reads of the outage, and the refusal once the information has arrived.
