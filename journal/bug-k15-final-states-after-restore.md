# K15: final states overrode a restored backup

**Found by** an independent, model-run test.

**How it showed.** The database failed, and the operator stopped all nodes and restored a backup. Durable actors returned to the backup, but replicated ones continued from `final_states`, so coins appeared.

**Cause.** Nothing related the file to the store's history.

**Fix.** Each final state has the number of the store's epoch at the stop. It waits until its node has verified the store, and only [proves a loss](bug-k72-accepted-row-replaces-copy.md) if an operator has accepted a database since.
The row then decides, so an actor that was running is `STATE_LOST`. A store that was only moved needs no acceptance.

**Limits.** [K102 and K106](bug-k102-k106-restore-or-standby.md) narrowed this to restores, which [the operator now states](bug-acceptance-guesses-restore.md).

**Test.** `ReplicatedStopTest.usesNoFinalStateOnARestoredDatabase`.

**Cost.** A node does not use its final states until it has read the epoch, itself or through a peer, and their names wait.

## A crash after the acceptance

**Found by** the search, as seeds 9710000071 and 9710000177 of `accounts`. A host crashed 3 s or 0.1 s after an acceptance with `discard`, and its actors continued unannounced from states that the backup lacks.

**Cause.** A host copies a final state to its holders while it waits for the row, and did so with a discarded one too. A copy has no age, so a holder took it for a current one.

**Fix.** A discarded state is not copied, just as `Origin.toRemnant` does not keep it. The second schedule failed 11 of 16 seeds on 1d1299df, and both now pass 64.

**Test.** `AccountFailureTest.continuesFromNoDiscardedStateAfterACrash`.

**Cost.** If the host loses its disk before it has compared the state with the row, nothing proves the loss, and the actor starts from the backup's row without an announcement.
