# K58: runs with 1,200 processes violate S3

**Found** by the two last fleet runs of 0.4.0. The journal does not say which part of S3 failed. A report also listed only the earliest 20 violations of S3, and counted all invariants together.

**Change.** Violations of S3 have a part: `duplicate`, `order`, `refusal`, `deadline` or `content`. Each part has its own list and count, also in merged reports
(`DeliveryCheckerTest.countsEachPartAndListsADuplicateAfterManyLateEnds`). A handler's own check takes an older duplicate for `order`, and records at most 100 of each part in a process.

**Probably the deadline, but not proven.**

- Both runs evicted over 20 healthy nodes on a machine that lost half of its time to the hypervisor. Seeds 502 and 511 evicted none, and kept S3.
- The checker excuses a late outcome only for the pauses and slowness that the scenario injects. So a caller that does not run for a second after a deadline violates S3.
- Twelve real processes behind routers showed that in one run, with every name traced. Four of them were stopped for 1.0 to 1.8 s at a time, for 20 s, without the harness's knowledge.
  Three were evicted, and the run violated S2, S7, S9, P5 and S3, as the fleet's did. All 36 violations of S3 were of the deadline.
- Reading the routed streams' sequence numbers and changes of path revealed no duplicate or reordering.

That run also dropped one-way messages as `unavailable`, of which three violate S10. They were not traced. Busy loops on the nodes' core, tried first, starved nothing.
