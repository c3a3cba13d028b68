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

## After a stall of 5 s

**Symptom.** Only 62 to 84% of the calls succeeded afterwards. A factor of 6 (3afc596d) ended that in one run, but failed three cases of `BusyStoreTest`, and 74 of 4,940 saves in K51's script. It was reverted.

**Cause.** A log of the batches showed that their time did not depend on their length: 147 ms for 1 row, and 105 ms for 95. They waited for connections, which the polls share, and each call waited for a batch.
So a start took about the window's 0.62 s at any load. The limit was derived from a count that it had lowered itself, and refusals gained nothing.

**Fix.** `BatchMeter` keeps the longest recent batch of restores, and of first writes, that took at most twice the least time of the store's epoch. The store finishes that many rows without load,
so the limit is at least one such batch for each of the window's six latencies, up to the threshold of saturation. A busy store has no such batch beyond a few rows, so its limit is as before.

**Wrong guess.** The first attempt doubled the limit while a batch of half the recent demand was that fast. It recovered in only one of three simulated cases: the evidence came and went, and the limit had to grow from 16.

**Result.** In two runs of the script, 94 and 88% of the calls succeeded in the first 5 s, and then all. One run without the fix had 67, 62 and 99%.

**Test.** `BusyStoreTest.admitsAllStartsAgainAlthoughBatchesWaitForConnections`, in which over 3,600 of 4,000 creations were refused.

**Cost.** If a store becomes busy just after it has finished long batches quickly, a node keeps up to 1,024 starts waiting for at most 20 s.
