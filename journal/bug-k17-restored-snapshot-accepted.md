# K17: a snapshot that was restored in place was accepted unasked

**Found by** an independent, model-run test.

**How it showed.** A node confirmed a save after a snapshot and crashed, and the snapshot was restored in place. The other nodes served the older state.

**Cause.** On SQLite, only a node's own saves made it a [witness](store-witnesses.md). On PostgreSQL, one witness suffices for a restarted server.

**Fix, for SQLite.** An idle node reads all writers' counters once a second, which takes no write lock, and records the highest in `store_writes`. It refuses a file in which that row is lower.

**Test.** `StoreBackupTest.refusesAnSqliteFileThatLacksASaveWhichTheNodeHasOnlySeen`.

**Cost.** One small read for each idle node and second. The file's array of counters has two more entries, which 0.4.0 drops, and which are 0 in its files.

**Open, and not attempted.** A save is still missed if no other node has read or written between it and the database's end. Waiting for every recent writer after a restart would close that. It needs a counter tag for each server process,
and so wire version 7, and it stops all saves when a machine fails with both a node and the database. `StoreRollbackTest.waitsForEachRecentWriterOnARestartedServer` is its expected failure.
