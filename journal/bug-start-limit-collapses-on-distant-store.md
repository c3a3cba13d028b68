# The limit on starts collapsed on a distant store

**Found by** an independent, model-run test. Both bugs came with the fix of [K51](bug-k51-creations-flood-store.md), and were never released.

**Symptom.** A node started 400 actors a second on a PostgreSQL 100 ms away. After a stall of 1 s, only 22 to 52% of the calls succeeded, for good.
Refusals began at 260 waiting starts on 4 processors, not at 1,024.

**Causes.** `StartLimiter` admitted as many unfinished calls as it had restored in 0.45 s. If a start took longer without any load, each window's limit was below the last,
and each refusal renewed the saturation. And it divided the threshold by the processors of a member, not by the members of the process.

**Fix.** The window is six times the latency of a restore and a first write, between 0.45 and 2 s: each call may wait for a batch and for a connection, and the rest lets the limit grow.
A latency is the least recent time in the store of a batch under 64 calls (`RecentMinimum`). The threshold is divided by `node.cores`.

**Options that were not taken.** The least latency ever seen would be wrong after a failover to a distant standby. The time of any batch would grow with the limit that it sets.
A limit that never falls below the threshold would leave 1,024 starts of each node waiting for a saturated store.

**Wrong guess.** Three times the latency sufficed in the simulator, and after a stall of 1 s. After one of 5 s on PostgreSQL, only 69 to 84% of the calls succeeded.

**Result.** In one run, 88% of the calls succeeded in the 5 s after a stall of 5 s, and then all.

**Tests.** `BusyStoreTest.admitsAllStartsAgainAfterABurstOnADistantStore` (with the fixed window, over 3,700 of 4,000 later creations are refused) and `refusesNoStartBelowTheThresholdOfTheNode`.

**Cost.** A busy store also delays short batches, which lengthens the window. With the factor 3, on a simulated store with 1,000 rows a second, the median time to a restore went from 126 to 130 ms,
and the 99th percentile from 229 to 333 ms; the factor 6 was not timed. Where a start takes about 2 s without load, the limit can still collapse.
K51's script holds, but 74 of 4,940 saves failed in its one run, beside a build on the same two processors; none failed with the factor 3 and no build.
