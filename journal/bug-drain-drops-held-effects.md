# A drain in a store outage dropped the effects of `onStop` with status 0

**Found by** an independent model-run test of the core, which checked its record of requests against the promises.

**Symptom.** A durable `onStop` persisted and ran an effect while PostgreSQL stalled for 7 s. All 16 changes were saved, no effect ran, and nothing reported that.

**Cause.** The effect waits for the write, and the stop waits for at most 5 s. The gate then reported only the replies and one-way messages that it discarded.

**Fix.** A discarded effect, request or creation counts as a loss of the move, so the drain names the actor and fails. The effect itself must not start before
its write is durable, and its callback cannot move to another node. Waiting longer would keep the name unavailable, and only moves the limit.

**Test.** `DurableStopTest.reportsAnEffectOfOnStopThatALongOutageDrops`.

**Cost.** Such a drain now exits with status 3. The effect still does not run.
