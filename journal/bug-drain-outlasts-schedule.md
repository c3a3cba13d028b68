# The search did not judge a recovery if a drain outlasted the faults

**Found by** the seed search: up to 11 of 1,000 seeds were inconclusive, because their runs did not end with 30 s without a change.

**Cause.** A draining node that is evicted, or has no quorum, rejoins and exits only when it holds no actor. In seeds 64000006476 and 63000001409 it left
7.3 and 7.2 s after the recovery's view. In the first, the trace shows the fence (4 s), and then the wait for the registry's history (3 s), which decides whether
the suspended actors may resume. Both waits are needed. The schedule left 5 s for them.

**Fix.** The repair run of a schedule with a `leave` is 30 s longer, the default `node.drain_timeout`.

**Test.** `SearchTest.judgesTheRecoveryAfterADrainThatOutlastsTheFaults`.

**Cost.** None for seeds that were conclusive.
