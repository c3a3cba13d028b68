# A few unreadable states kept every node unready

**Found by** an independent model-run test of the operator's tools. After a rollback, 20 of 1,000 wallets were unreadable and had due reminders. No
node was ready 110 s after its start.

**Cause.** Their wake-ups were each process's first starts, so most starts had failed. An unready node gets no clients, whose starts would
outweigh those, and each retry renewed the problem's expiry of a minute.

**Fix.** Only a name's first failure renews the expiry. Ignoring unreadable states was rejected: a release that can read no state must be unready.

**Test.** `FailureMonitorTest`.

**Cost.** Such nodes are still unready for their first minute. A broken release that meets no new name for a minute becomes ready;
`cluster restart` counts failed starts by itself, and still stops.
