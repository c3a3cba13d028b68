# The limit on starts collapsed on a distant store

**Found by** an independent, model-run test. Both bugs came with the fix of [K51](bug-k51-creations-flood-store.md), and were never released.

**Symptom.** A node started 400 actors a second on a PostgreSQL 100 ms away. After a stall of 1 s, only 22 to 52% of the calls succeeded, for good.
Refusals began at 260 waiting starts on 4 processors, not at 1,024.

**Causes.** `StartLimiter` admitted as many unfinished calls as it had restored in 0.45 s. If a start took longer without any load, each window's limit was below the last,
and each refusal renewed the saturation. And it divided the threshold by the processors of a member, not by the members of the process.

**Fix.** The window is three times the latency of a restore and a first write, between 0.45 and 2 s: each call may wait for one batch before its own, and the rest lets the limit grow.
A latency is the least recent time in the store of a batch under 64 calls (`RecentMinimum`). The threshold is divided by `node.cores`.

**Options that were not taken.** The least latency ever seen would be wrong after a failover to a distant standby. The time of any batch would grow with the limit that it sets.
A limit that never falls below the threshold would leave 1,024 starts of each node waiting for a saturated store.

**Result.** In one run, 83% of the calls succeeded in the 5 s after the stall, and then all.

**Tests.** `BusyStoreTest.admitsAllStartsAgainAfterABurstOnADistantStore` (with the fixed window, over 3,700 of 4,000 later creations are refused) and `refusesNoStartBelowTheThresholdOfTheNode`.

**Cost.** A busy store also delays short batches, which lengthens the window. On a simulated store with 1,000 rows a second, the median time to a restore went from 126 to 130 ms,
and the 99th percentile from 229 to 333 ms. Where an unloaded start takes over 2 s, the limit can still collapse.

**Still open.** After a stall of 5 s on a distant PostgreSQL, only 69 to 84% of the calls succeeded. A factor of 6 (3afc596d) ended that in one run, but failed three cases of `BusyStoreTest`,
and 74 of 4,940 saves in K51's script. It is reverted.
