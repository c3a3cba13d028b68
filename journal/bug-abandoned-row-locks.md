# A lost node held row locks without a limit (F56)

**Found by** an independent model-run test of the store. A proxy passed a batch except for its last five bytes, and the node was killed. The
name was still refused after 60 s.

**Cause.** PostgreSQL commits an implicit transaction at the Sync message. `statement_timeout` ends before it, and
`idle_in_transaction_session_timeout` begins after it. An explicit `COMMIT` has the same gap.

**Fix.** The store's statements begin with a comment. A node ends those server processes of its own user whose statement has that comment,
began over 8 s ago, has written, and waits for its client. It looks once a second while batches meet locked rows. Polls look every 10 s,
because they skip locked rows and so meet no timeout.

**Still open.** A process that is frozen in a write to SQLite blocks all other writers. The file has one write lock, which only the end
of its holder's transaction or process releases. A holder that resumes writes at the log positions that it chose before, and checks
nothing first, so nobody can safely write to that file while it may resume.

| Option | Result |
|---|---|
| Break the lock by replacing the `-shm` file | Tried with two processes. The second one's commit succeeded, and was gone after the first had resumed |
| End the holder | Not built. It may only be paused, as at a breakpoint, and would lose its actors' memory |
| Write through a helper process | Not built. A frozen container or process group freezes that too |
| Continue on a copy of the file | Not built. The nodes must agree on one copy while the copier can freeze too, and backups and nodes of 0.2.0 would use the stale file |

**Test.** `AbandonedLockTest`, with SQLite as an expected failure.

**Cost.** Each node with durable kinds reads `pg_stat_activity` every 10 s.
