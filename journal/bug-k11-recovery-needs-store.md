# K11: after a recovery, replicated actors wait for the database

**Found by** an independent, model-run test. **Not fixed.** The options below were worked out on paper only.

**How it shows.** The database is down, and the older of two hosts crashes and restarts. The cluster recovers, but no replicated actor answers until the database returns.

**Cause.** The survivors' proof shows that a copy has all that was confirmed *by copies*. The failed hosts may also have evicted the survivor, gone over to the store, and confirmed changes there.
Neither view is synced, so their disks may not tell. Only the row does (`ReplicatedRecoveryTest.takesNoChangeBackThatTheFailedHostHadConfirmedInTheStore`).

| Option | Result |
|---|---|
| Continue from a proven copy that says *continue* | Takes those changes back unannounced |
| Sync each view that empties a pair, and continue if no disk has one | It would tell the runs apart. But the empty pair is what a host gets while too few disks can be written, so such a host would confirm nothing. A kind that a holder lacks, and an accepted loss, need the same record |

[The proof through a second stop](bug-proof-ends-at-second-stop.md) also relies on the row, so a fix must extend it to the pairs after a recovery.

**Test.** `ReplicatedRecoveryTest.continuesWithoutTheStoreAfterTheCrashOfTheOlderOfTwoHosts` is the expected failure.

**A failed actor waits too,** if the database fails during the write that completes its row. That write may still arrive, and a complete row beside newer copies would pass as current after their loss.
