# K122, K123: receivers doubted their senders at the wrong times

**Found by** an independent, model-run test of the fix of [K16](bug-k16-accept-repeats-durable-message.md).

**How it showed.** K122: in a mixed cluster, a plain restart of PostgreSQL and later crashes ended durable messages as `Unknown`.
K123: after a rolling restart between a failover and `store accept`, a durable message was applied twice.

**Cause.** `AcceptanceTracker` took each epoch of a peer of release 0.4.0 for an acceptance. It took a process's first reading for none, although saved states had moved to that process.

**Fix.** A guess makes actors save again, but leaves their senders alone. A first reading counts if it is later than the epoch of the process's first view.
An activation that was still restoring doubts its senders only if its state came from memory.

**Tests.** `AcceptanceTrackerTest.reportsTheEpochOfAPeerOfRelease040AsAGuessUntilItIsRead` and `StoreAcceptanceTest.repeatsNoDurableMessageAfterRestartsBeforeTheAcceptance`.

**Cost.** Actor recordings have one more type of input.

Between replicated actors the message was still repeated, for [another cause](bug-k16-accept-repeats-durable-message.md#the-answer-preceded-the-mark).
