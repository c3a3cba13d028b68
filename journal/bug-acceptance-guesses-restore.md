# `store accept` guessed whether the database was a restore

**Found by** an independent, model-run test of the fix of [K102 and K106](bug-k102-k106-restore-or-standby.md). It is a regression of the fix of [K15](bug-k15-final-states-after-restore.md): 0.4.0 kept these states.

**How it showed.** The nodes stopped during an outage, and the operator accepted the same server at another address, or a standby after a rolling restart. Intact states were `STATE_LOST`.
A moved SQLite file discarded them. In the other direction, they overrode a point-in-time recovery.

**Cause.** `LastStore.deriveAge` inferred the operator's intent from the database's data id and timeline. That cannot work: one dump is a move for one operator and a restore for another,
and the nodes have the same inputs in both runs.

**Fix.** The operator states it, with `--final-states=keep|discard` or `acceptStore(FinalStatePolicy)`. The epoch row records the latest epoch of each statement (`DecidedEpochs`), and `StoreIdentity` is gone.

| Since the stop | The final states |
|---|---|
| No acceptance, or the latest one said `keep` | Continue |
| One said `discard` | Only prove a loss |
| The latest one said nothing | Are reported as lost, and `cluster lost --accept` continues from them |

The command refuses without a statement while a member has final states and has not used the store. So the last row is left for a node that was down, for `acceptStore()` on a node without states, and for the commands of 0.4.0.
A file of 0.4.0 has no epoch. It precedes its reader's first view, so `discard` applies to it if that reader was a member at the acceptance.

**Rejected.** A default of `keep` is K15, and one of `discard` is this bug. The writers' counters could prove that a database lacks no save, but a standby that lags would still need the statement, and the rule would no longer fit into a sentence.

**Tests.** `FinalStateAcceptanceTest.replacesNoFinalStateUnannounced` for each policy, `keepsTheFinalStatesAfterARollingRestartInTheOutage` and `discardsTheFinalStatesOfRelease040`;
`FinalStatesOptionTest` on SQLite; `ReplicatedStopTest.usesTheFinalStatesOnAMovedDatabaseOnlyWithAPolicy` on PostgreSQL.

**Cost.** After a stop that has left final states, a script that runs a plain `store accept` fails until it has the option. The epoch row and the store's summary end with two numbers, which 0.4.0 ignores.
A node of 0.4.0 that begins an epoch drops them, which leads to the table's last row. `discard` is refused while a member runs 0.4.0.
