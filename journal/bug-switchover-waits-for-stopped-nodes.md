# After a switchover, restarted nodes waited for their predecessors

**Found by** an independent model-run attempt to break [the check after a failover](bug-database-rollback.md). After a lossless switchover, three nodes were
restarted gracefully with the new URL. None became ready.

**Cause.** A stopping process could not reach the old server to remove its row, and its successor knew neither its name nor its saves.

**Fix.** Such a process leaves both in its data directory, and a successor makes the check (`StoppedWriters`).

**Test.** `StoreRollbackTest.continuesIfAWriterRestartsWithTheNewServersUrl`.

**Cost.** A new file. A node that never restarts with that directory counts as crashed.
