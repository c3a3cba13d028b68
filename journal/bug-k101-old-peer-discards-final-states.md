# K101: a peer of release 0.4.0 made an upgraded node discard its final states

**Found by** an independent, model-run test of the fix of [K15](bug-k15-final-states-after-restore.md).

**How it showed.** A mixed cluster restarted in an outage, and the database returned later for the upgraded node. Its actors were `STATE_LOST`, and went back, although nobody had accepted a store.

**Cause.** The node learned the epoch from a peer that reports no acceptances, and counted each epoch as one. That is safe as a reason to save again, but not to discard.

**Fix.** `AcceptanceTracker` keeps the number that was read apart from the guessed one. Only the former supersedes a final state. With a guess alone, the state is used, as release 0.4.0 uses its own.

**A second cause.** The script then lost the states of the old nodes. The upgraded node's copies outranked their unranked reservations while it waited for its store, and they dropped their proven states after 10 s.
Before wire version 7, a doubtful final state now ranks below them.

**Tests.** `AcceptanceTrackerTest.supersedesNoStateForTheEpochOfAPeerOfRelease040` and `RetainedCopyTest`.

**Rejected on paper.** Waiting for a reading: a node that only reaches the store through old peers would block its names for good.
