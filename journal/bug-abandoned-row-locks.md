# A lost node held row locks without a limit (F56)

**Found by** an independent model-run test of the store. A proxy passed a batch except for its last five bytes, and the node was killed. The
name was still refused after 60 s.

**Cause.** PostgreSQL commits an implicit transaction at the Sync message. `statement_timeout` ends before it, and
`idle_in_transaction_session_timeout` begins after it. An explicit `COMMIT` has the same gap.

**Fix.** The store's statements begin with a comment. A node ends those server processes of its own user whose statement has that comment,
began over 8 s ago, has written, and waits for its client. It looks once a second while batches meet locked rows. Polls look every 10 s,
because they skip locked rows and so meet no timeout.

**Still open.** A process that is frozen in a write to SQLite blocks all other writers. The file has one write lock, which only the end
of its holder's transaction or process releases. No fix was tried: it would have to kill a node that may only be paused.

**Test.** `AbandonedLockTest`, with SQLite as an expected failure.

**Cost.** Each node with durable kinds reads `pg_stat_activity` every 10 s.
