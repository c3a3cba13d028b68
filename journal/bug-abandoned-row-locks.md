# A lost node held row locks without a limit (F56)

**Found by** an independent model-run test of the store. A proxy passed a batch except for its last five bytes, and the node was killed. The
name was still refused after 60 s.

**Cause.** PostgreSQL commits an implicit transaction at the Sync message. `statement_timeout` ends before it, and
`idle_in_transaction_session_timeout` begins after it. An explicit `COMMIT` has the same gap.

**Fix.** The store's statements begin with a comment. A node ends those server processes of its own user whose statement has that comment,
began over 8 s ago, has written, and waits for its client. It looks once a second while batches meet locked rows. Polls look every 10 s,
because they skip locked rows and so meet no timeout.

**Open on SQLite.** A process that is frozen in a write blocks all other writers. That is not proved impossible to fix: the argument below only excludes breaking the lock, and three options are unbuilt.
The file has one write lock. Let the holder stop just before the system call that writes its commit's pages. In one run it resumes, and in the
other never; until then, the other processes see the same. That call checks nothing, and goes to offsets that were chosen before. So whatever another
process commits to the log meanwhile is overwritten in the first run, and it must wait in both. The only ways out end the holder or leave the file.

| Option | Result |
|---|---|
| Break the lock by replacing the `-shm` file | Tried with two processes. The second one's commit succeeded, and was gone after the first had resumed |
| End the holder | Not built. It may only be paused, as at a breakpoint, and would lose its actors' memory |
| Write through a helper process | Not built. A frozen container or process group freezes that too |
| Continue on a copy of the file | Not built. The nodes must agree on one copy while the copier can freeze too, and backups and nodes of 0.2.0 would use the stale file |

**Test.** `AbandonedLockTest`, which for SQLite asserts that the save fails, and that saves continue after the holder's end.
`savesToSqliteWhileAnotherWriterIsFrozen` is the expected failure.

**Cost.** Each node with durable kinds reads `pg_stat_activity` every 10 s.
