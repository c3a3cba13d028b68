# K60: a replay passed what it had not checked

**Found by** an independent, model-run test. A replay printed "no violation of ... S11" while every match was lost, and passed a jar that sent other idempotency keys.

**Cause.** The verdict's list of promises was a constant. `RecordedOutput` left out a call's stamp.

**Fix.** A replay names the promises that it checks, and its JSON has `unchecked_promises`. The hash of a key is the label of its call, so it is compared, and printed at both ends.
The format already had that field. A recording of another build without the label makes the replay inconclusive.

**Tests.** `DerivedScenarioTest.explainsAnEvictionByABlockedDataPort` and `SnapshotReplayTest.comparesIdempotencyKeys`.

**Not done.** Calls' timeouts, the texts of failures, `placeNear` and holds are still not recorded, and `trace explain` does not mention `STATE_LOST`.

**Cost.** 23 bytes for each recorded `askOnce`.
