# A backup was unusable after a later switchover

**Found by** an independent model-run attempt to break the fixes of the store. A dump from before a switchover was restored, and 2 of 2 nodes stayed unready.

**Cause.** The dump had the rows of the writers of its time, and the nodes waited for those processes.

**Fix.** A row names the table's object id, which a restore changes. Rows of another table do not count.

**Test.** `StoreRollbackTest.usesABackupFromBeforeAFailover`.

**Cost.** Such rows stay in `kinetra_host_v1`.
