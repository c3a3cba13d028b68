# K17: a snapshot that was restored in place was accepted unasked

**Found by** an independent, model-run test.

**How it showed.** A node confirmed a save after a snapshot and crashed, and the snapshot was restored in place. The other nodes served the older state.

**Cause.** On SQLite, only a node's own saves made it a [witness](store-witnesses.md). On PostgreSQL, one witness suffices for a restarted server.

**Fix, for SQLite.** An idle node reads all writers' counters once a second, which takes no write lock, and records the highest in `store_writes`. It refuses a file in which that row is lower.

**Test.** `StoreBackupTest.refusesAnSqliteFileThatLacksASaveWhichTheNodeHasOnlySeen`.

**Cost.** One small read for each idle node and second. The file's array of counters has two more entries, which 0.4.0 drops, and which are 0 in its files.

## A witness that had not seen the server end

**Cause.** Any writer of the database's last 10 s vouched for a restarted PostgreSQL server, even one that had been down for all the saves that the snapshot lacks.

**Fix.** One writer suffices only if it has seen the server end: its present process wrote within 3 s of the other nodes' last write. Otherwise each recent writer must find its saves, and records that in a row of its own
(`SaveCounters.confirmInstance`). After a clean shutdown one recent writer still suffices, since any later save would have begun an epoch that the view knows. The server shows such a start by not resetting `pg_stat_archiver`.

**Wrong guess.** The first entry expected this to need wire version 7. Release 0.4.0 ignores the new row, and in a mixed cluster its nodes begin the epoch by their own rule.

The first version left a node that restarted with fewer cores waiting for its former ones (`ReplicatedStopTest`). The present cores now check those records too.

**Tests.** `StoreRollbackTest.waitsForEachRecentWriterOnARestartedServer`, the former expected failure, and those after it.

**Cost.** If the database and all nodes crash, and a node that wrote then never returns with its data directory, the operator must run `store accept`. One more row for each node.

## What remains

Node B runs throughout, and reaches the database until time t. In one run, the machine with the database and node A loses power at t, and only the database returns. In the other, a snapshot is taken at t, B loses its connection,
A confirms a save and crashes, and the snapshot is restored. The database's bytes are equal, and so are B's inputs, so B serves in both runs or in neither. The first is one ordinary fault, after which S7 requires B to serve.
So a snapshot is still served if it lies in the 3 s after the last write of each running node, and the node that saved after it stays down. The finder's script for PostgreSQL pauses the other nodes for just that moment, and still fails.

| Option | Not taken, because |
|---|---|
| Always wait for every recent writer | The loss of that one machine, or a node's loss during a crash of the database, stops all saves and makes all nodes unready until an operator acts |
| A peer acknowledges each batch's counter before its saves are confirmed | This separates the runs, and is the only way to. It adds a round trip to every save, and makes each depend on a second node. It was not built |

`StoreRollbackTest.refusesASnapshotFromJustAfterItsLastWrite` is the expected failure, and the test before it is the first run.

## A single row that SQL sets back

[No system detects that in general](store-witnesses.md). A running process does know its own latest saves, so it now compares its last 1,024 with their rows whenever it checks its counters, as after a restart of the server (`RecentSaves`).
An older row marks the store. A deleted one does not, because an operator may purge a name. The former expected failure is `StandaloneStoreTest.detectsARollbackAtTheSameAddressAlthoughTheLastSaveWasOfANewName`.
It costs up to 1,024 keys in memory, and one query for each check.
