# K15: final states overrode a restored backup

**Found by** an independent, model-run test.

**How it showed.** The database failed, and the operator stopped all nodes and restored a backup. Durable actors returned to the backup, but replicated ones continued from `final_states`, so coins appeared.

**Cause.** Nothing related the file to the store's history.

**Fix.** Each final state has the number of the store's epoch at the stop. It waits until its node has verified the store, and only [proves a loss](bug-k72-accepted-row-replaces-copy.md) if an operator has accepted a database since.
The row then decides, so an actor that was running is `STATE_LOST`. A store that was only moved needs no acceptance.

**Limits.** [K102 and K106](bug-k102-k106-restore-or-standby.md) narrowed this to restores, which [the operator now states](bug-acceptance-guesses-restore.md).

**Test.** `ReplicatedStopTest.usesNoFinalStateOnARestoredDatabase`.

**Cost.** A node does not use its final states until it has read the epoch, itself or through a peer, and their names wait.

**Open.** If a host crashes within seconds after an acceptance with `discard`, actors can continue unannounced from states that the backup lacks. The search found this as
`open-failures/seed-9710000177` (a crash after 0.1 s; 11 of 16 seeds on 1d1299df) and `seed-9710000071` (after 3 s; 1 of 16). The cause is not traced.
