# K102, K106: final states could not tell a restore from a failover

[The operator's statement](bug-acceptance-guesses-restore.md) has replaced this fix.

**Found by** an independent, model-run test of the fix of [K15](bug-k15-final-states-after-restore.md).

**How it showed.** K106: the nodes restarted in an outage, and the operator accepted a promoted standby. All final states were discarded, which release 0.4.0 had kept.
K102: the nodes stopped beside a refused database, and the operator restored a dump. The final states overrode the backup, and coins appeared.

**Cause.** The rule knew only whether an acceptance had followed the stop, and not of which database.

**Fix.** A final state records the data id and timeline of the database that its process last read (`LastStore`). After an acceptance:

| The accepted database | The final states |
|---|---|
| A later timeline of that data, or the database that the process had refused | Continue, as running actors would |
| Any other | Only prove a loss |
| Any, if the process had never read the store | Are offered as the newest states of lost actors |

**Tests.** `ReplicatedStopTest.usesTheFinalStatesOnAPromotedStandby` and `usesNoFinalStateOnADatabaseThatIsRestoredAfterARefusal`, and `AcceptanceTrackerTest`.

**Cost.** 10 more bytes in each entry and in each summary of the store, after what release 0.4.0 reads.

**Limits.** A point-in-time recovery begins a timeline, as a promotion does, and a file that is restored over the refused one keeps its id. The states then continue, unless the operator deletes the files.
A store that reports no timeline has no promotions. A flag of `store accept`, recorded in the epoch row, would end these guesses.

**A later independent, model-run test** accepted the same PostgreSQL data directory at another address, and the confirmed final states were discarded. That server cannot be told from a physical snapshot,
so its states are now ambiguous: the loss is announced, and `cluster lost --accept` continues from them (`AcceptanceTrackerTest`). After a physical snapshot, that mixes two points in time. A dump and an SQLite file still supersede them.
Open: after a rolling restart during the outage, no process has read the store, so a promoted standby reports every state as lost. `cluster lost --accept` returns the true ones.
